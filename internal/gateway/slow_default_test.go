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

func TestFirstFlowIsExpectedToPassOverAVerySlowDefaultPath(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 321, checkUplink(placeBesideSlowDefaultPath(t, 1100*time.Millisecond), mpls))
}

func TestFirstFlowTakesARelayAboutASecondAfterItsAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	requestTime := f.Now
	id := f.openFlow(toTarget, "default")
	if waitTime := f.Now.Sub(requestTime); !f.decisions[id].Path.IsRelayed() || waitTime > 2500*time.Millisecond {
		t.Errorf("decision %+v after %v, expected a relayed path within 2.5 s", f.decisions[id], waitTime)
	}
}
