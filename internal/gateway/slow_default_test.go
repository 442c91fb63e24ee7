package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// placeBesideSlowDefaultPath returns the uplink of the first flow to a site whose mpls uplink adds delay in each direction.
func placeBesideSlowDefaultPath(t *testing.T, delay time.Duration) mesh.UplinkIndex {
	t.Helper()
	f := newFixture(t)
	f.target.Impairments[mpls] = addDelay(delay)
	f.RunFor(20 * time.Second)
	return f.decisions[f.openFlow(toTarget, "default")].Path.Local
}

func TestFirstFlowWaitsASecondForItsDefaultPath(t *testing.T) {
	t.Parallel()
	if err := checkUplink(placeBesideSlowDefaultPath(t, 450*time.Millisecond), mpls); err != nil {
		t.Error(err)
	}
}

func TestFirstFlowWaitsForAVerySlowDefaultPath(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond, 1220 * time.Millisecond} {
		if err := checkUplink(placeBesideSlowDefaultPath(t, delay), mpls); err != nil {
			t.Errorf("delay %v: %v", delay, err)
		}
	}
}

func TestFirstFlowWaitsForADefaultPathThatBecameSlowDuringAnOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	failUplinks(f.target)
	f.target.Impairments[mpls] = addDelay(time.Second)
	f.expectDecision(f.openFlow(toTarget, "default"), mpls, mesh.ReasonDefaultPath)
}

func TestFirstFlowTakesARelayOnceNoTunnelCanAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	requestTime := f.Now
	id := f.openFlow(toTarget, "default")
	if waitTime := f.Now.Sub(requestTime); !f.decisions[id].Path.IsRelayed() || waitTime > mesh.MaxRoundTripAge+500*time.Millisecond {
		t.Errorf("decision %+v after %v, expected a relayed path within 3 s", f.decisions[id], waitTime)
	}
}

// The tunnels begin to deliver 1 s after the request, which is too late for a round trip on the preferred one.
func TestFirstFlowIsExpectedToPassOverADefaultPathThatAnswersTooLate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.target.Impairments[mpls] = addDelay(1220 * time.Millisecond)
	f.RunFor(20 * time.Second)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	id := f.requestFlow(toTarget, 0)
	f.RunFor(time.Second)
	f.source.IsCutOffFrom = nil
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	knownbug.ExpectFailure(t, 321, checkUplink(f.decisions[id].Path.Remote, mpls))
}
