package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/packets"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
)

func TestUpgradeFromPreviousReleaseKeepsThePromises(t *testing.T) {
	current, previous := buildGateway(t), releasetest.BuildPrevious(t)
	// The lab is a process of its own, because the race detector leaves its emulator no capacity to spare for this traffic.
	labProgram := buildProgram(t, "../pathmesh-lab")
	hubs, branches := []string{"dc-east", "dc-north", "dc-west", "dc-south", "dc-center"}, []string{"east-1", "west-1", "east-2", "west-2"}
	for name, groups := range map[string][][]string{"hubs first": {hubs, branches}, "hubs last": {branches, hubs}} {
		for _, dataPlane := range []history.DataPlane{history.DataPlaneModel, history.DataPlanePackets} {
			t.Run(fmt.Sprint(name, " with ", dataPlane), func(t *testing.T) {
				if err := packets.CheckPrivileges(); err != nil && dataPlane == history.DataPlanePackets {
					t.Skip(err)
				}
				t.Parallel()
				outputDirectory := t.TempDir()
				output, runErr := exec.CommandContext(t.Context(), labProgram, "run", writeUpgradeScenario(t, groups), "--data-plane", string(dataPlane),
					"--upgrade-from", previous, "--gateway-binary", current, "--output", outputDirectory).CombinedOutput()
				t.Logf("%s", output)
				checkUpgradeRun(t, outputDirectory, runErr)
			})
		}
	}
}

// writeUpgradeScenario restarts one site at a time. After each group, each carrier fails in turn, so that flows move between the releases.
func writeUpgradeScenario(t *testing.T, groups [][]string) string {
	const restartInterval, faultDuration = 3 * time.Second, 4 * time.Second
	base, err := filepath.Abs("testdata/upgrade.yaml")
	if err != nil {
		t.Fatal(err)
	}
	text, now := fmt.Sprintf("name: upgrade\nextends: %q\nevents:\n", base), time.Second
	for _, group := range groups {
		for _, site := range group {
			text += fmt.Sprintf("- {at: %v, for: 100ms, action: kill, sites: {name: %s}}\n", now, site)
			now += restartInterval
		}
		for _, trunk := range []string{"region: east, carrier: mpls", "region: west, carrier: isp"} {
			text += fmt.Sprintf("- {at: %v, for: %v, action: fail, trunk: {%s}}\n", now, faultDuration, trunk)
			now += faultDuration + time.Second
		}
	}
	for _, edit := range []string{"east-1, policy: {name: payment, sla: {latency: 140ms}}", "dc-center, policy: {name: inventory, priority: 4}"} {
		text += fmt.Sprintf("- {at: 0s, action: edit, via: %s, repeat: %d, every: 1s}\n", edit, now/time.Second)
	}
	path := filepath.Join(t.TempDir(), "events.yaml")
	if err := os.WriteFile(path, fmt.Appendf(nil, "%sduration: %v\n", text, now), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// checkUpgradeRun accepts a run that an overloaded machine made late, but no violation that the lab's lateness does not explain.
func checkUpgradeRun(t *testing.T, outputDirectory string, runErr error) {
	record := readProcessHistory(t, outputDirectory)
	result, err := report.Load(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if result.Promises.CountViolations() > 0 || len(record.Run.Failures) > 0 {
		t.Errorf("%d violations and the failures %q, expected none: %v", result.Promises.CountViolations(), record.Run.Failures, runErr)
	}
	for _, promise := range result.Promises.List() {
		t.Logf("%s: %d checks, %d undecided", promise.Name, promise.Checked, promise.Undecided)
		if promise.Checked == promise.Undecided && promise.Name != "service_affinity" && promise.Name != "routes" {
			t.Errorf("no check of %s was decided", promise.Name)
		}
	}
	finalPeriodStart := record.Scenario.EndTime() - 5*time.Second
	for index, site := range record.Sites {
		hasEdit := slices.ContainsFunc(site.Versions, func(applied history.AppliedVersion) bool { return applied.Time > finalPeriodStart })
		hasReply := record.Run.DataPlane != history.DataPlanePackets || slices.ContainsFunc(site.Endpoints, func(sample history.EndpointSample) bool {
			return sample.Time > finalPeriodStart && sample.Reverse.ReceivedBytes > 0
		})
		if !hasEdit || !hasReply {
			t.Errorf("site %d applied an edit (%t) and received a reply (%t) after the upgrade, expected both", index+1, hasEdit, hasReply)
		}
	}
	if result.Endpoints != nil && result.Valid {
		// A restart or a fault interrupts a flow for about a second. Releases that cannot exchange packets would lose about half.
		const maxLossPercent = 10
		t.Logf("the endpoints lost %.2f%% of their packets", result.Endpoints.Critical.LossPercent)
		if result.Endpoints.Critical.LossPercent > maxLossPercent {
			t.Errorf("expected a loss of at most %d%%", maxLossPercent)
		}
	}
}
