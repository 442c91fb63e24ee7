package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

// submitEdit submits an operation in the form "action kind name change..." and returns its result.
func (f *fixture) submitEdit(operation string) *replication.EditResult {
	f.tb.Helper()
	return f.submitOperations(configtest.ParseOperations(f.tb, operation)...)
}

func (f *fixture) submitOperations(operations ...config.Operation) (result *replication.EditResult) {
	f.tb.Helper()
	replica := f.Nodes[2]
	edit, err := replica.Config().SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.EditID(fmt.Sprint(f.Now)), Operations: operations,
		Allow: []config.Hazard{config.HazardStrandedSites, config.HazardRemovedPrefixes}, // the tests take paths away on purpose
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	replica.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result = &outcome })
	f.waitUntil(6*time.Second, fmt.Sprint("the result of ", operations), func() bool { return result != nil })
	return result
}

// applyEdit is submitEdit followed by a wait until source runs the new version.
func (f *fixture) applyEdit(operation string) {
	f.tb.Helper()
	version := f.source.Config().Version
	description := fmt.Sprintf("%s, with the result %+v", operation, f.submitEdit(operation))
	f.waitUntil(5*time.Second, description, func() bool { return f.source.Config().Version > version })
}

func TestFlowsLeaveForbiddenPathWithinTheirExitPeriod(t *testing.T) {
	const flowCount, exitPeriod = 100, 3 * 600 * time.Millisecond // of priority 4
	f := newFixture(t)
	for range flowCount {
		f.openFlow(toTarget, "wired")
	}
	f.RunFor(5 * time.Second)
	f.applyEdit("update policy wired transports=[broadband]")
	f.RunFor(exitPeriod + 200*time.Millisecond)
	if count := f.source.Flows().UplinkFlowCount(mpls); count != 0 {
		t.Errorf("%d of %d flows are on the forbidden path, expected 0", count, flowCount)
	}
}

func TestEditsUnderLiveFlows(t *testing.T) {
	avoidsMPLS := func(path mesh.Path) bool { return path.Local != mpls }
	avoidsRelays := func(path mesh.Path) bool { return !path.IsRelayed() }
	for name, testCase := range map[string]struct {
		operations []string
		isRelayed  bool                      // only relays join the wired uplinks of source and target
		isExpected func(path mesh.Path) bool // nil if no flow may move
	}{
		"local uplink removed":  {operations: []string{"update site site-6 !uplinks.mpls"}, isExpected: avoidsMPLS},
		"remote uplink removed": {operations: []string{"update site site-7 !uplinks.mpls"}, isExpected: avoidsMPLS},
		"wired uplinks removed": {
			operations: []string{"update site site-6 !uplinks.mpls !uplinks.isp"},
			isExpected: func(path mesh.Path) bool { return path.Local == lte },
		},
		"transport forbidden": {
			operations: []string{"update policy voice transports=[cellular]"}, isExpected: func(path mesh.Path) bool { return path.Local == lte },
		},
		"relays removed": {
			operations: []string{"update site site-1 !relay", "update site site-2 !relay"}, isRelayed: true, isExpected: avoidsRelays,
		},
		"relays forbidden": {operations: []string{"update policy voice allow_relay=false"}, isRelayed: true, isExpected: avoidsRelays},
		"region changed":   {operations: []string{"update site site-6 region=region-9"}},
		"policy deleted":   {operations: []string{"delete policy voice"}},
		"service deleted":  {operations: []string{"delete service service-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if testCase.isRelayed {
				f.applyEdit("update policy voice transports=[private,broadband]")
				failUplinks(f.source, isp)
				failUplinks(f.target, mpls)
			}
			f.openFlow(toService, "voice")
			id := f.openSettledFlow(toTarget, "voice")
			if path := f.decisions[id].Path; path.IsRelayed() != testCase.isRelayed {
				t.Fatalf("initial path %+v, expected relayed to be %t", path, testCase.isRelayed)
			}
			f.applyEdit("update policy voice !transports priority=0")
			for _, operation := range testCase.operations {
				f.applyEdit(operation)
			}
			f.RunFor(3 * time.Second)
			if testCase.isExpected == nil {
				f.expectMoveCount(0)
			} else if decision := f.decisions[id]; !testCase.isExpected(decision.Path) {
				t.Errorf("decision %+v, expected a path that the new version has and permits", decision)
			}
			for _, node := range f.Nodes {
				if status := node.GetStatus(f.Now); status.PathCount != len(node.ListPaths(f.Now, 0)) || status.ReachablePeerCount == 0 {
					t.Errorf("%s has the status %+v, expected every listed path and a reachable peer", node.Site.Name, status)
				}
			}
		})
	}
}

func TestRevocationEndsTheFlowsAtBothEnds(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	next := configtest.Apply(t, f.source.Config(), configtest.NewOperation(t, config.ActionDelete, config.KindSite, "site-6"))
	update := &wire.Update{Certificate: gossip.NewCertificate(next), Snapshot: next.EncodeSnapshot()}
	for index, replica := range next.Replicas() {
		update.Certificate.Signatures[index] = gossip.SignVersion(configtest.SiteKey(replica).SigningKey(), next)
	}
	for _, node := range f.Nodes[5:] {
		node.ConfigPlane().HandleMessage(f.Now, mesh.Path{Site: 1}, wire.EncodeConfigMessage(update))
	}
	f.RunFor(time.Second)
	f.expectDecision(f.openFlow(toService, "voice"), 0, mesh.ReasonUnreachable)
	f.RunFor(15 * time.Second)
	f.expectDecision(f.openFlow(toTarget, "voice"), 0, mesh.ReasonUnreachable)
	if owned, inbound := f.source.Flows().OwnedCount(), f.target.Flows().InboundCount(); owned != 0 || inbound != 0 {
		t.Errorf("%d owned flows at the revoked site and %d bindings at its peer, expected none", owned, inbound)
	}
}
