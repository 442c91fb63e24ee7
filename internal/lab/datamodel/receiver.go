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

// maxStepLag bounds the work of a Step that follows skipped ones: a stream's older packets form one group.
const maxStepLag = 100 * time.Millisecond

// receiver is the part of a Plane that receives.
type receiver struct {
	scheduleMutex    sync.Mutex
	pendingSchedules []Schedule // guarded by scheduleMutex; each sender's are in order
	dueSchedules     []Schedule // reused by applySchedules

	activeStreams []activeStream
	workers       []*drawWorker
	// controlSendTimes has the newest control packet that arrived by each tunnel that was ever interrupted.
	controlSendTimes map[underlay.Tunnel]time.Duration
	bufferedCount    int64 // since the gateway was paused
}

// activeStream is a stream with packets to draw. A step skips it without loading the stream.
type activeStream struct {
	nextSendTime time.Duration
	stream       *stream
}

// ReceiveSchedule passes another site's schedule to the first Step at or after schedule.Time.
func (p *Plane) ReceiveSchedule(schedule Schedule) {
	p.scheduleMutex.Lock()
	defer p.scheduleMutex.Unlock()
	p.pendingSchedules = append(p.pendingSchedules, schedule)
}

// RecordControlPacket records that a control packet reached the site. After a NAT
// rebind or a relay's restart, that shows that tunnel carries data packets again.
func (p *Plane) RecordControlPacket(tunnel underlay.Tunnel, sendTime time.Duration) {
	if p.options.Environment.getInterruptionTime(tunnel) != 0 {
		p.controlSendTimes[tunnel] = max(p.controlSendTimes[tunnel], sendTime)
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
		s.inbound.schedule = schedule
		s.inbound.paddingCount += int64(schedule.PaddingCount)
		p.activateStream(s)
	}
}

// activateStream makes the next drawPackets visit s.
func (p *Plane) activateStream(s *stream) {
	if s.activePosition == 0 {
		p.activeStreams = append(p.activeStreams, activeStream{stream: s})
		s.activePosition = len(p.activeStreams)
	}
	p.activeStreams[s.activePosition-1].nextSendTime = 0
}

func (p *Plane) drawDueStreams(now time.Duration, streams []activeStream, transmitter *underlay.Transmitter) {
	endTime := now + p.options.StepInterval
	for index := range streams {
		if index%prefetchBatchSize == 0 {
			p.prefetchDueStreams(endTime, streams[index:min(index+prefetchBatchSize, len(streams))])
		}
		active := &streams[index]
		if active.nextSendTime < endTime {
			active.stream.inbound.countArrivals(now, active.stream.isOtherClass())
			p.drawStreamPackets(active.stream, endTime, transmitter)
			active.nextSendTime = active.stream.inbound.schedule.getSendTime(active.stream.inbound.drawnCount)
		}
	}
}

// drawPackets also deactivates the streams that have ended.
func (p *Plane) drawPackets(now time.Duration, transmitter *underlay.Transmitter) {
	p.drawInParallel(now, transmitter)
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
func (p *Plane) drawStreamPackets(s *stream, endTime time.Duration, transmitter *underlay.Transmitter) {
	inbound, schedule := &s.inbound, &s.inbound.schedule
	sender, path, endCount := schedule.Sender, schedule.Path, schedule.countPackets(endTime)
	if inbound.drawnCount >= endCount {
		return
	}
	tunnels, tunnelCount := underlay.SplitPath(sender, path)
	if p.isBlocked(path, tunnels[tunnelCount-1]) {
		inbound.drawnCount, inbound.paddingCount = endCount, 0
	} else if p.options.DrawsOncePerStep && endCount-inbound.drawnCount > 1 {
		p.drawOneGroup(s, endCount)
	}
	for inbound.drawnCount < endCount {
		sendTime := schedule.getSendTime(inbound.drawnCount)
		groupEndTime := max(sendTime+delaySampleInterval, endTime-maxStepLag)
		groupEnd := min(max(schedule.countPackets(groupEndTime), inbound.drawnCount+1), endCount)
		groupSize := groupEnd - inbound.drawnCount
		delay, isDelivered := p.transmitPacket(transmitter, s.queues, tunnels[:tunnelCount])
		group := arrival{expectedCount: groupEnd, receivedCount: 1}
		if !isDelivered {
			group.expectedCount, group.receivedCount = groupEnd-1, 0
		}
		if groupSize > 1 {
			quality := p.options.Environment.Network.MeasureOneWay(sender, path, s.queues)
			group.receivedCount += drawBinomial(p.options.Random, groupSize-1, quality.Delivery)
			delay = cmp.Or(delay, quality.Delay)
		}
		group.time = sendTime + delay
		group.transitTime = uint32((delay + p.getClockDifference(schedule, sendTime)).Microseconds())
		p.admitGroup(s, group, groupSize)
		inbound.drawnCount = groupEnd
	}
}

// drawOneGroup draws the packets before number endCount, which arrive together with the last.
func (p *Plane) drawOneGroup(s *stream, endCount int64) {
	schedule, groupSize := &s.inbound.schedule, endCount-s.inbound.drawnCount
	quality := p.options.Environment.Network.MeasureOneWay(schedule.Sender, schedule.Path, s.queues)
	sendTime, delay := schedule.getSendTime(endCount-1), quality.DrawDelay(p.options.Random)
	p.admitGroup(s, arrival{
		time: sendTime + delay, expectedCount: endCount, receivedCount: drawBinomial(p.options.Random, groupSize, quality.Delivery),
		transitTime: uint32((delay + p.getClockDifference(schedule, sendTime)).Microseconds()),
	}, groupSize)
	s.inbound.drawnCount = endCount
}

// getClockDifference returns the local clock minus that of the sender of schedule, at now.
func (p *Plane) getClockDifference(schedule *Schedule, now time.Duration) time.Duration {
	topology := p.options.Environment.Network.Topology()
	gain := topology.Site(p.options.Site).GetClockGain(now) - topology.Site(schedule.Sender).GetClockGain(now)
	return p.clockOffset - schedule.ClockOffset + gain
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

// transmitPacket draws the delay of one packet across tunnels. The replay window discards a duplicate.
func (p *Plane) transmitPacket(
	transmitter *underlay.Transmitter, queues underlay.QueueMode, tunnels []underlay.Tunnel,
) (delay time.Duration, isDelivered bool) {
	for _, tunnel := range tunnels {
		transmission := transmitter.TransmitThrough(queues, p.options.Random, tunnel, 0)
		if transmission.CopyCount == 0 {
			return 0, false
		}
		delay += slices.Min(transmission.Delays[:transmission.CopyCount])
	}
	return delay, true
}

// admitGroup accounts for a group of groupSize packets, and queues those that arrive.
func (p *Plane) admitGroup(s *stream, group arrival, groupSize int64) {
	paddingCount := min(s.inbound.paddingCount, groupSize)
	s.inbound.paddingCount -= paddingCount
	p.paddingBytes[s.path.Local] += paddingCount * paddingSize * group.receivedCount / groupSize
	if p.state == history.ProcessPaused {
		p.bufferedCount += group.receivedCount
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
