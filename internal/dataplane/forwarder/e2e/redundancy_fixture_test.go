package e2e

import (
	"flag"
	"fmt"
	"net/netip"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

var trialCount = flag.Int("trials", 1, "number of branches that run each trial of redundancy at once")

// call is a stream from a branch to the server. It is the branch's only flow under its policy.
type call struct {
	*echoStream
	branch     *testSite
	policyName string
}

// newTrialMesh returns a mesh with *trialCount branches from clientSite on. They and the server have a third uplink, "lte".
func newTrialMesh(tb testing.TB, options meshOptions, isThirdUplinkMetered bool) *testMesh {
	options.extraSiteCount = *trialCount - 1
	options.editInventory = func(inventory *config.InventorySpec) {
		for index := range inventory.Sites {
			if site, id := &inventory.Sites[index], index+1; id == serverSite || id >= clientSite {
				site.Uplinks = append(site.Uplinks, config.UplinkSpec{
					Carrier: "lte", Capacity: 100 * units.Mbit, Metered: isThirdUplinkMetered,
					Endpoint: netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.2:7470", id)),
				})
			}
		}
	}
	m := newMesh(tb, options)
	m.disableSegmentationOffload()
	return m
}

// startCalls starts the gateways, and then a stream from each branch.
func (m *testMesh) startCalls(policyName string, options streamOptions) (calls []call) {
	m.startDaemons()
	m.server.host.serveEcho(options.port)
	for _, branch := range m.sites[clientSite:] {
		m.waitForPing(branch.host, serverIPv4)
		calls = append(calls, call{echoStream: branch.host.startStream(options), branch: branch, policyName: policyName})
	}
	return calls
}

func (s *testSite) listFlows(policyName string) []*pathmeshv1.Flow {
	s.gateway.tb.Helper()
	response, err := s.connectAPI().Flows.ListFlows(s.gateway.tb.Context(), &pathmeshv1.ListFlowsRequest{Policy: policyName})
	if err != nil {
		s.gateway.tb.Fatal(err)
	}
	return response.Flows
}

// readFlow returns the call's flow at its branch, or nil.
func (c call) readFlow() *pathmeshv1.Flow {
	if flows := c.branch.listFlows(c.policyName); len(flows) == 1 {
		return flows[0]
	}
	return nil
}

// waitForCopies returns the call's decision once its branch has both sent and received another copy.
func (c call) waitForCopies() *pathmeshv1.Decision {
	c.branch.gateway.tb.Helper()
	initial := c.readFlow().GetCopies()
	waitUntil(c.branch.gateway.tb, "copies in both directions at "+c.branch.getName(), func() bool {
		copies := c.readFlow().GetCopies()
		return copies.GetSentPackets() > initial.GetSentPackets() && copies.GetReceivedPackets() > initial.GetReceivedPackets()
	})
	decision := c.readFlow().GetDecision()
	c.branch.gateway.tb.Logf("%s has the paths {%v} and {%v}", c.branch.getName(), decision.GetPath(), decision.GetSecondPath())
	return decision
}

// expectExactlyOnce ends calls, and checks that each datagram was answered once.
func expectExactlyOnce(t *testing.T, calls []call) {
	t.Helper()
	sentCount, savedCount := 0, uint64(0)
	for _, c := range calls {
		result := c.finishStream()
		if result.LostCount != 0 || result.DuplicateCount != 0 {
			t.Errorf("%s: %v, expected none lost or duplicated; flow %v", c.branch.getName(), result, c.readFlow())
		}
		sentCount, savedCount = sentCount+result.SentCount, savedCount+c.readFlow().GetCopies().GetSavedPackets()
	}
	t.Logf("%d trials, %d round trips, %d replies saved by copies", len(calls), sentCount, savedCount)
}
