package probe

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// A Suspicion is the earliest sign of a failure. It may be wrong, so it starts only what can be undone: copies on a standby.
// It comes from the data streams that share a link, from one very dense stream, or from a test whose first request is overdue.
// Ticks evaluate the streams, so there is no timer, and a path without data costs nothing.

const (
	// minSilence exceeds the scheduling latency of a forwarder.
	minSilence = 25 * time.Millisecond
	// A stream's evidence is the number of its packets that were due in a silence. Its flows may simply have ended, so it has at most
	// maxStreamEvidence. Chance gives independent streams suspectEvidence about once in e^12 = 160,000 ticks.
	maxStreamEvidence = 3
	suspectEvidence   = 12
	minStreamCount    = suspectEvidence / maxStreamEvidence
	// denseSilenceLimit is the silence limit of a stream of 200 packets a second. The end of such a stream is rare enough to suspect a failure.
	denseSilenceLimit = 10 * time.Millisecond
	// groupRefreshInterval is how long streamGroup.silenceLimit applies while the rates of the streams change.
	groupRefreshInterval = time.Second
)

// Suspicion describes why a path may have failed.
type Suspicion struct {
	// SilenceTime is when the path last seemed to deliver.
	SilenceTime mesh.Time
	// IsShared means that the streams of other sites stopped too, so that many gateways react at once.
	IsShared bool
}

// streamGroup is the data streams that arrive over one link: a local uplink, its trunk, or the route from one remote trunk.
type streamGroup struct {
	key         streamGroupKey
	arrivalTime mesh.Time // the latest of any stream
	// silenceLimit is a lower bound of the silence that has suspectEvidence, until refreshTime.
	silenceLimit time.Duration
	refreshTime  mesh.Time
	// silenceTime is arrivalTime as of the latest suspicion. The group is silent while the two are equal.
	silenceTime mesh.Time
	streams     []stream // may include some that have ended
}

type streamGroupKey struct {
	link     transitLink
	isUplink bool
}

// stream has ended once data is no longer that of monitor.
type stream struct {
	monitor *Monitor
	data    *dataState
}

func (s stream) hasEnded() bool { return s.monitor.data != s.data || s.monitor.isRemoved }

// SetSuspicionHandler makes the shard look for suspicions, and pass them to onSuspicion, which must not call the Shard.
// A path may have several in one outage. onSuspicion may be nil.
func (p *Shard) SetSuspicionHandler(onSuspicion func(now mesh.Time, monitor *Monitor, suspicion Suspicion)) {
	p.onSuspicion = onSuspicion
	for _, monitor := range p.monitors {
		if monitor.data != nil && monitor.data.groups[0] == nil {
			p.joinStreamGroups(monitor)
		}
	}
}

func listStreamGroupKeys(monitor *Monitor) [3]streamGroupKey {
	links := listTransitLinks(monitor.Path.Local, monitor.Topology)
	return [...]streamGroupKey{{link: transitLink{local: monitor.Path.Local}, isUplink: true}, {link: links[0]}, {link: links[1]}}
}

// joinStreamGroups adds the new stream of monitor to the groups of its links.
func (p *Shard) joinStreamGroups(monitor *Monitor) {
	if p.onSuspicion == nil {
		return
	}
	for index, key := range listStreamGroupKeys(monitor) {
		group := p.streamGroupsByKey[key]
		if group == nil {
			group = &streamGroup{key: key}
			p.streamGroupsByKey[key], p.streamGroups = group, append(p.streamGroups, group)
		}
		if !slices.Contains(monitor.data.groups[:index], group) {
			monitor.data.groups[index], group.streams = group, append(group.streams, stream{monitor, monitor.data})
		}
	}
}

// recordArrivalTime passes the latest arrival in current to the stream's groups. It must precede the update of d.previous.
func (d *dataState) recordArrivalTime(current *mesh.DataCounters) {
	if current.Received == d.previous.Received {
		return
	}
	d.lastArrivalTime = cmp.Or(current.ArrivalTime, current.ReadTime)
	for _, group := range d.groups {
		if group != nil {
			group.arrivalTime = max(group.arrivalTime, d.lastArrivalTime)
		}
	}
}

// isReadAlone reports whether too few streams share the uplink to show its failure together, so that this one must be read in every tick.
func (d *dataState) isReadAlone(now mesh.Time) bool {
	return d.groups[0] != nil && len(d.groups[0].streams) < minStreamCount && d.isStreaming(now)
}

// reviewStreamGroups raises the suspicions of the groups that have fallen silent.
func (p *Shard) reviewStreamGroups(now mesh.Time) {
	if p.onSuspicion == nil {
		return
	}
	p.streamGroups = slices.DeleteFunc(p.streamGroups, func(group *streamGroup) bool {
		if now >= group.refreshTime {
			group.streams = slices.DeleteFunc(group.streams, stream.hasEnded)
			group.silenceLimit, group.refreshTime = minSilence, now.Add(groupRefreshInterval)
		}
		if len(group.streams) >= minStreamCount && !group.isSilent() && now.Sub(group.arrivalTime) >= group.silenceLimit {
			p.reviewSilence(now, group)
		}
		if len(group.streams) == 0 {
			delete(p.streamGroupsByKey, group.key)
		}
		return len(group.streams) == 0
	})
}

// isSilent reports whether nothing has arrived since the group's latest suspicion. g may be nil.
func (g *streamGroup) isSilent() bool { return g != nil && g.silenceTime == g.arrivalTime }

// reviewSilence reads the streams of group, whose routine readings are too old to show that it delivers, until one does.
func (p *Shard) reviewSilence(now mesh.Time, group *streamGroup) {
	// A gateway that runs late may have left packets in its socket buffers.
	margin, readTime := p.TimeoutMargin(now), now
	if now.Sub(p.stallTime) < p.options.TickInterval || !group.isSuspect(now.Add(-margin)) {
		return
	}
	for index, member := range group.streams {
		if member.hasEnded() {
			continue
		}
		current := p.dataPlane.ReadCounters(member.monitor.Path)
		current.ReadTime = cmp.Or(current.ReadTime, now)
		member.data.recordArrivalTime(&current)
		if readTime = min(readTime, current.ReadTime); readTime.Sub(group.arrivalTime) < group.silenceLimit {
			group.streams[0], group.streams[index] = member, group.streams[0] // It is likely to be the densest.
			return
		}
	}
	if !group.isSuspect(readTime.Add(-margin)) {
		return
	}
	group.silenceTime = group.arrivalTime
	// The idle paths over the link are suspect too, or either end would start flows on them.
	for _, monitor := range p.monitors {
		if monitor.Path.Local != group.key.link.local || monitor.state != StateAlive || monitor.demand.announcedRate == RateNone {
			continue
		}
		if keys := listStreamGroupKeys(monitor); slices.Contains(keys[:], group.key) {
			p.raiseSuspicion(now, monitor, Suspicion{SilenceTime: group.arrivalTime, IsShared: true})
		}
	}
}

// isSuspect reports whether a silence until endTime has suspectEvidence. If not, it raises silenceLimit.
func (g *streamGroup) isSuspect(endTime mesh.Time) bool {
	silence, evidence := endTime.Sub(g.arrivalTime), 0.0
	if silence < minSilence {
		return false
	}
	for _, member := range g.streams {
		if data := member.data; !member.hasEnded() && data.isActive(g.arrivalTime) && (!data.isMissed || data.missTime > g.arrivalTime) {
			evidence += min(streamingPacketCount*float64(silence)/float64(max(data.getSilenceLimit(), 1)), maxStreamEvidence)
		}
		if evidence >= suspectEvidence {
			return true
		}
	}
	// The evidence grows at most in proportion to the silence.
	g.silenceLimit = time.Duration(float64(min(silence, groupRefreshInterval)) * suspectEvidence / max(evidence, 1))
	return false
}

// suspectDenseStream follows a miss of the data of monitor.
func (p *Shard) suspectDenseStream(now mesh.Time, monitor *Monitor) {
	if data := monitor.data; data.getSilenceLimit() <= denseSilenceLimit && monitor.getLatenessMargin(now) == 0 {
		p.raiseSuspicion(now, monitor, Suspicion{SilenceTime: data.lastArrivalTime})
	}
}

// reviewOverdueTest raises a suspicion once the first request after a miss is overdue, and returns when that will be, or mesh.Never.
// On a lossy path chance explains that, and on a full one the queue.
func (p *Shard) reviewOverdueTest(now mesh.Time, monitor *Monitor) mesh.Time {
	t := &monitor.test
	if p.onSuspicion == nil || !t.isMiss || t.requestCount == 0 || t.isReported ||
		monitor.isLossy || !monitor.CarriesFlows() || monitor.IsQueueing(now) {
		return mesh.Never
	}
	if !monitor.IsOverdue(now) {
		return t.startTime.Add(min(monitor.Timeout(now), maxDownTimeout))
	}
	t.isReported = true
	p.raiseSuspicion(now, monitor, Suspicion{SilenceTime: monitor.getSilenceTime()})
	return mesh.Never
}

// suspectDownPath follows a transition to StateDown or StateFailed.
func (p *Shard) suspectDownPath(now mesh.Time, monitor *Monitor) {
	if monitor.CarriesFlows() && (monitor.state == StateFailed || !monitor.IsQueueing(now)) {
		p.raiseSuspicion(now, monitor, Suspicion{SilenceTime: monitor.getSilenceTime()})
	}
}

// getSilenceTime returns when the path last delivered in the direction that its test suspects.
func (m *Monitor) getSilenceTime() mesh.Time {
	silenceTime := m.inbound.arrivalTime
	if m.data != nil {
		silenceTime = max(silenceTime, m.data.lastArrivalTime)
	}
	return min(silenceTime, m.suspicionTime)
}

func (p *Shard) raiseSuspicion(now mesh.Time, monitor *Monitor, suspicion Suspicion) {
	if p.onSuspicion != nil && !monitor.isRemoved {
		monitor.alarmTime = now
		p.onSuspicion(now, monitor, suspicion)
	}
}

// Suspect tests a live path that has been silent since silenceTime, by the word of its remote site or of other streams.
func (p *Shard) Suspect(now mesh.Time, monitor *Monitor, silenceTime mesh.Time) {
	monitor.alarmTime = now
	p.suspectPath(now, monitor, now, silenceTime)
}

// HasSuspicion reports whether either end has had a Suspicion of the path since its last round trip began.
func (m *Monitor) HasSuspicion() bool { return m.alarmTime > m.LastRoundTripTime() }

// CrossesSilentLink reports whether the streams on a link of the path have stopped, and the path has delivered nothing since.
func (p *Shard) CrossesSilentLink(now mesh.Time, monitor *Monitor) bool {
	keys := listStreamGroupKeys(monitor)
	return slices.ContainsFunc(keys[:], func(key streamGroupKey) bool {
		group := p.streamGroupsByKey[key]
		return group.isSilent() && now.Sub(group.silenceTime) < estimator.WindowDuration && monitor.inbound.arrivalTime <= group.silenceTime &&
			group.silenceTime != 0
	})
}

// GetUplinkArrivalTime returns when a packet of any of the shard's peers last arrived on the local uplink at index.
func (p *Shard) GetUplinkArrivalTime(index mesh.UplinkIndex) mesh.Time {
	return p.uplinks[index].lastArrivalTime
}

// RoundTrip returns the latest round-trip time, of any age. It serves timeouts, and no choice between paths (P4).
func (m *Monitor) RoundTrip() time.Duration { return m.roundTrip }
