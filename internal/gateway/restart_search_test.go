package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// measureReturnOnCellular restarts the owner of a flow with only its cellular uplink, and opens the tuple again. It returns when both ends use that.
func measureReturnOnCellular(t *testing.T, restart func(*gatewaytest.Node, testing.TB)) time.Duration {
	f, tuple := newFixture(t), newSourceTuple("10.0.7.2:80")
	f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(mesh.MaxMeasurementAge)
	f.source.Impairments[mpls], f.source.Impairments[isp] = addLoss(1), addLoss(1)
	restart(f.source, t)
	startTime, id := f.Now, f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.waitUntil(40*time.Second, "the flow on cellular at both ends", func() bool {
		path := f.source.Flows().Find(id).Info().Decision.Path
		return path.Local == lte && f.target.Flows().FindByTuple(tuple.Reverse()).Info().Decision.Path == path.Reverse(f.source.Site.ID)
	})
	return f.Now.Sub(startTime)
}

func checkFailoverTime(elapsedTime time.Duration) error {
	if elapsedTime > mesh.MaxFailoverTime {
		return fmt.Errorf("the flow left its failed link after %v, expected at most %v", elapsedTime, mesh.MaxFailoverTime)
	}
	return nil
}

func TestFlowWhoseLinkFailedDuringARestartReturnsOnCellular(t *testing.T) {
	t.Parallel()
	for name, restart := range restartByName {
		if err := checkFailoverTime(measureReturnOnCellular(t, restart)); err != nil {
			t.Errorf("after a %s: %v", name, err)
		}
	}
}

var restartByName = map[string]func(*gatewaytest.Node, testing.TB){"crash": (*gatewaytest.Node).Restart, "reboot": (*gatewaytest.Node).Reboot}

func TestReopenedTupleKeepsASiteThatOnlyCellularReaches(t *testing.T) {
	t.Parallel()
	for name, restart := range restartByName {
		f, tuple := newFixture(t), newSourceTuple("172.16.0.2:80")
		id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
		f.RunFor(time.Second)
		site := f.decisions[id].Path.Site
		f.Nodes[site-1].Impairments[mpls], f.Nodes[site-1].Impairments[isp] = addLoss(1), addLoss(1)
		restart(f.source, t)
		f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
		f.RunFor(5 * time.Second)
		if info := f.source.Flows().FindByTuple(tuple).Info(); (info.ID == id) != (name == "crash") || info.Decision.Path.Site != site {
			t.Errorf("after a %s, the tuple of flow %d has flow %d at site %d, expected site %d", name, id, info.ID, info.Decision.Path.Site, site)
		}
	}
}

// The flow's path is dead when the site's answer restores it. Only a relay to the target's cellular uplink remains.
func TestFlowThatIsRestoredOnADeadPathAvoidsARelayedPathThatFailsMeanwhile(t *testing.T) {
	t.Parallel()
	f, tuple := newFixture(t), newSourceTuple("10.0.7.2:80")
	delay := addDelay(50 * time.Millisecond)
	f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
	f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(3 * time.Second)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.source.Reboot(t)
	id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.waitUntil(5*time.Second, "the restoration", func() bool { return f.source.Flows().PendingCount() == 0 })
	startTime := f.Now
	f.RunFor(time.Second)
	f.target.Impairments[mpls], f.target.Impairments[isp] = addLoss(1), addLoss(1)
	f.waitUntil(5*time.Second, "the move to cellular", func() bool { return f.decisions[id].Path.Remote == lte })
	if err := checkFailoverTime(f.Now.Sub(startTime)); err != nil {
		t.Error(err)
	}
}
