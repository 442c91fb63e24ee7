package e2e

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// readMeasurements returns those of the live paths from site to peer that matches selects.
func (s *testSite) readMeasurements(peer string, matches func(*pathmeshv1.Path) bool) (measurements []*pathmeshv1.PathMeasurements) {
	s.gateway.tb.Helper()
	response, err := s.connectAPI().Status.ListPaths(s.gateway.tb.Context(), &pathmeshv1.ListPathsRequest{Site: peer})
	if err != nil {
		s.gateway.tb.Fatal(err)
	}
	for _, status := range response.Paths {
		if status.State == "alive" && status.Measurements != nil && matches(status.Path) {
			measurements = append(measurements, status.Measurements)
		}
	}
	if len(measurements) == 0 {
		s.gateway.tb.Fatalf("no measured path to %s among %v", peer, response.Paths)
	}
	return measurements
}

func TestLossWithinTheSLAMovesNoFlow(t *testing.T) {
	t.Parallel()
	// The cost prefers "mpls", which loses 0.2%, to the clean but slower "isp".
	call := newPortPolicy("call", 1, echoPort)
	call.SLA, call.Cost, call.AllowRelay = &policy.SLASpec{Loss: new(units.Percent(1))}, "latency_ms", new(false)
	// The hub pools the loss of branches that share a region, which takes many of them.
	shareRegion := func(inventory *config.InventorySpec) {
		for index := clientSite - 1; index < len(inventory.Sites); index++ {
			inventory.Sites[index].Region = "region-2"
		}
	}
	m := newMesh(t, meshOptions{isFlooded: true, extraSiteCount: 11, policies: []policy.Spec{call}, editInventory: shareRegion})
	hub, branches := m.sites[1], m.sites[clientSite:]
	m.disableSegmentationOffload()
	hub.delayReceives("isp", 40*time.Millisecond)
	m.startDaemons()
	hub.host.serveEcho(echoPort)
	for _, branch := range branches {
		m.waitForPing(branch.host, hub.getHostAddress())
	}
	m.failUplink(hub.id, "mpls", "numgen random mod 500 == 0")
	for _, branch := range branches {
		branch.host.startStream(streamOptions{address: hub.getHostAddress(), port: echoPort, size: 160, interval: time.Millisecond})
	}
	// A flow's first move is not subject to the dwell time.
	defer m.logDrops()
	time.Sleep(mesh.MaxMeasurementAge)
	moveCount, maxPercent := 0, 0.0
	for _, branch := range branches {
		moveCount += branch.sumMetrics(`flow_moves_total{reason="sla_breach"}`)
		for _, measurements := range branch.readMeasurements(hub.getName(), func(*pathmeshv1.Path) bool { return true }) {
			maxPercent = max(maxPercent, measurements.LossPercent)
		}
	}
	t.Logf("%d moves; the highest loss reads %.2f%%", moveCount, maxPercent)
	if moveCount != 0 || maxPercent == 0 || maxPercent >= 1 {
		t.Error("expected no move, and some loss below 1%")
	}
}

func TestRelayedPathReadsItsTrueLatency(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	source, target := m.sites[privateOnlySite], m.sites[internetOnlySite]
	target.host.serveEcho(echoPort)
	m.waitForPing(source.host, target.getHostAddress())
	options := streamOptions{address: target.getHostAddress(), port: echoPort, size: 160, interval: 100 * time.Millisecond}
	source.host.startStream(options)
	time.Sleep(6 * time.Second)
	// The underlay adds no delay, and a relay's tick would add 25 ms on average. A busy machine only raises readings, so the test waits.
	waitUntil(t, "a latency below 5 ms on every relayed path", func() bool {
		var latenciesMs []float64
		for _, measurements := range source.readMeasurements("site-4", func(path *pathmeshv1.Path) bool { return path.Relay != "" }) {
			latenciesMs = append(latenciesMs, measurements.LatencyMs)
		}
		return slices.Max(latenciesMs) < 5
	})
}

func TestLossReadsItsTrueRate(t *testing.T) {
	t.Parallel()
	direct := newPortPolicy("direct", 4, echoPort)
	direct.Cost = "1" // The stream stays on its first path.
	// With two uplinks at every site and no relay, all tunnels are probed once a second.
	m := newMesh(t, meshOptions{policies: []policy.Spec{direct}, editInventory: func(inventory *config.InventorySpec) {
		inventory.Sites[0].Relay, inventory.Sites[1].Relay = false, false
		for _, site := range []int{internetOnlySite, privateOnlySite} {
			inventory.Sites[site-1].Uplinks = newInventory(meshOptions{}).Sites[serverSite-1].Uplinks
			for index := range inventory.Sites[site-1].Uplinks {
				inventory.Sites[site-1].Uplinks[index].Endpoint = netip.MustParseAddrPort(fmt.Sprintf("198.%d.%d.2:7470", 18+index, site))
			}
		}
	}})
	m.disableSegmentationOffload()
	m.startDaemons()
	// Each tunnel drops every twentieth packet from its higher site. The phases differ, so that the mean starts at 5%.
	var idlePairs [][2]*testSite
	phase := 0
	for _, from := range m.sites[2:] {
		for _, to := range m.sites[1:from.id] {
			for _, uplink := range []string{"mpls", "isp"} {
				m.underlay.runScript("nft 'add rule inet faults transit iifname %[1]s%[2]d oifname %[1]s%[3]d numgen inc mod 20 == %[4]d drop'",
					uplink, from.id, to.id, phase%20)
				phase += 7
			}
			request := &pathmeshv1.OpenFlowRequest{Site: to.getName(), Policy: direct.Name}
			if _, err := from.connectAPI().Flows.OpenFlow(t.Context(), request); err != nil {
				t.Fatal(err)
			}
			if from != m.client || to != m.server {
				idlePairs = append(idlePairs, [2]*testSite{from, to})
			}
		}
	}
	m.server.host.serveEcho(echoPort)
	m.client.host.startStream(streamOptions{address: serverIPv4, port: echoPort, size: 160, interval: 2 * time.Millisecond})
	defer m.logDrops()
	time.Sleep(mesh.MaxMeasurementAge + 2*time.Second)

	busyUplink := m.captureDataUplink()
	isBusy := func(path *pathmeshv1.Path) bool { return path.LocalUplink == busyUplink }
	busyPercent := m.client.readMeasurements(m.server.getName(), isBusy)[0].LossPercent
	// An idle path has too few samples for one reading to be near 5%, so the test averages them.
	// The tests that losses cause shift the phases, so one window of all paths is not enough either.
	const windowCount = 4
	var percentSum, pathCount float64
	for window := range windowCount {
		if window > 0 {
			time.Sleep(mesh.MaxMeasurementAge)
		}
		for _, pair := range idlePairs {
			for _, measurements := range pair[0].readMeasurements(pair[1].getName(), func(*pathmeshv1.Path) bool { return true }) {
				percentSum, pathCount = percentSum+measurements.LossPercent, pathCount+1
			}
		}
	}
	idlePercent := percentSum / pathCount
	t.Logf("a true loss of 5%% reads %.2f%% on a busy path and %.2f%% on %v idle ones", busyPercent, idlePercent, pathCount/windowCount)
	if math.Abs(busyPercent-5) > 1 || math.Abs(idlePercent-5) > 2 {
		t.Error("expected 4% to 6% on the busy path and 3% to 7% on the idle ones")
	}
}

func TestExplainRanksTheChosenPathFirst(t *testing.T) {
	t.Parallel()
	// No path meets this SLA. The selector then weighs more than the policy's cost.
	backup := policy.Spec{Name: "backup", Priority: new(7), Cost: "100 + min(latency_ms, 20)", AllowRelay: new(false)}
	backup.SLA = &policy.SLASpec{Latency: new(units.Duration(time.Microsecond))}
	m := newMesh(t, meshOptions{policies: []policy.Spec{backup}})
	m.client.delayReceives("isp", 15*time.Millisecond)
	m.startDaemons()
	api := m.client.connectAPI()
	var candidates []*pathmeshv1.Candidate
	waitUntil(t, "a choice between two measured paths", func() bool {
		opened, err := api.Flows.OpenFlow(t.Context(), &pathmeshv1.OpenFlowRequest{Site: "site-3", Policy: backup.Name})
		if err != nil {
			t.Fatal(err)
		}
		request := &pathmeshv1.ExplainFlowRequest{Subject: &pathmeshv1.ExplainFlowRequest_FlowId{FlowId: opened.Flow.Id}}
		explanation, err := api.Status.ExplainFlow(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		candidates = slices.DeleteFunc(explanation.Candidates, func(candidate *pathmeshv1.Candidate) bool {
			return candidate.Exclusion != "" || candidate.Cost == nil
		})
		return len(candidates) >= 2 && explanation.Flow.Decision.Reason == "best_effort"
	})
	if !candidates[0].Current || *candidates[0].Cost > *candidates[1].Cost {
		t.Errorf("candidates %v, expected the new flow's path first and with the lowest cost", candidates)
	}
}
