package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// uploadDataPlane sends a packet every millisecond from startTime on, and receives an acknowledgement every 5 ms until silenceTime.
type uploadDataPlane struct {
	now                    *mesh.Time
	startTime, silenceTime mesh.Time
}

func (*uploadDataPlane) SendPadding(mesh.Path, int) {}

func (d *uploadDataPlane) ReadCounters(mesh.Path) mesh.DataCounters {
	countPackets := func(endTime mesh.Time, interval time.Duration) uint32 {
		return uint32(max(0, endTime.Sub(d.startTime)) / interval)
	}
	receivedCount := countPackets(min(*d.now, d.silenceTime), 5*time.Millisecond)
	return mesh.DataCounters{Sent: countPackets(*d.now, time.Millisecond), Expected: receivedCount, Received: receivedCount}
}

// newUploadFixture returns a settled flow on mpls, whose upload starts now.
func newUploadFixture(t *testing.T) (*fixture, flow.ID, *uploadDataPlane) {
	t.Helper()
	f := newFixture(t)
	upload := &uploadDataPlane{now: &f.Now, startTime: mesh.Never, silenceTime: mesh.Never}
	f.source.SetDataPlane(upload)
	id := f.openSettledFlow(toTarget, "default")
	upload.startTime = f.Now
	return f, id, upload
}

// Several slow starts fill a line's buffer within a round trip, and then overflow it for a moment.
func TestSuddenlyFullUploadBufferMovesNoFlow(t *testing.T) {
	const bufferDuration = 200 * time.Millisecond
	for _, overflowDuration := range []time.Duration{400 * time.Millisecond, time.Second} {
		f, id, _ := newUploadFixture(t)
		path, overflowEndTime := f.decisions[id].Path, f.Now.Add(overflowDuration)
		f.source.Impairments[path.Local] = func(isOutbound bool) (delay time.Duration, isDropped bool) {
			if !isOutbound {
				return 0, false
			}
			return bufferDuration, f.Now < overflowEndTime
		}
		f.RunFor(3 * time.Second)
		if decision := f.decisions[id]; decision.Reason == mesh.ReasonPathFailed {
			t.Errorf("overflow of %v: decision %+v, expected no failover from %+v", overflowDuration, decision, path)
		}
	}
}

func TestFailureAtTheStartOfAnUploadIsLeftInTime(t *testing.T) {
	t.Run("outbound", func(t *testing.T) {
		f, id, _ := newUploadFixture(t)
		f.source.Impairments[mpls] = dropOneWay(true, 0)
		f.waitForUplink(id, isp, mesh.ReasonPathFailed, mesh.MaxFailoverTime)
	})
	t.Run("both directions", func(t *testing.T) {
		f, id, upload := newUploadFixture(t)
		f.RunFor(200 * time.Millisecond)
		upload.silenceTime = f.Now
		failUplinks(f.source, mpls)
		f.waitForUplink(id, isp, mesh.ReasonPathFailed, time.Second)
	})
}
