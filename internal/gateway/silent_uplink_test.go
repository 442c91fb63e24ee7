package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// checkWaitBesideDeadUplink returns an error if the first flow to a site whose first uplink has long been down waits over maxWaitTime.
func checkWaitBesideDeadUplink(t *testing.T, maxWaitTime time.Duration) error {
	t.Helper()
	f := newFixture(t)
	failUplinks(f.target, mpls)
	f.RunFor(40 * time.Second)
	requestTime := f.Now
	f.expectDecision(f.openFlow(toTarget, "default"), isp, mesh.ReasonDefaultPath)
	if waitTime := f.Now.Sub(requestTime); waitTime > maxWaitTime {
		return fmt.Errorf("the flow waited %v, expected at most %v", waitTime, maxWaitTime)
	}
	return nil
}

func TestFirstFlowDoesNotWaitForARemoteUplinkThatHasLongBeenDown(t *testing.T) {
	if err := checkWaitBesideDeadUplink(t, time.Second); err != nil {
		t.Error(err)
	}
}

// No round trip on that uplink completes in the first 500 ms, so until then it looks like the dead one of the previous test.
func TestFirstFlowWaitsForASlowRemoteUplinkThatHasJustBeenRepaired(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, mpls)
	f.RunFor(40 * time.Second)
	failUplinks(f.target)
	f.target.Impairments[mpls] = delayOneWay(false, 550*time.Millisecond)
	f.expectDecision(f.openFlow(toTarget, "default"), mpls, mesh.ReasonDefaultPath)
}

func TestFirstFlowWaitsForARemoteUplinkThatHasJustBecomeSlow(t *testing.T) {
	for age := 250 * time.Millisecond; age < 3*time.Second; age += 250 * time.Millisecond {
		f := newFixture(t)
		f.target.Impairments[mpls] = addDelay(1100 * time.Millisecond)
		f.RunFor(age)
		if err := checkUplink(f.decisions[f.openFlow(toTarget, "default")].Path.Local, mpls); err != nil {
			t.Errorf("%v after the rise in delay: %v", age, err)
		}
	}
}
