package probe

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxUplinkSampleCount bounds the paths that the last round of an uplink's test covers. It exceeds those of a branch's uplink.
const maxUplinkSampleCount = 128

// peersPerMiss peers call for one more miss before a test of the uplink, because that test contacts all of them.
const peersPerMiss = 100

// uplinkState is the risk group of all paths on one local uplink. Its detector has the events of all of them, so it suspects a
// failure after the first miss on any, and a request is a round of tests: first of the paths with flows, and then of the others.
//
// It moves no flow. Each path with flows needs its own test to time out, so a wrong guess about the cause costs only packets.
type uplinkState struct {
	detector
	lastArrivalTime mesh.Time
	missCount       int           // since the latest round trip completed
	timeout         time.Duration // the longest of the paths in the current test
	reportTime      mesh.Time     // until when StateDown awaits the answers of testOtherSites, or 0
}

// isReportedDown reports whether the uplink is down, and not only all the paths that were probed on it.
func (u *uplinkState) isReportedDown() bool { return u.state >= StateDown && u.reportTime == 0 }

// SetUplinkDrained announces to all peers whether uplink is being drained.
func (p *Shard) SetUplinkDrained(uplink mesh.UplinkIndex, isDrained bool) {
	p.announcedStatus.Drained = p.announcedStatus.Drained.With(uplink, isDrained)
}

// SetUplinkPresent applies the kernel's link state of uplink.
func (p *Shard) SetUplinkPresent(now mesh.Time, index mesh.UplinkIndex, isPresent bool) {
	if uplink := &p.uplinks[index]; !isPresent && uplink.state < StateDown {
		uplink.detector = detector{state: StateDown, suspicionTime: now, lastRoundTripTime: now}
		p.handleUplinkDown(now, index)
	}
	if !isPresent {
		p.reportUplinkDown(now, index)
	}
	for _, monitor := range p.monitors {
		if monitor.Path.Local != index {
			continue
		}
		if previous := monitor.state; !isPresent {
			monitor.suspicionTime, monitor.lastTestTime = now, now
			monitor.markFailed(now.Add(verdictLifetime))
			p.handleTransition(now, monitor, previous)
		} else if monitor.getRate(now) != RateNone {
			p.sendRequest(now, monitor)
		}
	}
}

// GroupStatus is the state of the uplinks on a path, at both ends and at its relay.
type GroupStatus struct {
	// IsSuspect is true if an uplink has been silent since before the path's last round trip began.
	IsSuspect bool
	// IsLocalSilent is true if that is the local uplink.
	IsLocalSilent bool
	IsDrained     bool
	// SilenceTime is since when IsSuspect has been true, or mesh.Never.
	SilenceTime mesh.Time
}

// getGroupStatus returns the state of the uplinks on the path of monitor. relay is nil if the path has none, or it is not probed.
func (p *Shard) getGroupStatus(monitor *Monitor, relay *Peer) GroupStatus {
	path, local := monitor.Path, &p.uplinks[monitor.Path.Local]
	status := GroupStatus{
		IsLocalSilent: local.isTesting() || local.state >= StateDown, IsDrained: p.isDrained(path, monitor.Peer, relay),
	}
	status.IsSuspect, status.SilenceTime = status.IsLocalSilent, mesh.Never
	if status.IsLocalSilent {
		status.SilenceTime = local.suspicionTime
	}
	addUplink := func(peer *Peer, uplink mesh.UplinkIndex) {
		reported := peer.getUplinkStatus(p.tickTime)
		if reported.Down.Contains(uplink) && monitor.LastRoundTripTime() <= peer.downTimes[uplink] {
			status.IsSuspect, status.SilenceTime = true, min(status.SilenceTime, peer.downTimes[uplink])
			if peer.longDownUplinks.Contains(uplink) {
				status.SilenceTime = min(status.SilenceTime, peer.downTimes[uplink].Add(-mesh.MaxRoundTripAge))
			}
		}
	}
	addUplink(monitor.Peer, path.Remote)
	if relay != nil {
		addUplink(relay, path.RelayIn)
		addUplink(relay, path.RelayOut)
	}
	return status
}

// IsDrained reports whether an uplink at either end of the path of monitor is drained.
func (p *Shard) IsDrained(monitor *Monitor) bool { return p.isDrained(monitor.Path, monitor.Peer, nil) }

// isDrained reports whether an uplink on path is drained. remote and relay may be nil.
func (p *Shard) isDrained(path mesh.Path, remote, relay *Peer) bool {
	isDrainedAt := func(peer *Peer, uplink mesh.UplinkIndex) bool {
		return peer != nil && peer.getUplinkStatus(p.tickTime).Drained.Contains(uplink)
	}
	return p.announcedStatus.Drained.Contains(path.Local) || isDrainedAt(remote, path.Remote) ||
		isDrainedAt(relay, path.RelayIn) || isDrainedAt(relay, path.RelayOut)
}

func (p *Shard) recordUplinkArrival(index mesh.UplinkIndex, arrivalTime mesh.Time) {
	uplink := &p.uplinks[index]
	uplink.lastArrivalTime = max(uplink.lastArrivalTime, arrivalTime)
	if arrivalTime >= uplink.test.silenceTime {
		uplink.recordArrival()
	}
}

func (p *Shard) recordUplinkRoundTrip(now mesh.Time, index mesh.UplinkIndex, startTime, latestStartTime mesh.Time) {
	uplink := &p.uplinks[index]
	wasDown, wasTesting := uplink.isReportedDown(), uplink.isTesting() || uplink.reportTime != 0
	uplink.recordRoundTrip(startTime, latestStartTime)
	uplink.missCount = 0
	if uplink.state != StateAlive || uplink.isTesting() {
		return
	}
	p.announcedStatus.Down, uplink.reportTime = p.announcedStatus.Down.With(index, false), 0
	if wasDown {
		p.options.OnUplinkChange(now, index, true)
	} else if wasTesting {
		p.options.OnTestPassed()
	}
}

// isNoisy reports whether the uplink at index often loses single packets, so that one path's miss is likely to be chance.
func (p *Shard) isNoisy(index mesh.UplinkIndex) bool { return p.estimator.GetNoisePercent(index) > 0 }

// suspectUplink starts a test of the uplink at index, unless another of its paths contradicts the miss.
func (p *Shard) suspectUplink(now mesh.Time, index mesh.UplinkIndex, suspicionTime, silenceTime mesh.Time) {
	uplink := &p.uplinks[index]
	isContradicted := uplink.lastRoundTripTime >= suspicionTime || silenceTime != 0 && uplink.lastArrivalTime >= silenceTime
	if isContradicted {
		return
	}
	uplink.missCount++
	hasQuorum := uplink.missCount > len(p.peers)/peersPerMiss && (uplink.missCount > 1 || !p.isNoisy(index))
	hasBudget := p.budget.hasIdleTestTokens() && p.TimeoutMargin(now) <= 2*p.options.TickInterval
	if p.options.MissCount == 1 && hasQuorum && uplink.state == StateAlive && !uplink.isTesting() && hasBudget {
		uplink.timeout, p.testDeadline = 0, now
		uplink.startTest(now, suspicionTime, cause{isMiss: true, silenceTime: silenceTime})
	}
}

// advanceUplinkTest runs the round or makes the transition that is due, and returns the test's next deadline.
func (p *Shard) advanceUplinkTest(now mesh.Time, index mesh.UplinkIndex) mesh.Time {
	uplink := &p.uplinks[index]
	if uplink.reportTime != 0 && now >= uplink.reportTime {
		p.reportUplinkDown(now, index)
	}
	if !uplink.isTesting() {
		return cmp.Or(uplink.reportTime, mesh.Never)
	}
	getLimits := func() limits {
		return limits{timeout: uplink.timeout, spikeTolerance: 2 * spikeTolerance, downCount: 2}
	}
	for uplink.getRequestTime(getLimits()) <= now {
		if uplink.test.requestCount == 0 {
			p.testPathsWithFlows(now, index)
		} else if !p.testScheduledPaths(now, index) {
			uplink.test = test{}
			p.announcedStatus.Down = p.announcedStatus.Down.With(index, false)
			return mesh.Never
		}
		uplink.recordRequest(now, getLimits())
	}
	deadline := min(uplink.advance(now, getLimits()), uplink.getRequestTime(getLimits()))
	if uplink.state == StateDown {
		p.handleUplinkDown(now, index)
		if p.testOtherSites(now, index) {
			uplink.reportTime = now.Add(otherSiteTimeout)
			return uplink.reportTime
		}
		p.reportUplinkDown(now, index)
	}
	return deadline
}

func (p *Shard) reportUplinkDown(now mesh.Time, index mesh.UplinkIndex) {
	p.uplinks[index].reportTime = 0
	p.options.OnUplinkChange(now, index, false)
}

// testPathsWithFlows tests the paths with flows on a suspect uplink, and asks the peers that own some to do the same.
func (p *Shard) testPathsWithFlows(now mesh.Time, index mesh.UplinkIndex) {
	uplink := &p.uplinks[index]
	p.announcedStatus.Down = p.announcedStatus.Down.With(index, true)
	for _, peer := range p.peers {
		isAffected := false
		for _, monitor := range peer.monitors {
			if monitor.Path.Local == index && monitor.state == StateAlive && monitor.CarriesFlows() {
				isAffected = isAffected || monitor.demand.isInUseByPeer
				p.suspectPath(now, monitor, uplink.suspicionTime, uplink.test.silenceTime)
				uplink.timeout = min(cmp.Or(uplink.timeout, initialTimeout), monitor.Timeout(now))
			}
		}
		if isAffected {
			p.notifyPeer(now, peer, index, mesh.Urgent)
		}
	}
}

// testScheduledPaths tests the live paths on a suspect uplink, so that one that avoids a remote fault can answer.
// It reports whether they lead to more than one peer, without which the fault may as well be remote.
func (p *Shard) testScheduledPaths(now mesh.Time, index mesh.UplinkIndex) bool {
	uplink, testedCount, peerCount := &p.uplinks[index], 0, 0
	firstIndex := p.options.Random.IntN(max(len(p.peers), 1))
	for offset := 0; offset < len(p.peers) && testedCount < maxUplinkSampleCount; offset++ {
		previousCount := testedCount
		for _, monitor := range p.peers[(firstIndex+offset)%len(p.peers)].monitors {
			isLive := monitor.state == StateAlive || monitor.outageStartTime >= uplink.test.startTime
			if monitor.Path.Local == index && isLive && !monitor.Path.IsRelayed() && monitor.demand.announcedRate != RateNone {
				testedCount++
				p.Test(now, monitor)
				p.sendRequest(now, monitor) // so that one lost packet does not decide
				uplink.timeout = max(uplink.timeout, monitor.Timeout(now))
			}
		}
		peerCount += min(testedCount-previousCount, 1)
	}
	return peerCount > 1
}

// handleUplinkDown marks the paths of a local uplink as down, and tells every peer that has one.
func (p *Shard) handleUplinkDown(now mesh.Time, index mesh.UplinkIndex) {
	p.announcedStatus.Down = p.announcedStatus.Down.With(index, true)
	for _, peer := range p.peers {
		urgency, isAffected := mesh.Routine, false
		for _, monitor := range peer.monitors {
			if monitor.Path.Local != index {
				continue
			}
			isAffected = true
			if monitor.demand.isInUseByPeer {
				urgency = mesh.Urgent
			}
			previous := monitor.state
			monitor.markDown(now)
			p.handleTransition(now, monitor, previous)
		}
		if isAffected {
			p.notifyPeer(now, peer, index, urgency)
		}
	}
}

// notifyPeer sends the uplink status to peer on the live paths that avoid the uplink at index. If there is
// none, and the peer is a relay or has critical flows here, it tries the tunnels that are not normally probed.
func (p *Shard) notifyPeer(now mesh.Time, peer *Peer, index mesh.UplinkIndex, urgency mesh.Urgency) {
	isNoticeNeeded, isSent := peer.Site.Relay, false
	for _, monitor := range peer.monitors {
		if monitor.state == StateAlive && !p.announcedStatus.Down.Contains(monitor.Path.Local) {
			p.sendProbe(now, monitor, urgency, mesh.ClassTest, false)
			isSent = true
		}
		isNoticeNeeded = isNoticeNeeded || monitor.demand.isInUseByPeer && monitor.carriesCriticalFlows()
	}
	if isSent || !isNoticeNeeded {
		return
	}
	for path := range p.Tunnels(peer.Site) {
		if path.Local != index {
			p.Test(now, p.MonitorPath(path))
		}
	}
}

// buildUplinkStatus returns the status for a probe to peer. A report has no age, so the first
// reports to a peer omit an uplink that may only have become slow, and one that they list has long been down.
func (p *Shard) buildUplinkStatus(now mesh.Time, peer *Peer) wire.UplinkStatus {
	status := p.announcedStatus
	if status.Down != 0 && (peer.lastRoundTripTime == 0 || now.Sub(peer.lastRoundTripTime) >= estimator.WindowDuration) {
		for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
			if now.Sub(p.uplinks[index].suspicionTime) < mesh.MaxRoundTripAge {
				status.Down = status.Down.With(index, false)
			}
		}
	}
	return status
}

// suspectRemoteUplinks tests the paths in use over the uplinks of peer that it has newly reported. A report alone fails no path.
func (p *Shard) suspectRemoteUplinks(now mesh.Time, peer *Peer, uplinks mesh.UplinkSet) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if uplinks.Contains(index) {
			peer.downTimes[index] = now
		}
	}
	candidates := peer.monitors
	if peer.Site.Relay {
		candidates = p.monitors
	}
	for _, monitor := range candidates {
		path := monitor.Path
		isAffected := monitor.Peer == peer && uplinks.Contains(path.Remote) ||
			path.Relay == peer.Site.ID && (uplinks.Contains(path.RelayIn) || uplinks.Contains(path.RelayOut))
		if isAffected && monitor.isInUse() {
			p.suspectPath(now, monitor, now, now)
		}
	}
}
