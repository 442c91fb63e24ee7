package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// formatOwnerEdit returns the edit that creates the service "dc" at the sites 4 and 7. A failoverDelay below the default stands
// for the silence after which a peer leaves a member of a cluster, so it makes 7 a further gateway of site 4.
func formatOwnerEdit(failoverDelay time.Duration) string {
	if failoverDelay < config.DefaultFailoverDelay {
		return "update site site-7 !region !prefixes gateway_of=site-4; create service dc sites=site-4 prefixes=10.50.0.0/24"
	}
	return "create service dc sites=site-4,site-7 prefixes=10.50.0.0/24 failover_delay=" + failoverDelay.String()
}

// newOwnerFixture has a flow to source from owner, which shares the service "dc" with backup.
func newOwnerFixture(t *testing.T, failoverDelay time.Duration) (f *fixture, owner, backup *gatewaytest.Node) {
	f = newFixture(t)
	f.applyEdit(formatOwnerEdit(failoverDelay))
	f.RunFor(time.Second)
	f.openLeasedTuple(f.Nodes[3], newSourceTuple("10.50.0.2:80").Reverse(), "default", idleLease)
	f.RunFor(5 * time.Second)
	return f, f.Nodes[3], f.Nodes[6]
}

// expectThroughout fails unless condition holds at every step of duration.
func (f *fixture) expectThroughout(duration time.Duration, description string, condition func() bool) {
	f.tb.Helper()
	for startTime := f.Now; f.Now.Sub(startTime) < duration; f.RunFor(gatewaytest.StepDuration) {
		if !condition() {
			f.tb.Fatalf("%s lasted %v, expected %v", description, f.Now.Sub(startTime), duration)
		}
	}
}

func TestOwnerThatReceivesNothingLeavesItsService(t *testing.T) {
	for delay, timeout := range map[time.Duration]time.Duration{100 * time.Millisecond: time.Second, 3 * time.Second: 5 * time.Second} {
		for phase := range 2 {
			t.Run(fmt.Sprint(delay, "/", phase), func(t *testing.T) {
				t.Parallel()
				f, owner, _ := newOwnerFixture(t, delay)
				hasLeft := func() bool {
					return f.source.Shards().HasLeftService(f.Now, owner.Site.ID, f.source.Config().ServiceByName("dc"))
				}
				f.RunFor(time.Duration(phase) * 270 * time.Millisecond)
				dropInbound := func(isOutbound bool) (time.Duration, bool) { return 0, !isOutbound }
				owner.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{dropInbound, dropInbound, dropInbound}
				f.expectThroughout(delay, "the owner's presence", func() bool { return !hasLeft() })
				f.RunFor(timeout - delay)
				f.expectThroughout(30*time.Second, "the owner's absence", hasLeft)
				owner.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{}
				f.waitUntil(3*time.Second, "the owner's return", func() bool { return !hasLeft() })
			})
		}
	}
}

func TestUnhealthyOwnerIsReplacedOnlyByAHealthyMember(t *testing.T) {
	t.Parallel()
	f, owner, backup := newOwnerFixture(t, 100*time.Millisecond)
	service := f.source.Config().ServiceByName("dc")
	setStates := func(ownerState, backupState mesh.ServiceState) {
		owner.SetServiceState(f.Now, service.ID, ownerState)
		backup.SetServiceState(f.Now, service.ID, backupState)
	}
	isReplaced := func() bool { return f.source.Shards().HasLeftService(f.Now, owner.Site.ID, service) }
	for _, state := range []mesh.ServiceState{mesh.ServiceUnhealthy, mesh.ServiceAvailable, mesh.ServiceUnhealthy} {
		setStates(state, state)
		f.expectThroughout(5*time.Second, "the stay at one of two sites that are "+state.String(), func() bool { return !isReplaced() })
	}
	for _, backupState := range []mesh.ServiceState{mesh.ServiceAvailable, mesh.ServiceStandby} {
		setStates(mesh.ServiceUnhealthy, backupState)
		f.waitUntil(3500*time.Millisecond, "the replacement", isReplaced)
		f.expectThroughout(15*time.Second, "the replacement", isReplaced)
		setStates(mesh.ServiceDraining, backupState)
		f.waitUntil(1500*time.Millisecond, "the owner's return", func() bool { return !isReplaced() })
	}
}

// Its connections have their hosts there, so no other site could continue them.
func TestUnhealthyOwnerOfItsOwnHostsIsNotReplaced(t *testing.T) {
	t.Parallel()
	f, owner, _ := newOwnerFixture(t, config.DefaultFailoverDelay)
	service := f.source.Config().ServiceByName("dc")
	owner.SetServiceState(f.Now, service.ID, mesh.ServiceUnhealthy)
	f.expectThroughout(10*time.Second, "the owner's presence", func() bool { return !f.source.Shards().HasLeftService(f.Now, owner.Site.ID, service) })
}

// The switchover may pause a flow for 330 ms and a few round trips. The branch sends nothing, and its first uplink has long been down.
func TestOtherMemberNeedsNoTestOfADeadUplinkToTakeOver(t *testing.T) {
	t.Parallel()
	f, owner, backup := newOwnerFixture(t, 100*time.Millisecond)
	failUplinks(f.source, mpls)
	for endTime := f.Now.Add(40 * time.Second); f.Now < endTime; f.RunFor(30 * time.Millisecond) {
		f.source.Shards().HasLeftService(f.Now, owner.Site.ID, f.source.Config().ServiceByName("dc")) // as its forwarder does
	}
	id := f.openLeasedTuple(backup, newSourceTuple("10.50.0.3:80").Reverse(), "default", idleLease)
	f.waitUntil(500*time.Millisecond, "a path", func() bool { return backup.Flows().Find(id).Group() != nil })
	if path := backup.Flows().Find(id).Group().Path; path.Remote != isp {
		t.Errorf("path is %+v, expected the branch's second uplink", path)
	}
}
