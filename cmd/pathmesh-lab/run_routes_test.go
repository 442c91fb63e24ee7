package main

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
)

// testRunWithRoutes accepts a run that a slow machine has made invalid.
func testRunWithRoutes(t *testing.T, binary string) {
	if os.Geteuid() != 0 {
		t.Skip("route events require root")
	}
	outputDirectory := t.TempDir()
	runErr := startLabCommand(t, "run", "testdata/routes.yaml", "--gateway-binary", binary, "--output", outputDirectory).wait()
	record, err := history.Read(filepath.Join(outputDirectory, "history"))
	if err != nil {
		t.Fatal(runErr, err)
	}
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	if verdict := result.Promises.Routes; verdict.Checked == 0 || verdict.Violations > 0 {
		t.Errorf("%d checks of routes with the violations %+v, expected some and none", verdict.Checked, verdict.Examples)
	}
	if !slices.ContainsFunc(record.Sites[0].Routes, func(period history.RoutePeriod) bool {
		return period.Prefix == netip.MustParsePrefix("100.64.0.0/24") && len(period.Sites) > 0
	}) {
		t.Errorf("the first site never had an announced route: %+v", record.Sites[0].Routes)
	}
}
