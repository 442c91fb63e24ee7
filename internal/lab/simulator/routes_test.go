//go:build !race

package simulator_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

var runsRouteMutants = flag.Bool("route-mutants", false, "build and simulate the deliberately broken gateways of TestRouteCheckerFindsMutants")

// routeScenario changes routes across a split, and then with the replicas and all other relays dead.
const routeScenario = `
extends: veltora
warmup: 2s
duration: 34s
peers: {count: 0}
traffic: []
events:
  - {action: announce, sites: {names: [south-1, europe-1, dc-south]}, prefixes: [100.64.0.0/24, "fd00:64::/48"], prefix_count: 500}
  - {action: announce, sites: {name: south-1}, prefixes: [100.0.0.0/8]}
  - {at: 1s, for: 6s, action: partition, side: {region: europe}}
  - {at: 2s, action: withdraw, sites: {names: [south-1, europe-1]}, prefixes: [100.64.0.0/24]}
  - {at: 3s, for: 1s, action: kill, sites: {name: dc-south}, disk: old}
  - {at: 12s, action: kill, sites: {role: relay}}
  - {at: 28s, for: 3s, action: announce, sites: {name: europe-1}, prefixes: [100.64.0.0/24]}
`

func TestRoutesKeepTheirPromise(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("routes.yaml", []byte(routeScenario), scenario.Options{Scale: 0.004})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := simulateScenario(t, s).Promises.Routes; verdict.Violations > 0 || verdict.Checked < 100 {
		t.Errorf("%d checks of routes with the violations %+v, expected at least 100 and none", verdict.Checked, verdict.Examples)
	}
}

// In this seed a region's trunk is so overloaded that probes of the relays pass at times, but no update does.
func TestRoutesSpreadWithinARegionBehindAnOverloadedTrunk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s, err := scenario.Load(scenario.RandomName, scenario.Options{Seed: new(uint64(930024))})
	if err != nil {
		t.Fatal(err)
	}
	s.Duration = 40 * time.Second
	if verdict := simulateScenario(t, s).Promises.Routes; verdict.Violations > 0 {
		t.Errorf("violations %+v, expected none", verdict.Examples)
	}
}

// Each mutant needs a build, so this test runs only on request.
func TestRouteCheckerFindsMutants(t *testing.T) {
	if !*runsRouteMutants {
		t.Skip("requires -route-mutants")
	}
	for name, mutant := range map[string]struct{ file, original, replacement, expectedDetail string }{
		"ignores the permitted prefixes": {
			"rib/rib.go", "if !active.Site(o.Site).PermitsSegmentRoute(o.Segment, prefix) {", "if false {", "outside that site's permitted prefixes",
		},
		"needs a relay": {"announce/topology.go", "fallbackDelay = 2 * time.Second", "fallbackDelay = time.Hour", "were connected for over"},
		"drops the routes of a lost neighbor": {
			"announce/topology.go", "l.localHold, l.isReachable = holdNone, false",
			`l.localHold, l.isReachable = holdNone, false; s.options.RIB.SetAnnouncement(rib.Origin{Site: site}, "")`, "has made no such change",
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			sourcePath, _ := filepath.Abs(filepath.Join("../../routing", mutant.file))
			source, err := os.ReadFile(sourcePath)
			if err != nil || !strings.Contains(string(source), mutant.original) {
				t.Fatalf("%s lacks %q; error %v", mutant.file, mutant.original, err)
			}
			overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: filepath.Join(directory, "mutant.go")}})
			for fileName, content := range map[string]string{
				"overlay.json": string(overlay), "mutant.go": strings.Replace(string(source), mutant.original, mutant.replacement, 1),
			} {
				if err := os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			command := exec.Command("go", "test", "-overlay", filepath.Join(directory, "overlay.json"), "-run", "TestRoutesKeepTheirPromise")
			output, _ := command.CombinedOutput()
			if !strings.Contains(string(output), mutant.expectedDetail) {
				t.Errorf("output lacks %q:\n%s", mutant.expectedDetail, output)
			}
		})
	}
}
