package gateway_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/wire"
)

// isFailoverThroughRelayInTime ends an outage of target, whose uplinks then have impairment and are reachable only through a relay.
func isFailoverThroughRelayInTime(t *testing.T, outageDuration time.Duration, impairment func(elapsedTime time.Duration) (time.Duration, bool)) bool {
	t.Helper()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "wired")
	f.startDwellTime(id)
	failedPath := f.decisions[id].Path
	failUplinks(f.target, mpls, isp, lte)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.RunFor(outageDuration)
	returnTime := f.Now
	impair := func(bool) (time.Duration, bool) { return impairment(f.Now.Sub(returnTime)) }
	failUplinks(f.target)
	f.target.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{impair, impair, impair}
	f.RunFor(mesh.MaxFailoverTime)
	return f.decisions[id].Path != failedPath
}

// One burst of loss takes the first requests, and the delay doubles with it.
func TestFailoverWhoseFirstRequestsAreLostIsInTime(t *testing.T) {
	const burstStart, burstEnd = 600 * time.Millisecond, 1300 * time.Millisecond
	for outageDuration := 4 * time.Second; outageDuration < 5*time.Second; outageDuration += 170 * time.Millisecond {
		if !isFailoverThroughRelayInTime(t, outageDuration, func(elapsedTime time.Duration) (time.Duration, bool) {
			if elapsedTime > burstStart {
				return 310 * time.Millisecond, elapsedTime < burstEnd
			}
			return 150 * time.Millisecond, false
		}) {
			t.Errorf("outage of %v: the flow is on its failed path 3 s after a relayed one began to deliver", outageDuration)
		}
	}
}

// More than half of the round trips complete, so the path delivers. But the losses can take every request that is sent in time.
func TestFailoverWhoseRequestsAreAllLostIsExpectedToBeLate(t *testing.T) {
	const period, lossDuration = 500 * time.Millisecond, 240 * time.Millisecond
	var violation error
	for phase := time.Duration(0); phase < period && violation == nil; phase += 10 * time.Millisecond {
		if !isFailoverThroughRelayInTime(t, 4*time.Second, func(elapsedTime time.Duration) (time.Duration, bool) {
			return period - gatewaytest.StepDuration, (elapsedTime+phase)%period < lossDuration // A reply meets the phase of its request.
		}) {
			violation = errors.New("the flow is on its failed path 3 s after a relayed one began to deliver")
		}
	}
	knownbug.ExpectFailure(t, 16, violation)
}

// A round trip of that path is recent enough for a move for only 40 ms.
func TestFailoverToPathOfNearlyMaximalRoundTripIsInTime(t *testing.T) {
	const roundTrip = 2460 * time.Millisecond
	for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, roundTrip/2-gatewaytest.StepDuration)
		f.RunFor(8*time.Second + offset)
		failUplinks(f.source, mpls)
		f.expectFailover(id)
	}
}

func TestSlowPathToBusyGatewayIsLeftInTime(t *testing.T) {
	f, id := newDwellingFlowFixture(t, 4)
	link := slowLink{outboundDelay: 1750 * time.Millisecond, dropsOutbound: true}
	failLink := f.slowDownUplink(link)
	delay := addDelay(gatewaytest.StepDuration / 2) // No datagram is then read as it arrives.
	f.target.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
	runWithBacklog := func(duration time.Duration) {
		for range duration / gatewaytest.StepDuration {
			for range 30 {
				payload := append([]byte{wire.UrgentFlag}, make([]byte, 63)...)
				f.target.Receive(f.Now, mesh.Datagram{Payload: payload, ArrivalTime: f.Now.Add(-30 * time.Millisecond)})
			}
			f.RunFor(gatewaytest.StepDuration)
		}
	}
	runWithBacklog(3 * time.Second)
	f.expectMoveCount(1)
	failLink()
	runWithBacklog(link.getFailoverLimit())
	f.expectDecision(id, mpls, mesh.ReasonPathFailed)
}
