package gateway_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestFlowOutsideDwellTimeBehindLongDelayIsExpectedToMissFailover(t *testing.T) {
	f, id := newDwellingFlowFixture(t, 4)
	failUplinks(f.source, mpls)
	f.RunFor(mesh.MinDwellTime)
	failLink := f.slowDownUplink(slowLink{inboundDelay: 2900 * time.Millisecond, dropsInbound: true})
	failUplinks(f.source)
	failLink()
	f.RunFor(mesh.MaxFailoverTime)
	knownbug.ExpectFailure(t, 16, checkUplink(f.decisions[id].Path.Local, mpls))
}

// The site returns through a relay. One burst of loss takes the first requests, and the delay doubles with it.
func TestFailoverWhoseFirstRequestsAreLostIsExpectedToBeLate(t *testing.T) {
	const burstStart, burstEnd = 600 * time.Millisecond, 1300 * time.Millisecond
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "wired")
	f.startDwellTime(id)
	failedPath := f.decisions[id].Path
	failUplinks(f.target, mpls, isp, lte)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.RunFor(4 * time.Second)
	returnTime := f.Now
	impairment := func(bool) (time.Duration, bool) {
		if elapsedTime := f.Now.Sub(returnTime); elapsedTime > burstStart {
			return 310 * time.Millisecond, elapsedTime < burstEnd
		}
		return 150 * time.Millisecond, false
	}
	failUplinks(f.target)
	f.target.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{impairment, impairment, impairment}
	f.RunFor(mesh.MaxFailoverTime)
	var violation error
	if f.decisions[id].Path == failedPath {
		violation = errors.New("the flow is on its failed path 3 s after a relayed one began to deliver")
	}
	knownbug.ExpectFailure(t, 16, violation)
}

// A round trip of that path is recent enough for a move for only 40 ms.
func TestFailoverToPathOfNearlyMaximalRoundTripIsExpectedToExceedContract(t *testing.T) {
	const roundTrip = 2460 * time.Millisecond
	var violation error
	for offset := time.Duration(0); offset < time.Second; offset += 340 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, roundTrip/2-gatewaytest.StepDuration)
		f.RunFor(8*time.Second + offset)
		failUplinks(f.source, mpls)
		f.RunFor(1200*time.Millisecond + 3*roundTrip/2)
		violation = errors.Join(violation, checkUplink(f.decisions[id].Path.Local, isp))
	}
	knownbug.ExpectFailure(t, 91, violation)
}
