package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// verdictPeerCount peers must be overdue for a verdict on an uplink, or all if it has fewer, but never one alone.
	verdictPeerCount = 3
	// uplinkSpikeTolerance is spikeTolerance with less margin, because any of an uplink's many packets ends its silence.
	uplinkSpikeTolerance = 104 * time.Millisecond
	// uplinkTestLead is how long before the earliest verdict the paths are tested. Until then routine probes can end the check.
	uplinkTestLead = 90 * time.Millisecond
)

// uplinkState pools the liveness evidence of all paths on one local uplink.
type uplinkState struct {
	lastArrivalTime mesh.Time
	lastProofTime   mesh.Time
	downTime        mesh.Time // of the latest verdict
	check           uplinkCheck
}

// uplinkCheck tests whether the miss on one path has its cause in the local uplink. The zero value is inactive.
type uplinkCheck struct {
	evidenceTime mesh.Time // a round trip that begins after it, on any path, ends the check
	verdictTime  mesh.Time // the earliest
	isSilent     bool      // the evidence is a missed arrival, so any arrival ends the check
	isWide       bool      // see wideTestCount
	tested       []*Monitor
	disjointTime mesh.Time // when the requests of testDisjointPaths time out

	// The probe that started the check may have been lost at random. By corroborationTime,
	// a packet of another peer or the answer to a test has been missing for corroborationTolerance.
	firstPeer         *Peer
	firstMissTime     mesh.Time
	corroborationTime mesh.Time
}

// recordMiss notes that a packet of peer has been missing since missTime.
func (c *uplinkCheck) recordMiss(peer *Peer, missTime mesh.Time) {
	switch {
	case c.firstPeer == nil:
		c.firstPeer, c.firstMissTime, c.corroborationTime = peer, missTime, mesh.Never
	case peer != c.firstPeer:
		c.corroborationTime = min(c.corroborationTime, max(missTime, c.firstMissTime).Add(corroborationTolerance))
	}
}

// UplinkStatus returns the local uplinks that are down or drained.
func (p *Prober) UplinkStatus() wire.UplinkStatus { return p.status }

// IsUplinkSuspect reports whether a check is testing the paths of uplink.
func (p *Prober) IsUplinkSuspect(uplink mesh.UplinkIndex) bool {
	return len(p.uplinks[uplink].check.tested) > 0
}

// SetUplinkDrained announces to all peers whether uplink is being drained.
func (p *Prober) SetUplinkDrained(uplink mesh.UplinkIndex, isDrained bool) {
	p.status.Drained = p.status.Drained.With(uplink, isDrained)
}

// SetUplinkPresent applies the kernel's link state of uplink.
func (p *Prober) SetUplinkPresent(now mesh.Time, uplink mesh.UplinkIndex, isPresent bool) {
	if !isPresent {
		p.setUplinkDown(now, uplink)
	}
	for _, monitor := range p.monitors {
		switch {
		case monitor.Path.Local != uplink:
		case !isPresent:
			p.setState(now, monitor, StateFailed)
		case monitor.rate(now) != RateNone:
			p.sendRequest(now, monitor)
		}
	}
}

// FindUplinkStatus returns whether any uplink on the path of monitor is down, and whether any is drained.
func (p *Prober) FindUplinkStatus(monitor *Monitor) (isDown, isDrained bool) {
	path := monitor.Path
	addUplink := func(status wire.UplinkStatus, uplink mesh.UplinkIndex) {
		isDown, isDrained = isDown || status.Down.Contains(uplink), isDrained || status.Drained.Contains(uplink)
	}
	addUplink(p.status, path.Local)
	addUplink(monitor.Peer.getUplinkStatus(p.tickTime), path.Remote)
	if path.IsRelayed() {
		if relay := p.peersByID.Get(path.Relay); relay != nil {
			addUplink(relay.getUplinkStatus(p.tickTime), path.RelayIn)
			addUplink(relay.getUplinkStatus(p.tickTime), path.RelayOut)
		}
	}
	return isDown, isDrained
}

func (p *Prober) recordUplinkArrival(index mesh.UplinkIndex, arrivalTime mesh.Time) {
	uplink := &p.uplinks[index]
	uplink.lastArrivalTime = max(uplink.lastArrivalTime, arrivalTime)
	if uplink.check.isSilent {
		uplink.check = uplinkCheck{}
	}
}

func (p *Prober) recordUplinkProof(now mesh.Time, index mesh.UplinkIndex, proofTime mesh.Time) {
	uplink := &p.uplinks[index]
	uplink.lastProofTime = max(uplink.lastProofTime, proofTime)
	if uplink.check.verdictTime != 0 && proofTime > uplink.check.evidenceTime {
		uplink.check = uplinkCheck{}
	}
	if p.status.Down.Contains(index) && proofTime > uplink.downTime {
		p.status.Down = p.status.Down.With(index, false)
		p.options.OnUplinkChange(now, index, true)
	}
}

// suspectUplink starts an uplink check if nothing on the uplink contradicts the evidence of monitor's check.
func (p *Prober) suspectUplink(now mesh.Time, monitor *Monitor) {
	uplink, c := &p.uplinks[monitor.Path.Local], &monitor.check
	isSilent := c.silenceTime != 0
	isContradicted := uplink.lastProofTime > c.evidenceTime || isSilent && uplink.lastArrivalTime > c.silenceTime
	if p.options.Conventional || isContradicted || p.status.Down.Contains(monitor.Path.Local) {
		return
	}
	tolerance := uplinkSpikeTolerance + monitor.delayMargin(now) - schedulingMargin
	verdictTime := c.computeDownTime(monitor.roundTrip, tolerance)
	if uplink.check.verdictTime == 0 || !uplink.check.isWide && verdictTime < uplink.check.verdictTime {
		uplink.check.evidenceTime, uplink.check.verdictTime, uplink.check.isSilent = c.evidenceTime, verdictTime, isSilent
	}
	uplink.check.recordMiss(monitor.Peer, c.computeDownTime(monitor.roundTrip, 0))
	p.checkDeadline = now
}

// advanceUplinkCheck tests paths or gives the verdict when it is due, and returns the check's next deadline.
func (p *Prober) advanceUplinkCheck(now mesh.Time, index mesh.UplinkIndex) mesh.Time {
	c := &p.uplinks[index].check
	if c.verdictTime == 0 {
		return mesh.Never
	}
	if len(c.tested) == 0 {
		if testTime := c.verdictTime.Add(-uplinkTestLead); now < testTime {
			return testTime
		}
		if c.tested = p.testPaths(now, index, randomTestCount); len(c.tested) < 2 {
			*c = uplinkCheck{}
			return mesh.Never
		}
		c.disjointTime = now.Add(p.testDisjointPaths(now, c.tested[0]))
		c.corroborationTime = min(c.corroborationTime, now.Add(c.tested[0].roundTrip+corroborationTolerance))
	}
	overdueTimes := make([]mesh.Time, 0, nearestTestCount+randomTestCount)
	for _, monitor := range c.tested {
		sendTime := monitor.lastCheckTime
		if monitor.IsChecking() {
			if sendTime = monitor.check.startTime; monitor.check.probeCount == 0 {
				sendTime = now
			}
		}
		overdueTimes = append(overdueTimes, sendTime.Add(monitor.Timeout(now)))
	}
	// The nearest peers are the most likely to be on the same side of a partition, so all of them must be overdue.
	c.verdictTime = max(c.verdictTime, c.disjointTime, slices.Max(overdueTimes[:min(nearestTestCount, len(overdueTimes))]))
	slices.Sort(overdueTimes)
	if verdictTime := max(c.verdictTime, c.corroborationTime, overdueTimes[min(verdictPeerCount, len(overdueTimes))-1]); now < verdictTime {
		return verdictTime
	}
	// A partition can hide all tested peers, and leaves few packets to outlast a spike in the delay of the others.
	if !c.isWide && p.hasMissesOnOtherUplinks(now, index) {
		c.isWide, c.verdictTime = true, now.Add(2*uplinkSpikeTolerance)
		for _, monitor := range p.testPaths(now, index, wideTestCount) {
			c.verdictTime = max(c.verdictTime, now.Add(monitor.Timeout(now)))
		}
		return c.verdictTime
	}
	p.setUplinkDown(now, index)
	return mesh.Never
}

// hasMissesOnOtherUplinks reports whether a remote fault may explain the misses on the uplink at index: the other
// uplinks have at least half as many paths with a miss, or several of their scheduled tunnels are down.
func (p *Prober) hasMissesOnOtherUplinks(now mesh.Time, index mesh.UplinkIndex) bool {
	var ownCount, otherCount, downCount int
	for _, monitor := range p.monitors {
		switch isOwn, hasMiss := monitor.Path.Local == index, monitor.IsOverdue(now) || monitor.IsSuspect(); {
		case p.status.Down.Contains(monitor.Path.Local):
		case hasMiss && isOwn:
			ownCount++
		case hasMiss:
			otherCount++
		case monitor.state >= StateDown && monitor.outbound.rate != RateNone && !isOwn:
			downCount++
		}
	}
	return otherCount > 0 && 2*otherCount >= ownCount || downCount > 1
}

// setUplinkDown gives the verdict on a local uplink and tells the peers over the surviving paths.
func (p *Prober) setUplinkDown(now mesh.Time, index mesh.UplinkIndex) {
	p.uplinks[index].check, p.uplinks[index].downTime = uplinkCheck{}, now
	if p.status.Down.Contains(index) {
		return
	}
	p.status.Down = p.status.Down.With(index, true)
	p.options.OnUplinkChange(now, index, false)
	for _, peer := range p.peers {
		urgency, isAffected := mesh.Routine, false
		for _, monitor := range peer.monitors {
			if monitor.Path.Local == index {
				isAffected = true
				if monitor.demand.isInUseByPeer || peer.IsRelay {
					urgency = mesh.Urgent
				}
				p.applyUplinkVerdict(now, monitor)
			}
		}
		if isAffected {
			p.notifyPeer(now, peer, urgency)
		}
	}
}

// notifyPeer sends the uplink status on every live path to peer. If there is none, and the peer is
// a relay or has critical flows that depend on the notice, it tries the tunnels that are not normally probed.
func (p *Prober) notifyPeer(now mesh.Time, peer *Peer, urgency mesh.Urgency) {
	isNoticeNeeded := peer.IsRelay
	for _, monitor := range peer.monitors {
		if monitor.state == StateAlive {
			p.sendProbe(now, monitor, urgency, false)
		}
		isNoticeNeeded = isNoticeNeeded || monitor.demand.isInUseByPeer && monitor.demand.peerRate >= RateFast
	}
	if peer.IsReachable() || !isNoticeNeeded {
		return
	}
	for path := range p.Tunnels(peer.Site) {
		if !p.status.Down.Contains(path.Local) {
			p.Check(now, p.MonitorPath(path))
		}
	}
}

// applyUplinkVerdict marks a path over a dead uplink as down, and starts the train that its flows need for StateFailed.
func (p *Prober) applyUplinkVerdict(now mesh.Time, monitor *Monitor) {
	p.markDown(now, monitor, now)
	if monitor.CarriesFlows() && monitor.state == StateDown {
		// Each end that knows of the flows sends requests from now on, so after a step in delay the silence ends within that step.
		p.startCheck(now, monitor, check{evidenceTime: now, silenceTime: now})
	}
}

// recordPeerStatus applies what probe says about the peer's own uplinks. It affects only paths that end at the peer or cross it.
func (p *Prober) recordPeerStatus(now, arrivalTime mesh.Time, source *Monitor, probe *wire.Probe) {
	peer := source.Peer
	if peer.statusTime != 0 && arrivalTime.Sub(peer.statusTime) < WindowDuration && probe.SendTime.Sub(peer.statusTimestamp) < 0 {
		return // a faster path has delivered a newer status
	}
	status := probe.Uplinks
	if source.unacknowledgedTime == 0 {
		status.Down = status.Down.With(source.Path.Remote, false) // this round trip refutes it
	}
	// Each verdict is applied once. The peer repeats it until it has a proof, which can be later than this end.
	newlyDown := status.Down &^ peer.appliedVerdicts
	peer.appliedVerdicts = peer.appliedVerdicts&probe.Uplinks.Down | newlyDown
	// A verdict from a time without contact rests on no path to this site, so those paths get their own.
	hadContact := peer.statusTime != 0 && arrivalTime.Sub(peer.statusTime) < mesh.MaxProofAge && peer.statusTime >= p.resumeTime
	peer.Uplinks, peer.statusTime, peer.statusTimestamp = status, arrivalTime, probe.SendTime
	if !slices.Equal(peer.withdrawals, probe.Withdrawals) {
		peer.withdrawals, peer.withdrawalTime = probe.Withdrawals, now
	}
	if newlyDown == 0 || !hadContact {
		return
	}
	for _, monitor := range peer.monitors {
		if newlyDown.Contains(monitor.Path.Remote) {
			p.applyUplinkVerdict(now, monitor)
		}
	}
	if !peer.IsRelay {
		return
	}
	for _, monitor := range p.monitors {
		if path := monitor.Path; path.Relay == peer.Site.ID && (newlyDown.Contains(path.RelayIn) || newlyDown.Contains(path.RelayOut)) {
			p.applyUplinkVerdict(now, monitor)
		}
	}
}
