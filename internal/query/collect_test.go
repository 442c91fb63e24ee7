package query

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/query/remote"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	originSite    mesh.SiteID = 6
	maxFleetDelay             = 2 * time.Second
)

// expectReachableSites requires that result counts each site that the origin reaches exactly once, and no other.
func (n *testNetwork) expectReachableSites(t *testing.T, result *Fleet) {
	t.Helper()
	var expectedCount, flowCount uint64
	for _, node := range n.nodes[1:] {
		isReachable := n.nodes[originSite].canReach(node)
		if result.Summary.HasAnswered(node.site) != isReachable {
			t.Fatalf("site %d: answered is %v, expected %v", node.site, !isReachable, isReachable)
		}
		if isReachable {
			expectedCount++
		}
	}
	for _, counts := range result.Summary.Groups {
		flowCount += counts.FlowCount
	}
	if flowCount != expectedCount {
		t.Errorf("%d flows, expected one for each of %d sites", flowCount, expectedCount)
	}
}

func TestFleetCoversReachableSites(t *testing.T) {
	for name, applyFault := range map[string]func(node *testNode){
		"healthy":              func(*testNode) {},
		"one relay stopped":    func(node *testNode) { node.isStopped = node.site == 1 },
		"both relays stopped":  func(node *testNode) { node.isStopped = node.site <= 2 },
		"all hubs stopped":     func(node *testNode) { node.isStopped = node.site <= 5 },
		"split":                func(node *testNode) { node.side = int(node.site % 2) },
		"origin is cut off":    func(node *testNode) { node.isStopped = node.site != originSite },
		"relays are elsewhere": func(node *testNode) { node.side = int(min(node.site/3, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(configtest.New(t, 60))
			for _, node := range network.nodes[1:] {
				applyFault(node)
			}
			network.expectReachableSites(t, network.collectFleet(t, maxFleetDelay+3*stepDuration))
		})
	}
}

func TestFleetIsMergedAtRelaysAndSendsNothingOtherwise(t *testing.T) {
	const siteCount = 3000
	network := newTestNetwork(configtest.New(t, siteCount))
	network.runFor(time.Second)
	if network.messageCount != 0 {
		t.Errorf("%d messages before the query, expected none", network.messageCount)
	}
	origin := network.nodes[originSite]
	origin.CollectFleet(network.now, func(*Fleet) {})
	result := network.collectFleet(t, maxFleetDelay)
	network.expectReachableSites(t, result)
	if origin.receivedByteCount > siteCount || origin.sentCount > 10 {
		t.Errorf("the origin received %d bytes and sent %d messages, expected at most a byte for each site and two messages for each hub",
			origin.receivedByteCount, origin.sentCount)
	}
	messageCount := network.messageCount
	if network.collectFleet(t, 0) != result {
		t.Error("an immediate second query did not reuse the result")
	}
	network.runFor(3 * time.Second)
	if network.messageCount != messageCount || origin.NextDeadline() != mesh.Never {
		t.Errorf("%d messages after the query, expected none and no deadline", network.messageCount-messageCount)
	}
	if network.collectFleet(t, maxFleetDelay) == result {
		t.Error("a later query reused the result")
	}
}

func TestIsolatedBranchLimitsItsHandshakes(t *testing.T) {
	network := newTestNetwork(configtest.New(t, 300))
	for _, node := range network.nodes[1:] {
		if node.site > 5 && network.nodes[1].config.Site(node.site).Region == "region-1" {
			node.side = 1
		}
	}
	network.expectReachableSites(t, network.collectFleet(t, maxFleetDelay+3*stepDuration))
	if count, limit := network.nodes[originSite].sentCount, maxUnheardPerBranch+5; count > limit {
		t.Errorf("%d messages, expected at most %d", count, limit)
	}
}

func TestCollectorThatFailsDuringQueryIsNamed(t *testing.T) {
	network := newTestNetwork(configtest.New(t, 60))
	var result *Fleet
	network.nodes[originSite].CollectFleet(network.now, func(collected *Fleet) { result = collected })
	network.runFor(3 * stepDuration)
	network.nodes[1].isStopped = true
	network.runUntil(t, collectTimeout, func() bool { return result != nil })
	if !slices.Equal(result.FailedCollectors, []mesh.SiteID{1}) || result.Summary.HasAnswered(11) || !result.Summary.HasAnswered(12) {
		t.Errorf("failed collectors %v, expected site 1, no answer from its site 11, and one from site 12", result.FailedCollectors)
	}
	if faults := result.Summary.FindFaults(result.Config, result.UnpolledSites); len(faults) > 0 {
		t.Errorf("faults %+v, expected none for sites that were not asked", faults)
	}
}

func TestConcurrentQueriesAreCompleteOrRefused(t *testing.T) {
	network := newTestNetwork(configtest.New(t, 30))
	var results []*Fleet
	origins := network.nodes[10:]
	for _, origin := range origins {
		origin.CollectFleet(network.now, func(result *Fleet) { results = append(results, result) })
	}
	network.runUntil(t, maxFleetDelay, func() bool { return len(results) == len(origins) })
	results = slices.DeleteFunc(results, func(result *Fleet) bool { return result.Refusal != nil })
	if len(results) == 0 {
		t.Error("every query was refused")
	}
	for _, result := range results {
		network.expectReachableSites(t, result)
	}
}

func TestRelayLimitsPollsOfOneSender(t *testing.T) {
	network := newTestNetwork(configtest.New(t, 10))
	request := wire.QueryMessage{Type: wire.MessageQueryRequest, Kind: kindCollect, Payload: []byte{1 << 7}}.Encode()
	for range 10 {
		network.nodes[1].HandleMessage(network.now, 9, request)
		network.runFor(stepDuration)
	}
	network.runFor(100 * time.Millisecond)
	if polled := network.nodes[7]; polled.sentCount != burstSeconds || polled.reportCount != 1 {
		t.Errorf("site 7 sent %d replies from %d reports, expected %d from 1", polled.sentCount, polled.reportCount, burstSeconds)
	}
	network.expectReachableSites(t, network.collectFleet(t, maxFleetDelay))
}

func TestSurveyFindsHighestKnownVersions(t *testing.T) {
	genesis := configtest.New(t, 10)
	network := newTestNetwork(genesis)
	network.nodes[8].config = configtest.ApplyText(t, genesis, "set policy default priority=5")
	network.nodes[9].isStopped = true
	var states map[mesh.SiteID]SiteState
	network.nodes[originSite].CollectStates(network.now, func(result map[mesh.SiteID]SiteState) { states = result })
	network.runUntil(t, surveyTimeout, func() bool { return states != nil })
	if states[7].Version != 1 || states[8].Version != 2 || states[9] != (SiteState{}) {
		t.Errorf("states %v, expected version 1 at site 7, version 2 at site 8 and nothing at site 9", states)
	}
}

// FuzzPayload passes a payload to every responder, and as the reply to every step of a fleet query and of a call.
func FuzzPayload(f *testing.F) {
	genesis := configtest.New(f, 8)
	report, summary := fleet.Report{Problems: []string{"disk"}}, fleet.Summary{}
	observations := []fleet.Observation{{Symptom: fleet.SymptomLoss}}
	report.Uplinks = []fleet.UplinkReport{{Index: 2, IsDown: true, FlowCount: 1, Observations: observations}}
	summary.AddReport(genesis.Site(7), &report)
	f.Add(encodePayload(report))
	f.Add(encodePayload(summary))
	f.Add(encodePayload([]stateGroup{{SiteState{Version: 1}, mesh.SiteSet{0xff, 0xff}}}))
	f.Add(encodePayload(remote.Call{Site: "site-1", Operator: configtest.OperatorKey().Public(), Challenge: make([]byte, challengeSize)}))
	f.Add(wire.QueryMessage{Type: wire.MessageQueryRequest, Kind: kindCollect, Payload: []byte{0xff}}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		network := newTestNetwork(genesis)
		relay, untrusted := network.nodes[1], network.nodes[2]
		relay.SetCallHandler(func(string, mesh.SiteID, *remote.Call, func(mesh.Time, remote.Response)) bool {
			t.Error("an unsigned call was executed")
			return false
		})
		relay.HandleMessage(network.now, untrusted.site, payload)
		for kind, known := range untrusted.responders {
			if kind != kindSurvey || len(payload)%2 == 0 {
				known.answer = func(now mesh.Time, incoming request) *RefusalError { incoming.reply(now, payload); return nil }
			}
		}
		for kind := range kindCall + 2 {
			message := wire.QueryMessage{Type: wire.MessageQueryRequest, Kind: kind, Payload: payload}
			relay.HandleMessage(network.now, untrusted.site, message.Encode())
		}
		relay.SendCall(network.now, untrusted.site, &remote.Call{}, func(remote.Response, error) {})
		result := network.collectFleet(t, hubTimeout+collectTimeout)
		if !result.Summary.HasAnswered(originSite) || !result.Summary.HasAnswered(relay.site) {
			t.Error("the reports of the origin and of the other relay are missing")
		}
		result.Summary.FindFaults(genesis, result.UnpolledSites)
	})
}
