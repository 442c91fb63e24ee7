package main

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/packets"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The sites of testdata/packets.yaml.
const slowSite, reboundSite, pausedSite, restartedSite mesh.SiteID = 6, 7, 8, 9

func testRunWithPackets(t *testing.T, binary string) {
	if err := packets.CheckPrivileges(); err != nil {
		t.Skip(err)
	}
	outputDirectory := t.TempDir()
	runErr := startLabCommand(t, "run", "testdata/packets.yaml", "--data-plane", "packets",
		"--gateway-binary", binary, "-o", outputDirectory).wait()
	record := readProcessHistory(t, outputDirectory)
	if runErr != nil && !isInvalidOnlyForLag(record.Run) {
		t.Errorf("run: %v", runErr)
	}
	hasRepliesAfterFaults := func(site mesh.SiteID) bool {
		return slices.ContainsFunc(record.Site(site).Endpoints, func(sample history.EndpointSample) bool {
			return sample.Time >= 7*time.Second && sample.Reverse.ReceivedBytes > 0
		})
	}
	slowLink, _ := underlay.NewNetwork(record.Scenario.Topology).UplinkLinks(scenario.UplinkID{Site: slowSite})
	for description, isRecorded := range map[string]bool{
		"TCP replies": hasRepliesAfterFaults(slowSite),
		"UDP replies after failover and NAT rebind": hasRepliesAfterFaults(reboundSite),
		"UDP replies after a pause":                 hasRepliesAfterFaults(pausedSite),
		"UDP replies after a restart":               hasRepliesAfterFaults(restartedSite),
		"load of TCP near the uplink's capacity": slices.ContainsFunc(record.Links, func(sample history.LinkSample) bool {
			return sample.Link == slowLink && sample.Load > 1.5e6
		}),
	} {
		if !isRecorded {
			t.Errorf("the history does not contain %s", description)
		}
	}
	result, err := report.Load(outputDirectory)
	if err != nil || result.Endpoints == nil {
		t.Fatalf("the report has no endpoints; error %v", err)
	}
	// The trunk failure loses some packets, and the paths have round trips of 10 to 45 ms.
	if measured := result.Endpoints.Critical; result.Valid &&
		(measured.LossPercent <= 0 || measured.LossPercent > 25 || measured.RoundTripMs.P50 < 10 || measured.RoundTripMs.P50 > 70) {
		t.Errorf("the endpoints measured %+v, expected a loss above 0 and up to 25%%, and a median round trip of 10 to 70 ms", measured)
	}
}

func TestPacketsRefuseTheSimulator(t *testing.T) {
	err := executeCommand(t.Context(), strings.Fields("run herd --data-plane packets --simulate"), io.Discard, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "excludes --simulate") {
		t.Errorf("error %v, expected one that names --simulate", err)
	}
}
