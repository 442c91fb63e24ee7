package flow

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Unlike a path, a denial is decided by each end under its own version, so that one that lags cannot admit a flow.
// A gateway that is catching up may hold a denial that was deleted long ago, so it judges its flows only afterwards.

// denialScan is the progress of the check of all flows against a new version.
type denialScan struct {
	isActive bool
	cursor   int
}

// FindDenial returns the policy of version that denies flow, which may be inbound, or nil.
func (t *Table) FindDenial(version *config.Config, flow *Flow) *policy.Policy {
	if !version.Policies.HasDenials() {
		return nil
	}
	var tuple policy.FiveTuple
	if flow.tuple != nil {
		tuple = flow.tuple.key.FiveTuple()
	}
	if flow.state == stateInbound {
		return version.FindDenial(flow.path.Site, flow.policy, tuple.Reverse())
	}
	return version.FindDenial(t.site, flow.policy, tuple)
}

// isBindingDenied judges a record that would create an inbound binding.
func (t *Table) isBindingDenied(peer *peer, record *wire.FlowRecord) bool {
	if t.isCatchingUp || !t.config.Policies.HasDenials() || peer.inboundByID[ID(record.ID)] != nil {
		return false
	}
	var tuple policy.FiveTuple
	if key := TupleKey(record.Tuple); !key.IsZero() {
		tuple = key.FiveTuple()
	}
	return t.config.FindDenial(peer.site, policy.ID(record.Policy), tuple) != nil
}

// startDenialScan makes the next calls of Advance end the flows that the active version denies.
func (t *Table) startDenialScan(now mesh.Time) {
	t.denialScan = denialScan{isActive: t.config.Policies.HasDenials() && !t.isCatchingUp}
	if t.denialScan.isActive {
		t.deadline = now
	}
}

func (t *Table) continueDenialScan(now mesh.Time) {
	t.denialScan.cursor = t.Scan(t.denialScan.cursor, func(flow *Flow) bool {
		if t.FindDenial(t.config, flow) == nil {
			return true
		}
		if flow.state == stateInbound {
			t.unbindFlow(now, t.peerBySite[flow.path.Site], flow, CauseDenied)
		} else {
			t.closeFlow(now, flow, CauseDenied)
		}
		return true
	})
	t.denialScan.isActive = t.denialScan.cursor != 0
}
