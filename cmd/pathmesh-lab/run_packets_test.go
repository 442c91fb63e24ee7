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
		"TCP replies": slices.ContainsFunc(record.Site(slowSite).Endpoints, func(sample history.EndpointSample) bool {
			return sample.Time >= 7*time.Second && sample.Reverse.ReceivedBytes > 0 && sample.Reverse.ReceivedPackets == 0
		}),
		"UDP replies after failover and NAT rebind": hasRepliesAfterFaults(reboundSite),
		"UDP replies after a pause":                 hasRepliesAfterFaults(pausedSite),
		"UDP replies after a restart":               hasRepliesAfterFaults(restartedSite),
		"load of TCP near the uplink's capacity": slices.ContainsFunc(record.Links, func(sample history.LinkSample) bool {
			return sample.Link == slowLink && sample.Load > 1.5e6
		}),
		"packets in the priority queue": slices.ContainsFunc(record.Links, func(sample history.LinkSample) bool {
			return sample.Link == slowLink && sample.ExpeditedDelay > 0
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
	// No fault affects the transactions, whose two round trips take 20 ms each.
	if measured := result.Transactions; measured == nil || measured.CompletionMs.P50 < 36 || measured.CompletionMs.P50 >= 3000 ||
		result.Valid && (measured.TimeoutCount > 0 || measured.CompletionMs.P50 > 100) {
		t.Errorf("transactions %+v, expected no timeout and a median of 36 to 100 ms", measured)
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
