package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// newTwoPathFixture returns a flow of priority on mpls, whose only other path is on isp. ispDelay is added in each direction.
func newTwoPathFixture(t *testing.T, priority int, ispDelay time.Duration) (*fixture, flow.ID) {
	t.Helper()
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{
		Name: "two-paths", Priority: &priority, AllowRelay: new(false),
		Transports: []policy.Transport{policy.TransportPrivate, policy.TransportBroadband},
	})
	f.source.Impairments[isp] = addDelay(ispDelay)
	id := f.openFlow(toTarget, "two-paths")
	f.RunFor(4 * time.Second)
	return f, id
}

// startDwellTime moves the flow of newTwoPathFixture to isp.
func (f *fixture) startDwellTime(id flow.ID) {
	f.tb.Helper()
	failUplinks(f.source, mpls)
	f.expectFailover(id)
	failUplinks(f.source)
}

func dropOneWay(outbound bool, delay time.Duration) gatewaytest.Impairment {
	return func(isOutbound bool) (time.Duration, bool) { return delay, isOutbound == outbound }
}

func TestFailureJustAfterGrowthOfRoundTripIsLeftInTime(t *testing.T) {
	for slowTime := 300 * time.Millisecond; slowTime < 1200*time.Millisecond; slowTime += 110 * time.Millisecond {
		f, id := newTwoPathFixture(t, 1, 10*time.Millisecond)
		f.startDwellTime(id)
		f.RunFor(3 * time.Second)
		f.source.Impairments[isp] = addDelay(200 * time.Millisecond)
		f.RunFor(slowTime)
		f.source.Impairments[isp] = dropOneWay(true, 200*time.Millisecond)
		f.expectFailover(id)
	}
}

func TestSlowPathThatFailsOutboundIsLeftInTime(t *testing.T) {
	const delay = 350 * time.Millisecond
	for useDuration := time.Duration(0); useDuration < 1500*time.Millisecond; useDuration += 130 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, delay)
		f.startDwellTime(id)
		f.RunFor(useDuration)
		f.source.Impairments[isp] = dropOneWay(true, delay)
		f.expectFailover(id)
	}
}

func TestFailoverIsInTimeIfTheAlternativeGainsDelay(t *testing.T) {
	for _, stepTime := range []time.Duration{1600 * time.Millisecond, 1900 * time.Millisecond, 2200 * time.Millisecond} {
		f, id := newTwoPathFixture(t, 4, 10*time.Millisecond)
		f.startDwellTime(id)
		f.RunFor(3 * time.Second)
		failUplinks(f.source, isp)
		f.RunFor(stepTime)
		f.source.Impairments[mpls] = addDelay(550 * time.Millisecond)
		f.RunFor(mesh.MaxFailoverTime - stepTime)
		f.expectDecision(id, mpls, mesh.ReasonPathFailed)
	}
}

func TestFailureThatChangesDirectionIsLeftInTime(t *testing.T) {
	for _, changeTime := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond} {
		f, id := newTwoPathFixture(t, 4, 10*time.Millisecond)
		f.startDwellTime(id)
		f.RunFor(3 * time.Second)
		f.source.Impairments[isp] = dropOneWay(false, 10*time.Millisecond)
		f.RunFor(changeTime)
		f.source.Impairments[isp] = dropOneWay(true, 10*time.Millisecond)
		f.RunFor(mesh.MaxFailoverTime - changeTime)
		f.expectDecision(id, mpls, mesh.ReasonPathFailed)
	}
}

func TestFailoverFindsTheOnlyRelayThatReachesTheSite(t *testing.T) {
	inventory := configtest.NewInventory(12)
	for index := range inventory.Sites {
		inventory.Sites[index].Relay = index < 2 || index > 6
	}
	for outageDuration := time.Duration(0); outageDuration < 8*time.Second; outageDuration += 1500 * time.Millisecond {
		f := newFixtureWithInventory(t, inventory)
		id := f.openFlow(toTarget, "default")
		f.RunFor(time.Second)
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{}
		var lastRelay *gatewaytest.Node
		for _, node := range f.Nodes {
			f.source.IsCutOffFrom[node] = true
			if node.Site.Relay && !f.isHomeRelay(node.Site) {
				lastRelay = node
			}
		}
		f.RunFor(outageDuration)
		delete(f.source.IsCutOffFrom, lastRelay)
		f.expectFailover(id)
	}
}

func (f *fixture) isHomeRelay(site *config.Site) bool {
	active := f.source.Config()
	return slices.Contains(slices.Concat(active.HomeRelays(f.source.Site.ID), active.HomeRelays(f.target.Site.ID)), site.ID)
}

// The only alternative answers late, and no further answer could return on it in time.
func TestUrgentFailoverDoesNotWaitForASlowAcknowledgement(t *testing.T) {
	for _, delay := range []time.Duration{90 * time.Millisecond, 350 * time.Millisecond} {
		f, id := newTwoPathFixture(t, 4, delay)
		owned := f.source.Flows().Find(id)
		failUplinks(f.source, mpls, isp)
		f.RunFor(mesh.MaxFailoverTime)
		failUplinks(f.source, mpls)
		f.waitUntil(mesh.MaxFailoverTime, "a decision", func() bool { return f.getChosenPath(owned).Local == isp })
		f.RunFor(5 * gatewaytest.StepDuration) // The journal is written.
		if uplink := f.decisions[id].Path.Local; uplink != isp {
			t.Errorf("delay of %v: the flow is on uplink %d 50 ms after its decision, expected %d", delay, uplink, isp)
		}
	}
}
