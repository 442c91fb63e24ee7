package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// newLoggingFixture is newFixture with the flow log, as the daemon has it.
func newLoggingFixture(t *testing.T) *fixture {
	return newFixture(t, func(options *gateway.Options) { options.DisableFlowLog = false })
}

// removeFlowState removes what the flow table of source keeps in the runtime directory and, with isDiskLost, on the disk.
func (f *fixture) removeFlowState(isDiskLost bool) {
	storage := f.source.GetStorage()
	err := errors.Join(storage.WriteMarker("flows", nil), storage.WriteMarker("moves", nil))
	if isDiskLost {
		err = errors.Join(err, storage.WriteBoundFile("flows.summary", nil), storage.WriteBoundFile("moves.journal", nil))
	}
	if err != nil {
		f.tb.Fatal(err)
	}
}

// measureReturnOnCellular restarts the owner of a flow, after loseState and with only its cellular uplink. It returns when both ends use that.
func measureReturnOnCellular(t *testing.T, loseState func(f *fixture)) time.Duration {
	f := newLoggingFixture(t)
	id := f.openSettledFlow(toTarget, "default")
	loseState(f)
	f.source.Impairments[mpls], f.source.Impairments[isp] = addLoss(1), addLoss(1)
	f.source.Restart(t)
	startTime := f.Now
	f.waitUntil(40*time.Second, "the flow on cellular at both ends", func() bool {
		restored := f.source.Flows().Find(id)
		return restored != nil && restored.Info().Decision.Path.Local == lte && restored.DwellEnd() != mesh.Never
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
	for name, loseState := range map[string]func(*fixture){"crash": func(*fixture) {}, "reboot": func(f *fixture) { f.removeFlowState(false) }} {
		if err := checkFailoverTime(measureReturnOnCellular(t, loseState)); err != nil {
			t.Errorf("after a %s: %v", name, err)
		}
	}
}

// The flow must return, and only its lateness is expected.
func TestFlowWhoseLinkFailedWithItsOwnersDiskReturnsOnCellular(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 412, checkFailoverTime(measureReturnOnCellular(t, func(f *fixture) { f.removeFlowState(true) })))
}

func TestReopenedTupleKeepsASiteThatOnlyCellularReaches(t *testing.T) {
	t.Parallel()
	f := newLoggingFixture(t)
	tuple := newSourceTuple("172.16.0.2:80")
	id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(time.Second)
	site := f.decisions[id].Path.Site
	f.Nodes[site-1].Impairments[mpls], f.Nodes[site-1].Impairments[isp] = addLoss(1), addLoss(1)
	f.source.Restart(t)
	f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(5 * time.Second)
	if info := f.source.Flows().FindByTuple(tuple).Info(); info.ID != id || info.Decision.Path.Site != site {
		t.Errorf("the tuple has flow %d at site %d, expected flow %d at site %d", info.ID, info.Decision.Path.Site, id, site)
	}
}
