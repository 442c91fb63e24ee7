package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// boostDuration is how long one request for more samples of a marginal path lasts.
const boostDuration = 300 * time.Millisecond

func (s *Steering) boostPath(now mesh.Time, monitor *probe.Monitor, isCritical bool) {
	rate := probe.RateFast
	if isCritical {
		rate = probe.RateIntense
	}
	s.prober.BoostRate(now, monitor, rate, boostDuration)
}

// isLossKnown reports whether more samples would hardly change the estimated loss of path. The paths behind one fault
// inherit its estimate, so together they take only the samples that this needs.
func isLossKnown(path *selector.PathState) bool {
	knownShare := 0.5
	if path.Estimate.LossScope != estimator.ScopeUnknown { // The mean is the highest of several, and the other paths add samples.
		knownShare = 0.3
	}
	return path.Estimate.Lower.LossPercent > knownShare*path.Estimate.Mean.LossPercent
}

// sampleMarginalPath probes the path of u faster if more samples could show it in breach.
func (s *Steering) sampleMarginalPath(now mesh.Time, u *pathInUse, path *selector.PathState) {
	bounds := path.Estimate.Upper
	if u.monitor.IsStreaming(now) || isLossKnown(path) ||
		selector.IsNoisy(path, u.strictest.LossPercent) && !selector.MayExceedLoss(path, u.strictest.LossPercent) {
		bounds.LossPercent = 0 // Only a burst adds much to a stream's samples.
	}
	mayExceedLoss := selector.MayExceedLoss(path, u.strictest.LossPercent) && !u.monitor.IsFallback() && !isLossKnown(path) &&
		path.Estimate.Mean.LatencyMs <= units.ToMilliseconds(u.strictest.Latency) // Far fewer samples confirm that breach.
	// The packets of all paths on a blamed uplink add to its estimate, so none of them needs a burst.
	needsBurst := mayExceedLoss && !path.Estimate.LossScope.IsUplink() || u.hasUncertainHeavyLoss(now, path)
	switch {
	case !needsBurst && u.strictest.IsMetBy(&bounds), !s.requestAttempt(now, u.path.Site, purposeMarginalPath, path):
	case needsBurst:
		s.prober.BoostRate(now, u.monitor, probe.RateBurst, 0)
	default:
		s.boostPath(now, u.monitor, u.hasCritical)
	}
}

// hasUncertainHeavyLoss reports whether hasHeavyLoss, and the flows need more samples to raise the lower bound of that loss.
func (u *pathInUse) hasUncertainHeavyLoss(now mesh.Time, path *selector.PathState) bool {
	return isHeavyLossUncertain(path) && u.hasHeavyLoss(now, path) && !u.monitor.IsStreaming(now)
}

// isHeavyLossUncertain reports whether the loss of path may outweigh the cost of a metered path, once more samples have raised its lower bound.
func isHeavyLossUncertain(path *selector.PathState) bool {
	const minLossPercent, certainShare = 5, 0.8
	return path.Estimate.Mean.LossPercent > minLossPercent && path.Estimate.Lower.LossPercent < certainShare*path.Estimate.Mean.LossPercent
}

// hasHeavyLoss reports whether flows without a loss limit may leave the path of u for the cost of its loss.
func (u *pathInUse) hasHeavyLoss(now mesh.Time, path *selector.PathState) bool {
	const heavyLossPercent = 8
	return u.strictest.LossPercent >= policy.NoLossLimit && path.Estimate.Mean.LossPercent > heavyLossPercent && !u.monitor.IsFallback() &&
		slices.ContainsFunc(u.groups, func(group *flow.Group) bool { return !group.IsDwelling(now) })
}

// watchPath keeps sampling a lossy path that flows have left. Its samples would otherwise expire, and the flows return.
func (s *Steering) watchPath(now mesh.Time, u *pathInUse, path *selector.PathState) {
	if u.hasCritical || now >= u.watchEndTime || s.strategy != selector.StrategyDefault || u.monitor.IsFallback() {
		return
	}
	mayBeLossy := selector.MayExceedLoss(path, u.watchedSLA.LossPercent)
	if mayBeLossy {
		u.watchEndTime, u.lossyTime = now.Add(estimator.WindowDuration), now
	}
	isWatched := !selector.IsNoisy(path, u.watchedSLA.LossPercent) || u.lossyTime != 0 && now.Sub(u.lossyTime) < estimator.WindowDuration
	isUncertain := path.Estimate.Upper.LossPercent > u.watchedSLA.LossPercent/2
	if isWatched && isUncertain && !u.monitor.IsStreaming(now) && !isLossKnown(path) {
		s.boostPath(now, u.monitor, false)
	}
}

// watchRelay keeps the uplink status of the relay of u within the window. Only a tunnel's probes tell of its drains.
func (s *Steering) watchRelay(now mesh.Time, u *pathInUse) {
	if !u.path.IsRelayed() || u.isEmpty() {
		return
	}
	if relay := s.prober.FindPeer(u.path.Relay); relay == nil || now.Sub(relay.LastRoundTripTime()) >= estimator.WindowDuration/2 {
		s.RequestRoundTrip(now, u.path.FirstLeg())
	}
}
