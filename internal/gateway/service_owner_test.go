package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newOwnerFixture has a flow to source from owner, which shares the service "dc" with backup.
func newOwnerFixture(t *testing.T, failoverDelay time.Duration) (f *fixture, owner, backup *gatewaytest.Node) {
	f = newFixture(t)
	f.applyEdit("create service dc sites=site-4,site-5 prefixes=10.50.0.0/24 failover_delay=" + failoverDelay.String())
	f.RunFor(time.Second)
	f.openLeasedTuple(f.Nodes[3], newSourceTuple("10.50.0.2:80").Reverse(), "default", idleLease)
	f.RunFor(5 * time.Second)
	return f, f.Nodes[3], f.Nodes[4]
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

func TestUnhealthyOwnerIsReplacedOnlyByAHealthySite(t *testing.T) {
	t.Parallel()
	f, owner, backup := newOwnerFixture(t, 3*time.Second)
	service := f.source.Config().ServiceByName("dc")
	setStates := func(ownerState, backupState mesh.ServiceState) {
		owner.SetServiceState(f.Now, service.ID, ownerState)
		backup.SetServiceState(f.Now, service.ID, backupState)
	}
	isReplaced := func() bool { return f.source.Shards().FindUnhealthyTime(f.Now, owner.Site.ID, service) != 0 }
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
