package main

import (
	"slices"
	"time"
)

const (
	// reconnectAllowance is the time that a restarted gateway gets, from its first API response, for its handshakes.
	reconnectAllowance = time.Second
	// rebindAllowance is the time until every tunnel of an uplink has sent a packet through its new NAT mapping.
	rebindAllowance = 2500 * time.Millisecond
	// maxTunnelRoundTrip bounds the round-trip time of a healthy tunnel in scenario.yaml.
	maxTunnelRoundTrip = 300 * time.Millisecond
	// minOutageDelay is the step in the round-trip time from which the gap in arrivals is a failure (P5).
	minOutageDelay = 1100 * time.Millisecond
)

// network answers what the links delivered during one period. Fault commands take time, so each
// answer is either certain or possible, and a check uses the one that cannot accuse a gateway falsely.
type network struct {
	*record
	period interval
	faults []*fault // that may have been in effect
}

func (r *record) getNetwork(period interval) network {
	return network{record: r, faults: r.Faults}.narrowPeriod(period)
}

// narrowPeriod is a faster getNetwork for a part of n.period.
func (n network) narrowPeriod(period interval) network {
	narrowed := network{record: n.record, period: period}
	for _, f := range n.faults {
		if f.Inject.Start <= period.End && period.Start <= f.getLatestEnd() {
			narrowed.faults = append(narrowed.faults, f)
		}
	}
	return narrowed
}

func (f *fault) getLatestEnd() time.Duration {
	if f.Action == actionRebind {
		return f.Inject.End + rebindAllowance
	}
	return f.Heal.End + timingTolerance
}

// isCertainThroughout reports whether f was in effect for the whole period.
func (n network) isCertainThroughout(f *fault) bool {
	if !(interval{f.Inject.End, f.Heal.Start}).contains(n.period) {
		return false
	}
	if f.FlapDown == 0 {
		return true
	}
	offset := (n.period.Start - f.Inject.End).Truncate(f.FlapDown + f.FlapUp)
	down := interval{f.Inject.End + offset + timingTolerance, f.Inject.Start + offset + f.FlapDown}
	return down.contains(n.period) && !overlapsAny(n.HostStalls, down)
}

// mayBeActive reports whether the period may overlap the first activeLength of an activation of f.
func (n network) mayBeActive(f *fault, activeLength time.Duration) bool {
	var offset time.Duration
	if f.FlapDown > 0 {
		offset = (min(n.period.End, f.Heal.End) - f.Inject.Start).Truncate(f.FlapDown + f.FlapUp)
		activeLength = min(activeLength, f.FlapDown)
	}
	return n.period.Start <= f.Inject.End+offset+activeLength+timingTolerance
}

// countCrossings returns how often a round trip over p meets f. A process fault of p's source does not count.
func (r *record) countCrossings(f *fault, p path) (count int) {
	for _, t := range p.listTunnels() {
		if r.isAffected(f, t[0], t[1]) && f.Target != targetSites {
			count++
		}
		if r.isAffected(f, t[1], t[0]) {
			count++
		}
	}
	if f.Direction == "" {
		return 2 * count
	}
	return count
}

// isAffected reports whether f applies to the near end of the tunnel between near and far.
func (r *record) isAffected(f *fault, near, far endpoint) bool {
	nearRegion, farRegion, carrier := r.Sites[near.Site].Region, r.Sites[far.Site].Region, r.getUplink(near).Carrier
	switch f.Target {
	case targetTrunk:
		return nearRegion == f.Regions[0] && carrier == f.Carrier && (farRegion != nearRegion || r.getUplink(far).Carrier != carrier)
	case targetCore:
		return f.Regions == [2]string{nearRegion, farRegion}
	case targetSide:
		return f.Sites[near.Site] && !f.Sites[far.Site]
	}
	return f.Sites[near.Site] && (f.Carrier == "" || f.Carrier == carrier)
}

// isDead reports whether p certainly completed no round trip that began in the period.
func (n network) isDead(p path) bool {
	return slices.ContainsFunc(n.faults, func(f *fault) bool {
		if !n.isCertainThroughout(f) {
			return false
		}
		count := n.countCrossings(f, p)
		return count > 0 && (f.Action != actionDegrade || time.Duration(count)*f.Delay > n.period.length())
	})
}

// isCutOff reports whether destination was certainly stopped, or on the other side of a partition, for the whole period.
func (n network) isCutOff(source, destination int) bool {
	return slices.ContainsFunc(n.faults, func(f *fault) bool {
		isMember := f.Sites[int32(destination)]
		return (f.Target == targetSites && isMember || f.Target == targetSide && isMember != f.Sites[int32(source)]) && n.isCertainThroughout(f)
	})
}

// isSilent is isDead without the paths that are only slow: their delayed packets have begun to arrive.
func (n network) isSilent(p path) bool {
	n.faults = slices.DeleteFunc(slices.Clone(n.faults), func(f *fault) bool {
		count := n.countCrossings(f, p)
		if f.Direction == "" {
			count /= 2 // The first late packets echo probes from before the fault, so one direction suffices.
		}
		return f.Action == actionDegrade && f.Inject.Start+time.Duration(count)*f.Delay < n.period.End
	})
	return n.isDead(p)
}

// exceedsLatency reports whether one fault certainly added more than limit to every round trip over p.
func (n network) exceedsLatency(p path, limit time.Duration) bool {
	return slices.ContainsFunc(n.faults, func(f *fault) bool {
		return f.Delay > 0 && n.isCertainThroughout(f) && time.Duration(n.countCrossings(f, p))*f.Delay > limit
	})
}

// getWorstQuality returns the lowest round-trip delivery and the highest round-trip time that p may have had.
// A reordered packet counts as lost, because it may be held for longer than any timeout.
func (n network) getWorstQuality(p path) (delivery float64, roundTrip time.Duration) {
	delivery = 1
	for _, t := range p.listTunnels() {
		roundTrip += maxTunnelRoundTrip
		if !n.isRunning(t[1].Site) {
			delivery = 0
		}
	}
	for _, f := range n.faults {
		if f.Target == targetSites || !n.mayBeActive(f, f.getLatestEnd()) {
			continue
		}
		count := n.countCrossings(f, p)
		for range count {
			delivery *= 1 - float64(f.LossPercent+f.ReorderPercent)/100
		}
		step := time.Duration(count) * (f.Delay + 4*f.Jitter)
		roundTrip += step
		// The load of a congested link is unknown, so it may drop any share of the packets.
		if count > 0 && (f.Action != actionDegrade || f.CapacityKbit > 0) || step >= minOutageDelay && n.mayBeActive(f, step) {
			delivery = 0
		}
	}
	return delivery, roundTrip
}

// mayBeFailed reports whether p may have failed in P5's sense in the period: it delivered
// under half of its round trips, or none could have completed for minOutageDelay.
func (n network) mayBeFailed(p path) bool {
	delivery, roundTrip := n.filterFaults(func(f *fault) bool {
		return f.Heal.End-f.Inject.Start >= minOutageDelay && (f.FlapDown == 0 || f.FlapDown >= minOutageDelay)
	}).getWorstQuality(p)
	if delivery >= minWorkingDelivery && roundTrip >= minOutageDelay {
		// After an outage, a slow path stays silent for another round trip. So it does for an owner that has restarted.
		earlier := n.getNetwork(interval{n.period.Start - roundTrip, n.period.End})
		if n.getNetwork(lookBack(n.period.End, max(roundTrip, n.period.length()))).mayHaveGrownUnseen(p) {
			return true
		}
		delivery, _ = earlier.filterFaults(func(*fault) bool { return false }).getWorstQuality(p)
	}
	return delivery < minWorkingDelivery
}

// mayHaveGrownUnseen reports whether the owner of p, a slow path, restarted in the period, or resumed from a pause in which p gained delay.
func (n network) mayHaveGrownUnseen(p path) bool {
	return slices.ContainsFunc(n.faults, func(stop *fault) bool {
		isNewDelay := func(f *fault) bool {
			return f.Delay > 0 && f.Inject.End >= stop.Inject.Start && n.countCrossings(f, p) > 0
		}
		return stop.Target == targetSites && stop.Sites[p.Local.Site] && (stop.Action == actionKill || slices.ContainsFunc(n.faults, isNewDelay))
	})
}

// filterFaults returns n without reordering, whose packets are late but not lost, and with only the delays that keepsDelay selects.
func (n network) filterFaults(keepsDelay func(*fault) bool) network {
	filtered := network{record: n.record, period: n.period}
	for _, f := range n.faults {
		copied := *f
		copied.ReorderPercent = 0
		if !keepsDelay(f) {
			copied.Delay, copied.Jitter = 0, 0
		}
		filtered.faults = append(filtered.faults, &copied)
	}
	return filtered
}

// getLatestArrival returns until when faults may hold a packet that was sent before sendTime.
func (r *record) getLatestArrival(sendTime time.Duration) (arrivalTime time.Duration) {
	for _, f := range r.Faults {
		t := min(f.Heal.End, sendTime)
		arrivalTime = max(arrivalTime, t+r.getNetwork(interval{t, t}).getMaxAddedDelay())
	}
	return arrivalTime
}

// getMaxAddedDelay bounds the one-way delay that faults add to any tunnel.
func (n network) getMaxAddedDelay() (delay time.Duration) {
	for _, f := range n.faults {
		delay += f.Delay + f.ReorderDelay
		if f.Target == targetUplinks { // It may apply at both ends.
			delay += f.Delay + f.ReorderDelay
		}
	}
	return delay
}

// isRunning reports whether a gateway certainly ran for the whole period.
func (n network) isRunning(siteIndex int32) bool {
	s := n.Sites[siteIndex]
	isConnected := slices.ContainsFunc(s.Sessions, func(session interval) bool {
		return interval{session.Start + reconnectAllowance, session.End}.contains(n.period)
	})
	return isConnected && !overlapsAny(s.Stalls, n.period) && !overlapsAny(n.HostStalls, n.period) &&
		!slices.ContainsFunc(n.faults, func(f *fault) bool { return f.Action == actionPause && f.Sites[siteIndex] })
}

// isHealthy reports whether all gateways on p certainly ran, and no fault dropped or delayed its packets.
func (n network) isHealthy(p path) bool {
	delivery, roundTrip := n.getWorstQuality(p)
	return delivery == 1 && roundTrip == time.Duration(len(p.listTunnels()))*maxTunnelRoundTrip && n.isRunning(p.Local.Site)
}

// isPublic reports whether e is certainly not behind NAT.
func (r *record) isPublic(e endpoint) bool {
	return r.Sites[e.Site].IsRelay || r.getUplink(e).Transport == "private"
}

// hasHealthyTunnel considers only tunnels that need no hole punching.
func (n network) hasHealthyTunnel(source, destination int) bool {
	return slices.ContainsFunc(n.listDirectPaths(source, destination), func(p path) bool {
		return n.isPublic(p.Remote) && n.isHealthy(p)
	})
}

// reachesSite reports whether a site's links certainly connected it to a running destination, even if its own gateway was stopped.
func (n network) reachesSite(source, destination int) bool {
	return slices.ContainsFunc(n.listDirectPaths(source, destination), func(p path) bool {
		delivery, roundTrip := n.getWorstQuality(p)
		return n.isPublic(p.Remote) && delivery >= minUsableDelivery && roundTrip < minOutageDelay
	})
}

func (n network) reachesRelay(source int) bool {
	for index, s := range n.Sites {
		if s.IsRelay && n.reachesSite(source, index) {
			return true
		}
	}
	return false
}
