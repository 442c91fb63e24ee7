package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFirstFlowDoesNotWaitForARemoteUplinkThatHasLongBeenDown(t *testing.T) {
	const maxWaitTime = time.Second
	f := newFixture(t)
	failUplinks(f.target, mpls)
	f.RunFor(40 * time.Second)
	requestTime := f.Now
	f.expectDecision(f.openFlow(toTarget, "default"), isp, mesh.ReasonDefaultPath)
	if waitTime := f.Now.Sub(requestTime); waitTime > maxWaitTime {
		t.Errorf("the flow waited %v, expected at most %v", waitTime, maxWaitTime)
	}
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
