package gateway_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// newSearchFixture returns a critical flow in a mesh with five relays.
func newSearchFixture(t *testing.T) (*fixture, flow.ID) {
	t.Helper()
	sla := &policy.SLASpec{Latency: new(units.Duration(150 * time.Millisecond)), Loss: new(units.Percent(1))}
	f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = site.Name <= "site-5" }),
		policy.Spec{Name: "call", Priority: new(1), SLA: sla})
	return f, f.openSettledFlow(toTarget, "call")
}

// degradeAllUplinks makes every line of node slow and lossy, so that no path to it meets an SLA.
func degradeAllUplinks(node *gatewaytest.Node) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range node.Impairments {
		node.Impairments[index] = func(bool) (time.Duration, bool) { return 150 * time.Millisecond, random.Float64() < 0.04 }
	}
}

// countReceived runs the mesh for duration, and returns the datagrams of kinds that all gateways received meanwhile.
func (f *fixture) countReceived(duration time.Duration, kinds ...wire.Kind) int {
	sumCounters := func() (count int) {
		for _, node := range f.Nodes {
			for _, kind := range kinds {
				count += int(node.Transport().Counters().Received[kind])
			}
		}
		return count
	}
	startCount := sumCounters()
	f.RunFor(duration)
	return sumCounters() - startCount
}

func TestFutileSearchBecomesCheap(t *testing.T) {
	t.Parallel()
	for name, getNode := range map[string]func(*fixture) *gatewaytest.Node{
		"local fault":  func(f *fixture) *gatewaytest.Node { return f.source },
		"remote fault": func(f *fixture) *gatewaytest.Node { return f.target },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := newSearchFixture(t)
			degradeAllUplinks(getNode(f))
			f.RunFor(40 * time.Second) // The flow may take the least bad path, and leave its dwell time.
			const duration, maxPerSecond = 2 * time.Minute, 2
			count := f.countReceived(duration, wire.KindLegs, wire.KindRelay)
			if count > maxPerSecond*int(duration.Seconds()) {
				t.Errorf("%d leg messages and relayed packets in %v, expected at most %d a second", count, duration, maxPerSecond)
			}
		})
	}
}

func TestFailoverFindsARelayInTimeAfterAFutileSearch(t *testing.T) {
	t.Parallel()
	for delay := 40 * time.Second; delay < 45*time.Second; delay += 1300 * time.Millisecond {
		f, id := newSearchFixture(t)
		degradeAllUplinks(f.target)
		f.RunFor(delay)
		if f.decisions[id].Path.IsRelayed() {
			t.Fatalf("decision %+v before the failure, expected a tunnel", f.decisions[id])
		}
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
		f.waitUntil(mesh.MaxFailoverTime, "the move to a relay", func() bool { return f.decisions[id].Path.IsRelayed() })
	}
}

func TestRetryFindsARepairedCellularLine(t *testing.T) {
	t.Parallel()
	f, id := newSearchFixture(t)
	degradeAllUplinks(f.target)
	f.RunFor(2 * time.Minute)
	f.target.Impairments[lte] = nil
	f.waitUntil(80*time.Second, "the move to the repaired line", func() bool { return f.decisions[id].Path.Remote == lte })
}

func TestStallsOfAPeerStopStartingSearches(t *testing.T) {
	t.Parallel()
	f, _ := newSearchFixture(t)
	countSearches := func(stallCount int) (searchCount int) {
		for range stallCount {
			f.target.IsPaused = true
			messageCount := f.countReceived(400*time.Millisecond, wire.KindLegs)
			f.target.IsPaused = false
			f.RunFor(8 * time.Second) // The timeouts return to their usual length.
			searchCount += min(messageCount, 1)
		}
		return searchCount
	}
	if searchCount := countSearches(1); searchCount != 1 {
		t.Fatal("the first stall started no search, expected one, because it may be a failure")
	}
	countSearches(5)
	if searchCount := countSearches(10); searchCount > 4 {
		t.Errorf("%d of 10 later stalls started a search, expected at most 4", searchCount)
	}
}
