package selector

import (
	"slices"

	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// minExpectedLossCount is the number of losses that a path must have escaped before chance no longer explains it (5%).
const minExpectedLossCount = 3

// demoteUnprovenRelays moves each relayed candidate behind the first tunnel whose loss it may share. Of
// several relayed paths over a lossy uplink, one has nearly always lost fewer packets than the tunnel by chance.
func (r *ranking) demoteUnprovenRelays() {
	for index := len(r.candidates) - 2; index >= 0; index-- {
		relayed := r.candidates[index]
		if !relayed.Path.IsRelayed() {
			continue
		}
		if offset := slices.IndexFunc(r.candidates[index+1:], relayed.mayShareLoss); offset >= 0 {
			copy(r.candidates[index:], r.candidates[index+1:index+offset+2])
			relayed.Tier = r.candidates[index+offset].Tier
			r.candidates[index+offset+1] = relayed
		}
	}
}

// mayShareLoss reports whether tunnel is as good as the relayed candidate c in all but its loss, which may be on an uplink that both cross.
func (c *Candidate) mayShareLoss(tunnel Candidate) bool {
	own, other := c.Estimate, tunnel.Estimate
	isComparable := !tunnel.isFallback() && tunnel.Path.Site == c.Path.Site && !tunnel.IsDrained && !tunnel.HadOutage &&
		other.Mean.LatencyMs <= own.Mean.LatencyMs && other.Lower.JitterMs <= own.Upper.JitterMs && other.Mean.LossPercent > own.Mean.LossPercent
	sharesLocal, sharesRemote := c.Path.Local == tunnel.Path.Local, c.Path.Remote == tunnel.Path.Remote
	switch other.LossScope {
	case estimator.ScopeLocalUplink:
		return isComparable && sharesLocal
	case estimator.ScopeRemoteUplink:
		return isComparable && sharesRemote
	case estimator.ScopeUnknown:
		escapedCount := float64(own.SampleCount) * (other.Lower.LossPercent - own.Mean.LossPercent) / 100
		return isComparable && (sharesLocal || sharesRemote) && escapedCount < minExpectedLossCount
	default:
		return false
	}
}
