package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Unlike a path, a denial is decided by each end under its own version, so that one that lags cannot admit a flow.
// A gateway that is catching up may hold a denial that was deleted long ago, so it judges its flows only afterwards.

// denialScan is the progress of the check of all flows against a new version.
type denialScan struct {
	isActive bool
	cursor   int
}

// FindDenial returns the policy of version that denies flow, which may be inbound, or nil. version has the routes of the flow's segment.
func (t *Table) FindDenial(version *rib.Table, flow *Flow) *policy.Policy {
	if !version.HasDenials() {
		return nil
	}
	var tuple policy.FiveTuple
	if !flow.tuple.IsZero() {
		tuple = flow.tuple.FiveTuple()
	}
	if flow.isRemoteInitiator {
		return version.FindDenial(flow.route.Site(), flow.getPolicyID(), tuple.Reverse())
	}
	return version.FindDenial(t.options.Site, flow.getPolicyID(), tuple)
}

func (t *Table) findActiveDenial(flow *Flow) *policy.Policy {
	if t.isCatchingUp || !t.config.HasDenials() {
		return nil
	}
	return t.FindDenial(t.options.GetRoutes(flow.getSegment()), flow)
}

func (f *Flow) getSegment() mesh.SegmentID {
	if f.pending != nil {
		return f.pending.key.class.Segment
	}
	return f.route.Segment
}

// startDenialScan makes the next calls of Advance end the flows that the active version denies.
func (t *Table) startDenialScan(now mesh.Time) {
	t.denialScan = denialScan{isActive: t.config.HasDenials() && !t.isCatchingUp}
	if t.denialScan.isActive {
		t.deadline = now
	}
}

func (t *Table) continueDenialScan(now mesh.Time) {
	t.denialScan.cursor = t.slots.scanFlows(t.denialScan.cursor, func(flow *Flow) bool {
		switch {
		case t.findActiveDenial(flow) == nil:
		case flow.pending != nil:
			t.decideFlow(now, flow, EventDecided)
		default:
			t.closeFlow(now, flow, Event{Cause: CauseDenied})
		}
		return true
	})
	t.denialScan.isActive = t.denialScan.cursor != 0
}
