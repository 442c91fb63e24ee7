package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var idleLease = flow.Lease{Duration: time.Minute}

func newSourceTuple(destination string) policy.FiveTuple {
	return policy.FiveTuple{
		Protocol: policy.ProtocolTCP, Source: netip.MustParseAddrPort("10.0.6.2:40000"), Destination: netip.MustParseAddrPort(destination),
	}
}

// openLeasedTuple does not wait for the decision.
func (f *fixture) openLeasedTuple(node *gatewaytest.Node, tuple policy.FiveTuple, policyName string, lease flow.Lease) flow.ID {
	f.tb.Helper()
	destination, _ := node.RouteTable().LookupDestination(tuple.Destination.Addr())
	info, err := node.Flows().Open(f.Now, flow.Request{
		Destination: destination, Policy: node.Config().Policies.ByName(policyName), Tuple: tuple, Lease: lease, Urgency: mesh.Urgent,
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	return info.ID
}

func TestRestoredFlowReplacesTheOneThatItsPacketsOpened(t *testing.T) {
	f, tuple := newFixture(t), newSourceTuple("10.0.7.2:80")
	id := f.openLeasedTuple(f.source, tuple, "wired", flow.Lease{})
	f.RunFor(5 * time.Second)
	f.source.Restart(t)
	f.openLeasedTuple(f.source, tuple, "default", idleLease)
	f.RunFor(5 * time.Second)
	if info := f.source.Flows().FindByTuple(tuple).Info(); info.ID != id || info.Policy != f.source.Config().Policies.ByName("wired").ID {
		t.Errorf("flow %+v, expected the ID %d and the policy wired", info, id)
	}
}

func TestFlowThatChangesSiteSupersedesTheFlowOfItsReplies(t *testing.T) {
	f, _ := newServiceFixture(t)
	tuple, backup := newSourceTuple("172.16.0.2:80"), f.Nodes[1]
	id := f.openLeasedTuple(f.source, tuple, "voice", idleLease)
	f.RunFor(2 * time.Second)
	f.openLeasedTuple(backup, tuple.Reverse(), "default", idleLease)
	f.Nodes[0].IsPaused = true
	f.RunFor(10 * time.Second)
	if info := backup.Flows().FindByTuple(tuple.Reverse()).Info(); info.ID != id || f.source.Flows().Find(id) == nil {
		t.Errorf("the replies follow %+v, expected the open flow %d", info, id)
	}
}

func TestFlowLeavesASiteThatNoLongerServes(t *testing.T) {
	f, id := newServiceFixture(t)
	f.applyEdit("update service " + f.source.Config().Service(toService.Service).Name + " sites=site-2")
	f.waitUntil(5*time.Second, "a move to site 2", func() bool { return f.decisions[id].Path.Site == 2 })
}

func TestOwnerLeavesItsServiceAfterTheFailoverDelay(t *testing.T) {
	timeoutByDelay := map[time.Duration]time.Duration{100 * time.Millisecond: 500 * time.Millisecond, 3 * time.Second: 4200 * time.Millisecond}
	for delay, timeout := range timeoutByDelay {
		f := newFixture(t)
		f.applyEdit(formatOwnerEdit(delay))
		owner := f.Nodes[3]
		f.RunFor(time.Second)
		f.openLeasedTuple(owner, newSourceTuple("10.50.0.2:80").Reverse(), "default", idleLease)
		hasLeft := func() bool {
			return f.source.Shards().HasLeftService(f.Now, owner.Site.ID, f.source.Config().ServiceByName("dc"))
		}
		expectPresence := func(duration time.Duration) {
			for endTime := f.Now.Add(duration); f.Now < endTime; f.RunFor(gatewaytest.StepDuration) {
				if hasLeft() {
					t.Fatalf("failover_delay %v: the owner left %v too early", delay, endTime.Sub(f.Now))
				}
			}
		}
		f.waitUntil(time.Second, "the binding", func() bool { return f.source.Flows().InboundCount() == 1 })
		expectPresence(15 * time.Second)
		owner.IsPaused = true
		expectPresence(delay)
		f.waitUntil(timeout-delay, "the loss of the owner", hasLeft)
	}
}

func TestLocalOutageIsNoLossOfAnOwner(t *testing.T) {
	for _, outage := range []time.Duration{5500 * time.Millisecond, 20 * time.Second} {
		f := newFixture(t)
		f.openLeasedTuple(f.Nodes[0], newSourceTuple("172.16.0.2:80").Reverse(), "default", idleLease)
		f.RunFor(5 * time.Second)
		failUplinks(f.source, mpls, isp, lte)
		for repairTime := f.Now.Add(outage); f.Now < repairTime.Add(10*time.Second); f.RunFor(gatewaytest.StepDuration) {
			if f.Now >= repairTime {
				failUplinks(f.source)
			}
			if f.source.Shards().HasLeftService(f.Now, 1, f.source.Config().Service(toService.Service)) {
				t.Fatalf("the owner left %v after the repair of an outage of %v", f.Now.Sub(repairTime), outage)
			}
		}
	}
}

func TestDeletedDenialEndsNoFlowDuringCatchUp(t *testing.T) {
	for _, lostIndex := range []int{5, 6} {
		var storages []*replaceableStorage
		denial := policy.Spec{Name: "web", Action: policy.ActionDeny, Match: &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: 80, Last: 80}}}}
		f := startFixture(t, configtest.New(t, 7, denial), func(options *gateway.Options) {
			storages = append(storages, &replaceableStorage{store.NewMemory()})
			options.Storage = storages[len(storages)-1]
		})
		f.RunFor(5 * time.Second)
		f.applyEdit("delete policy web")
		f.RunFor(5 * time.Second)
		id := f.openLeasedTuple(f.source, newSourceTuple("10.0.7.2:80"), "default", idleLease)
		f.RunFor(time.Second)
		storages[lostIndex].Memory = store.NewMemory()
		f.Nodes[lostIndex].Restart(t)
		for _, isPaused := range []bool{true, false} {
			for _, replica := range f.Nodes[:5] {
				replica.IsPaused = isPaused
			}
			f.Nodes[lostIndex].IsDiskStalled = isPaused // so that it applies no version of the other end
			f.RunFor(8 * time.Second)
		}
		if f.source.Flows().Find(id) == nil || f.target.Flows().InboundCount() != 1 {
			t.Errorf("the flow or its binding ended after site %d lost its disk", lostIndex+1)
		}
	}
}

type replaceableStorage struct{ *store.Memory }
