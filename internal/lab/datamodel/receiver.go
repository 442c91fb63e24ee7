package datamodel

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxBufferedCount is the number of full packets that fill the socket buffer of a paused gateway.
const maxBufferedCount = 8192

// maxDrawLag is the age from which Advance draws the packets of a path whose counters nobody reads.
// With the two sample intervals that may pass between such calls, it is below underlay.PastStateLifetime.
const maxDrawLag = 200 * time.Millisecond

// receiver is the part of a Plane that receives.
type receiver struct {
	scheduleMutex    sync.Mutex
	pendingSchedules []Schedule // guarded by scheduleMutex; each sender's are in order
	dueSchedules     []Schedule // reused by applySchedules

	activeStreams []activeStream
	workers       []*drawWorker
	// controlSendTimes has the send time of the control packet that ended the latest interruption of each tunnel.
	controlSendTimes map[underlay.Tunnel]time.Duration
	bufferedCount    int64 // since the gateway was paused
}

// activeStream is a stream with packets to draw. A scan skips it without loading the stream.
type activeStream struct {
	nextSendTime time.Duration
	stream       *stream
}

// ReceiveSchedule passes another site's schedule to the first Advance at or after schedule.Time.
func (p *Plane) ReceiveSchedule(schedule Schedule) {
	p.scheduleMutex.Lock()
	defer p.scheduleMutex.Unlock()
	p.pendingSchedules = append(p.pendingSchedules, schedule)
}

// RecordControlPacket records that a control packet reached the site. After a NAT
// rebind or a relay's restart, that shows that tunnel carries data packets again.
func (p *Plane) RecordControlPacket(now time.Duration, tunnel underlay.Tunnel, sendTime time.Duration) {
	interruptionTime := p.options.Environment.getInterruptionTime(tunnel)
	if interruptionTime != 0 && p.controlSendTimes[tunnel] < interruptionTime && interruptionTime <= sendTime {
		p.DrawPackets(now)
		p.controlSendTimes[tunnel] = sendTime
	}
}

// takeDueSchedules returns the schedules that apply at now, in an order that does not depend on the senders' threads.
func (p *Plane) takeDueSchedules(now time.Duration) []Schedule {
	p.scheduleMutex.Lock()
	defer p.scheduleMutex.Unlock()
	p.dueSchedules = p.dueSchedules[:0]
	p.pendingSchedules = slices.DeleteFunc(p.pendingSchedules, func(schedule Schedule) bool {
		if schedule.Time <= now {
			p.dueSchedules = append(p.dueSchedules, schedule)
		}
		return schedule.Time <= now
	})
	slices.SortStableFunc(p.dueSchedules, func(a, b Schedule) int { return cmp.Compare(a.Sender, b.Sender) })
	return p.dueSchedules
}

func (p *Plane) applySchedules(now time.Duration) {
	for _, schedule := range p.takeDueSchedules(now) {
		if schedule.SenderRestartCount > p.peerRestartCounts[schedule.Sender] {
			p.handlePeerRestart(now, schedule.Sender, schedule.SenderRestartCount)
		}
		if schedule.ReceiverRestartCount != p.restartCount {
			continue // the local process does not have the keys
		}
		s := p.ensureClass(schedule.Path.Reverse(schedule.Sender), schedule.IsExpedited)
		if schedule.Time < s.inbound.schedule.Time {
			continue // a later one has overtaken it between two hosts
		}
		p.drawStream(s, schedule.Time)
		s.inbound.setSchedule(schedule)
		topology := p.options.Environment.Network.Topology()
		s.inbound.clockDrift = topology.Site(p.options.Site).ClockDrift - topology.Site(schedule.Sender).ClockDrift
		s.inbound.paddingCount += int64(schedule.PaddingCount)
		p.activateStream(s)
	}
}

// activateStream makes drawPackets visit s.
func (p *Plane) activateStream(s *stream) {
	if s.activePosition == 0 {
		p.activeStreams = append(p.activeStreams, activeStream{stream: s})
		s.activePosition = len(p.activeStreams)
	}
	p.activeStreams[s.activePosition-1].nextSendTime = s.inbound.getNextSendTime()
}

// drawStream draws the packets of s that were sent before now.
func (p *Plane) drawStream(s *stream, now time.Duration) {
	if s.activePosition != 0 {
		p.drawDueStreams(now, now, p.activeStreams[s.activePosition-1:][:1])
	}
}

func (p *Plane) drawDueStreams(now, endTime time.Duration, streams []activeStream) {
	for index := range streams {
		if active := &streams[index]; active.nextSendTime < endTime {
			p.drawStreamPackets(active.stream, now, endTime)
			active.nextSendTime = active.stream.inbound.getNextSendTime()
		}
	}
}

// drawPackets draws the packets that are sent before endTime, and deactivates the streams that have ended.
func (p *Plane) drawPackets(now, endTime time.Duration) {
	p.drawInParallel(now, endTime)
	for index := 0; index < len(p.activeStreams); {
		active := &p.activeStreams[index]
		if active.nextSendTime != scenario.Forever {
			index++
			continue
		}
		ended, lastIndex := active.stream, len(p.activeStreams)-1
		*active = p.activeStreams[lastIndex]
		active.stream.activePosition, p.activeStreams = index+1, p.activeStreams[:lastIndex]
		ended.activePosition = 0
	}
}

// drawStreamPackets draws the packets that are sent before endTime. Those of one
// delaySampleInterval form a group, of which only the last has a delay of its own.
func (p *Plane) drawStreamPackets(s *stream, now, endTime time.Duration) {
	inbound, schedule := &s.inbound, &s.inbound.schedule
	endCount := schedule.countPackets(endTime)
	if inbound.drawnCount >= endCount {
		return
	}
	inbound.drawnTime = endTime
	route := pathCrossing{queues: s.queues}
	route.tunnels, route.tunnelCount = underlay.SplitPath(schedule.Sender, schedule.Path)
	if p.isBlocked(schedule.Path, route.tunnels[route.tunnelCount-1]) {
		inbound.drawnCount, inbound.paddingCount = endCount, 0
	}
	isOtherClass := s.isOtherClass()
	for sendTime := inbound.getNextSendTime(); inbound.drawnCount < endCount; {
		groupEnd := inbound.drawnCount + 1
		nextSendTime := schedule.getSendTime(groupEnd)
		// A late Step must not do the work of those that it replaces, so the older packets form one group too.
		groupEndTime := max(sendTime+delaySampleInterval, endTime-underlay.PastStateLifetime)
		switch {
		case p.options.DrawsOncePerStep:
			groupEnd, sendTime = endCount, schedule.getSendTime(endCount-1)
		case nextSendTime < groupEndTime:
			groupEnd = min(max(schedule.countPackets(groupEndTime), groupEnd), endCount)
			nextSendTime = schedule.getSendTime(groupEnd)
		}
		// No later packet can arrive before this one is sent, so counting now keeps the order and the queue short.
		inbound.countArrivals(min(sendTime, now), isOtherClass)
		route.advance(p.options.Environment.Network, sendTime)
		p.drawGroup(s, &route, sendTime, groupEnd)
		sendTime = nextSendTime
	}
}

// drawGroup draws the packets before number endCount, which are sent at sendTime.
func (p *Plane) drawGroup(s *stream, route *pathCrossing, sendTime time.Duration, endCount int64) {
	inbound, random := &s.inbound, p.options.Random
	groupSize := endCount - inbound.drawnCount
	delay, isDelivered := route.transmitPacket(random)
	group := arrival{expectedCount: endCount + inbound.numberOffset, receivedCount: 1}
	if !isDelivered {
		group.expectedCount, group.receivedCount = group.expectedCount-1, 0
	}
	if groupSize > 1 {
		quality := route.getQuality()
		group.receivedCount += uint32(drawBinomial(random, groupSize-1, quality.Delivery))
		if !isDelivered {
			delay = quality.DrawDelay(random)
		}
	}
	clockDifference := p.clockOffset - inbound.schedule.ClockOffset + time.Duration(inbound.clockDrift*float64(sendTime))
	group.time, group.transitTime = sendTime+delay, uint32((delay + clockDifference).Microseconds())
	p.admitGroup(s, group, groupSize)
	inbound.drawnCount = endCount
}

// isBlocked reports whether something other than a link drops the packets of a path that ends in lastTunnel.
func (p *Plane) isBlocked(path mesh.Path, lastTunnel underlay.Tunnel) bool {
	environment := p.options.Environment
	isRelayDown := path.IsRelayed() && !environment.isRunning(path.Relay)
	if isRelayDown || p.state == history.ProcessStopped || p.bufferedCount >= maxBufferedCount {
		return true
	}
	interruptionTime := environment.getInterruptionTime(lastTunnel)
	return interruptionTime != 0 && p.controlSendTimes[lastTunnel] < interruptionTime
}

// admitGroup accounts for a group of groupSize packets, and queues those that arrive.
func (p *Plane) admitGroup(s *stream, group arrival, groupSize int64) {
	if paddingCount := min(s.inbound.paddingCount, groupSize); paddingCount > 0 {
		s.inbound.paddingCount -= paddingCount
		p.paddingBytes[s.path.Local] += paddingCount * paddingSize * int64(group.receivedCount) / groupSize
	}
	if p.state == history.ProcessPaused {
		p.bufferedCount += int64(group.receivedCount)
	}
	if group.receivedCount > 0 {
		s.inbound.addArrival(group)
	}
}

// drawBinomial returns the number of successes in trialCount trials of the given probability.
func drawBinomial(random *rand.Rand, trialCount int64, probability float64) int64 {
	if probability > 0.5 {
		return trialCount - drawBinomial(random, trialCount, 1-probability)
	}
	// The normal approximation is good from a mean of about 10, and bounds the work.
	const minNormalMean = 30
	mean := float64(trialCount) * probability
	switch {
	case probability <= 0:
		return 0
	case mean >= minNormalMean:
		return min(max(int64(math.Round(mean+math.Sqrt(mean*(1-probability))*random.NormFloat64())), 0), trialCount)
	}
	// The gaps between successes are geometric.
	hazardRate := -math.Log1p(-probability)
	successCount, trialNumber := int64(-1), 0.0
	for ; trialNumber <= float64(trialCount); successCount++ {
		trialNumber += 1 + math.Floor(random.ExpFloat64()/hazardRate)
	}
	return successCount
}
