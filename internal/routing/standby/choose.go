package standby

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// maxWaitDuration is how long flows wait for a standby before they ask for the grant of a move instead.
	maxWaitDuration = 1200 * time.Millisecond
	// maxUngrantedRate bounds the copies of one path that no hub admits, apart from those of critical and interactive flows.
	// A thousand such paths then add less than a small trunk carries.
	maxUngrantedRate = 600 * units.Kbit
	// maxSharedResendRate is the rate of one priority on one path up to which a resend is too small to matter, even if all sites send one.
	maxSharedResendRate = 100 * units.Kbit
	// maxRoundTripAge leaves time for the next review to withhold a standby before its measurement expires.
	maxRoundTripAge = mesh.MaxMeasurementAge - time.Second
	// lossyPercent is the loss from which a tunnel is the standby only if no other can be.
	lossyPercent = 2
)

// candidate is a path that may be a standby now.
type candidate struct {
	*probe.Monitor
	isLossy   bool
	latencyMs float64
}

// compareClass orders candidates by what matters more than the room of their uplinks.
func (c candidate) compareClass(other candidate) int {
	if isRelayed := c.Path.IsRelayed(); isRelayed != other.Path.IsRelayed() {
		if isRelayed {
			return 1
		}
		return -1
	}
	if c.MeteredCount == other.MeteredCount && c.isLossy != other.isLossy {
		if c.isLossy {
			return 1
		}
		return -1
	}
	return cmp.Compare(c.MeteredCount, other.MeteredCount)
}

// use records the standby of one priority on one path.
type use struct {
	tunnel mesh.Path
	time   mesh.Time // when it last carried copies
	// replacementTime is when tunnel followed another that had carried copies, however long ago, or 0.
	replacementTime mesh.Time
}

// isBinding reports whether the tunnel may be replaced only if it is down (P5).
func (u use) isBinding(now mesh.Time) bool {
	return u.tunnel.Site != 0 && now.Sub(u.time) <= mesh.MinDwellTime
}

func (u *use) recordCopies(now mesh.Time, tunnel mesh.Path) {
	if u.tunnel.Site != 0 && tunnel != u.tunnel {
		u.replacementTime = now
	}
	u.tunnel, u.time = tunnel, now
}

// mayReplace reports whether another tunnel may follow previous. An overloaded tunnel can go down although most of its
// round trips complete. So a second replacement within the dwell time also needs the tunnel to have lost its round trip for P3.
func (c *Controller) mayReplace(now mesh.Time, e *episode, previous use) bool {
	switch {
	case !previous.isBinding(now):
		return true
	case !c.isExcluded(e, previous.tunnel):
		return false
	case previous.replacementTime == 0 || now.Sub(previous.replacementTime) > mesh.MinDwellTime:
		return true
	}
	monitor := c.options.Probes.MonitorPath(previous.tunnel)
	return monitor == nil || now.Sub(monitor.LastRoundTripTime()) >= mesh.MaxRoundTripAge
}

// reviewCandidates lists the candidates of e, best first, and describes the tunnels for the next notice.
//
// A tunnel that shares no uplink with the suspect path needs only a round trip within the window (P4). One that shares
// an uplink may share the fault, and a metered or relayed one costs more, so those need a round trip during the silence.
func (c *Controller) reviewCandidates(now mesh.Time, e *episode) {
	probes, path := c.options.Probes, e.monitor.Path
	e.candidates, e.answered, e.down = e.candidates[:0], 0, 0
	if e.rates == (Rates{}) && e.hasExchanged() || e.isRefused {
		return
	}
	for _, monitor := range e.monitor.Peer.Monitors() {
		tunnel := monitor.Path
		if monitor == e.monitor {
			continue
		}
		isAlive := monitor.State() == probe.StateAlive && hasRecentRoundTrip(now, monitor)
		hasAnswered := isAlive && monitor.LastRoundTripTime() > e.SilenceTime
		switch {
		case tunnel.IsRelayed(): // The owner's failover tests it, so both ends see its round trips.
		case hasAnswered:
			e.answered = e.answered.With(tunnel)
		case monitor.State() >= probe.StateDown && !e.received.Answered.Contains(tunnel):
			e.down = e.down.With(tunnel)
		}
		isDisjoint := tunnel.Local != path.Local && tunnel.Remote != path.Remote
		isPresumedAlive := isDisjoint && !monitor.IsFallback() && isAlive && !monitor.IsOverdue(now) && !probes.CrossesSilentLink(now, monitor)
		isReportedAlive := e.received.Answered.Contains(tunnel) && now.Sub(monitor.LastArrivalTime()) < maxRoundTripAge
		// Each test of a very slow tunnel would replace it although it works (P5), and its copies would arrive seconds late.
		isUsable := !c.isExcluded(e, tunnel) && !probes.IsDrained(monitor) && !monitor.OutlastsTests()
		if (hasAnswered || isReportedAlive || isPresumedAlive) && isUsable {
			estimate := monitor.Estimate(now)
			e.candidates = append(e.candidates, candidate{monitor, estimate.Lower.LossPercent > lossyPercent, estimate.Mean.LatencyMs})
		}
	}
	slices.SortStableFunc(e.candidates, func(a, b candidate) int { return cmp.Or(a.compareClass(b), cmp.Compare(a.latencyMs, b.latencyMs)) })
}

// hasRecentRoundTrip reports whether the tunnel of monitor may be given to flows until the next review (P4).
// The other end's word does not suffice, because its notice may have been delayed by any time.
func hasRecentRoundTrip(now mesh.Time, monitor *probe.Monitor) bool {
	return monitor.LastRoundTripTime() != 0 && now.Sub(monitor.LastRoundTripTime()) < maxRoundTripAge
}

// isExcluded reports whether tunnel is down, is gone, or may carry no copies.
func (c *Controller) isExcluded(e *episode, tunnel mesh.Path) bool {
	monitor := c.options.Probes.MonitorPath(tunnel)
	if monitor != nil && tunnel.IsRelayed() && monitor.State() >= probe.StateDown {
		return true
	}
	return monitor == nil || (e.down | e.received.Down).Contains(tunnel) || c.options.Probes.GetCopyState(monitor) == mesh.CopiesRefused
}

// chooseStandby keeps, replaces or admits the standby of priority. It must follow the calls for the higher priorities.
func (c *Controller) chooseStandby(now mesh.Time, e *episode, priority int) {
	if priority == 0 {
		e.choice.Waiting = 0
	}
	standby := &e.choice.Standbys[priority]
	if standby.Site != 0 && (e.isRefused || c.isExcluded(e, *standby)) {
		*standby = mesh.Path{}
	}
	if e.rates[priority] == 0 {
		return
	}
	uses := c.uses[e.monitor.Path]
	if standby.Site == 0 {
		var previous use
		if uses != nil {
			previous = uses[priority]
		}
		*standby = c.admitStandby(now, e, priority, previous)
	}
	if standby.Site == 0 {
		return
	}
	if uses == nil {
		uses = new([mesh.PriorityCount]use)
		c.uses[e.monitor.Path] = uses
	}
	uses[priority].recordCopies(now, *standby)
	if !e.IsShared || priority <= policy.LowestInteractivePriority || e.rates[priority] <= maxSharedResendRate {
		e.choice.Resent = e.choice.Resent.With(priority)
	}
}

// admitStandby returns a tunnel that has room for the copies of priority, or the zero Path. previous is the last standby of those flows.
func (c *Controller) admitStandby(now mesh.Time, e *episode, priority int, previous use) mesh.Path {
	isBound := !c.mayReplace(now, e, previous)
	eligible := make([]candidate, 0, mesh.MaxUplinks*mesh.MaxUplinks)
	var uplinks mesh.UplinkSet
	for _, next := range e.candidates {
		if (len(eligible) == 0 || next.compareClass(eligible[0]) == 0) && (!isBound || next.Path == previous.tunnel) &&
			len(c.policies.list(c.options.Config, priority, next.Monitor)) > 0 {
			eligible, uplinks = append(eligible, next), uplinks.With(next.Path.Local, true)
		}
	}
	if len(eligible) == 0 {
		return mesh.Path{}
	}
	// No hub sees the trunks of a relay, so the other flows get one only for a light load that no other site adds too.
	if eligible[0].Path.IsRelayed() {
		if priority <= policy.LowestInteractivePriority || !e.IsShared && e.isRateLight(priority) {
			return eligible[0].Path
		}
		return mesh.Path{}
	}
	// As for moves, critical flows need no grant, nor does a tunnel that crosses no trunk. A hub does not see the bottleneck of a metered one.
	if index := slices.IndexFunc(eligible, func(next candidate) bool { return next.LocalTrunk == next.NextTrunk }); index >= 0 {
		return eligible[index].Path
	}
	hasRamp := c.options.IssuesGrants()
	if priority <= policy.LowestCriticalPriority || eligible[0].MeteredCount > 0 || !hasRamp && c.isLightLoad(now, e, priority) {
		return eligible[0].Path
	}
	if !hasRamp || now.Sub(e.startTime) >= maxWaitDuration && e.monitor.State() < probe.StateDown {
		return mesh.Path{}
	}
	// The other shards see a shared fault in the same tick, and their interactive flows come first.
	isEarly := e.IsShared && priority > policy.LowestInteractivePriority && now.Sub(e.startTime) < c.options.Probes.TickInterval()/2
	if e.choice.Waiting == 0 && !isEarly {
		if uplink, isAdmitted := c.options.Ramp.ReserveCopies(now, priority, uplinks, e.rates[priority]); isAdmitted {
			return eligible[slices.IndexFunc(eligible, func(next candidate) bool { return next.Path.Local == uplink })].Path
		}
	}
	e.choice.Waiting = e.choice.Waiting.With(priority)
	return mesh.Path{}
}

// isLightLoad reports whether the copies of priority can overload nothing that other sites need. If an
// uplink at either end is silent as a whole, no other site has the same reason to copy.
func (c *Controller) isLightLoad(now mesh.Time, e *episode, priority int) bool {
	return e.isRateLight(priority) || e.received.IsUplinkSilent || c.isUplinkSilent(now, e)
}

// isRateLight reports whether the flows that are neither critical nor interactive, down to priority, are within maxUngrantedRate.
func (e *episode) isRateLight(priority int) bool {
	var rate units.Rate
	for lower := policy.LowestInteractivePriority + 1; lower <= priority; lower++ {
		rate += e.rates[lower]
	}
	return rate <= maxUngrantedRate
}

// isUplinkSilent reports whether nothing has arrived on the local uplink of e in the second half of its silence.
func (c *Controller) isUplinkSilent(now mesh.Time, e *episode) bool {
	return c.options.Probes.GetUplinkArrivalTime(e.monitor.Path.Local) < now.Add(-now.Sub(e.SilenceTime)/2)
}

// testPaths starts the tests that end a wrong suspicion, that show a dead standby, and that make tunnels candidates.
func (c *Controller) testPaths(now mesh.Time, e *episode) {
	probes := c.options.Probes
	// A hub leaves the tests to its peers, unless one of their packets shows that the path may work.
	leavesTests := e.isChooser && c.options.Config.MayHaveManyPeers(c.options.Site)
	if !leavesTests || e.monitor.LastArrivalTime() > e.startTime {
		probes.Suspect(now, e.monitor, e.SilenceTime)
	}
	hasFreeCandidate := len(e.candidates) > 0 && !e.candidates[0].IsFallback()
	withholdsStandby := e.applied != e.choice.Standbys
	e.awaitsAnswer = (len(e.candidates) == 0 || withholdsStandby) && e.rates != Rates{} && !e.isRefused
	if e.rates == (Rates{}) || e.isRefused || leavesTests && hasFreeCandidate && !withholdsStandby {
		return
	}
	c.testRelayedStandbys(now, e)
	needsMetered := !hasFreeCandidate && slices.Max(e.rates[:policy.LowestInteractivePriority+1]) > 0
	for tunnel, attributes := range probes.Tunnels(e.monitor.Peer.Site) {
		isStandby := slices.Contains(e.choice.Standbys[:], tunnel)
		isNeeded := isStandby || !hasFreeCandidate && attributes.MeteredCount == 0 ||
			needsMetered && !e.monitor.Peer.Site.Uplinks[tunnel.Remote].Metered // Only its own site can open a metered uplink's NAT at once.
		isStale := isStandby && now.Sub(probes.MonitorPath(tunnel).LastRoundTripTime()) > time.Second // A metered one has no scheduled probes.
		if isStale || isNeeded && tunnel != e.monitor.Path && !(e.tested|e.answered).Contains(tunnel) {
			e.tested = e.tested.With(tunnel)
			probes.Test(now, probes.MonitorPath(tunnel))
		}
	}
}

// testRelayedStandbys keeps a round trip on the relayed paths that e uses or is bound to. They have no scheduled probes.
func (c *Controller) testRelayedStandbys(now mesh.Time, e *episode) {
	uses := c.uses[e.monitor.Path]
	for priority, path := range e.choice.Standbys {
		if path.Site == 0 && uses != nil && uses[priority].isBinding(now) && e.rates[priority] > 0 {
			path = uses[priority].tunnel
		}
		if !path.IsRelayed() {
			continue
		}
		if monitor := c.options.Probes.MonitorPath(path); monitor != nil && monitor.LastRoundTripTime() < max(e.SilenceTime, now.Add(-time.Second)) {
			c.options.Probes.Test(now, monitor)
		}
	}
}
