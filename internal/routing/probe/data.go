package probe

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const (
	// streamingPacketCount packets must have been due in a silence before it is a miss. With fewer, a pause is too likely.
	streamingPacketCount = 2
	// An arrivalPeriod lasts minPeriodDuration, and up to maxPeriodDuration until it has minPeriodPacketCount packets.
	// The longest of a few gaps says little about the next one: a stream of five packets a second had a false miss every 4 s.
	minPeriodDuration, maxPeriodDuration = time.Second, 4 * time.Second
	minPeriodPacketCount                 = 32
	// The packets of a thin stream are over minThinGap apart on average. Its pauses are remembered for pauseLifetime,
	// and lengthen the silence of a miss up to maxPauseLimit, which stays below inUseInterval.
	minThinGap    = 25 * time.Millisecond
	pauseLifetime = time.Minute
	maxPauseLimit = 400 * time.Millisecond
	// dataReadInterval applies to paths without critical flows, whose loss is significant only over several ticks.
	dataReadInterval = 100 * time.Millisecond
	// saturationLifetime outlasts the pause between two tests of a link's rate, and leaves a report time for its transit (P4).
	saturationLifetime = mesh.MaxMeasurementAge - maxDownTimeout
	// classComparisonInterval holds about ten packets of a call.
	classComparisonInterval = 200 * time.Millisecond
)

// dataState turns the data plane's counters of one path into samples.
type dataState struct {
	previous      mesh.DataCounters // the latest reading, with its time
	compared      mesh.DataCounters // the reading of the last compareClasses
	firstReadTime mesh.Time
	nextReadTime  mesh.Time
	blackhole     blackholeTest
	showsMisses   bool // false under the baseline strategies

	// The latest packets arrived between arrivalTime and silentSince, and those before them after gapStartTime.
	gapStartTime, arrivalTime, silentSince mesh.Time
	deficit                                uint32 // Expected minus Received when the latest packets arrived
	// The latest arrivals, which tell how long a silence must be to count as a miss.
	periods  [2]arrivalPeriod
	isMissed bool      // the present silence has been reported
	missTime mesh.Time // when that was
	// A thin stream whose miss turned out to be a pause needs a silence of pauseLimit for the next, until pauseExpiryTime.
	pauseLimit      time.Duration
	pauseExpiryTime mesh.Time

	lastArrivalTime mesh.Time       // exact, if the data plane records it
	groups          [3]*streamGroup // that of the uplink first; all nil while nobody handles suspicions

	// transits has the transit times at transitTime and about a second earlier. A rise since then shows a growing queue.
	transits    [2]time.Duration
	transitTime mesh.Time

	// advanceTime is arrivalTime for the packets that arrived in order. Those that a link has held for seconds show no delivery now.
	advanceTime mesh.Time
	// queueSignTime is when packets last resumed after a miss, or surged.
	queueSignTime     mesh.Time
	surges            surgeDetector
	saturationEndTime mesh.Time // see RecordSaturation

	// Path selection judges the strictest traffic classes, and rate control all of them.
	strictestLoss, totalLoss mesh.LossCounter
	missingTime              mesh.Time // the earliest at which the packets that strictestLoss counts next were due
}

type arrivalPeriod struct {
	startTime      mesh.Time
	packetCount    int
	longestSilence time.Duration
}

func (a *arrivalPeriod) isComplete(now mesh.Time) bool {
	duration := now.Sub(a.startTime)
	return duration >= maxPeriodDuration || duration >= minPeriodDuration && a.packetCount >= minPeriodPacketCount
}

// SetDataPlane makes the packets of dataPlane samples of their paths. dataPlane may be nil.
func (p *Shard) SetDataPlane(dataPlane mesh.DataPlane) {
	p.dataPlane = dataPlane
	for _, monitor := range p.monitors {
		monitor.data = nil
	}
}

// getSilenceLimit returns the longest silence that the recent arrivals explain.
func (d *dataState) getSilenceLimit() time.Duration {
	current, previous := &d.periods[0], &d.periods[1]
	if previous.packetCount == 0 {
		return estimator.WindowDuration
	}
	return max(streamingPacketCount*d.getMeanGap(), 3*max(current.longestSilence, previous.longestSilence)/2)
}

// getMeanGap needs a complete arrivalPeriod.
func (d *dataState) getMeanGap() time.Duration {
	return d.arrivalTime.Sub(d.periods[1].startTime) / time.Duration(d.periods[0].packetCount+d.periods[1].packetCount)
}

// isMiss reports whether silence calls for a test of this path alone. A false one also tests the alternatives, at both ends.
func (d *dataState) isMiss(now mesh.Time, silence time.Duration) bool {
	return silence >= d.getSilenceLimit() && (now >= d.pauseExpiryTime || silence >= d.pauseLimit)
}

// recordFalseMiss notes that the stream has resumed after silence without losing a packet. Many thin flows together pause at random.
func (d *dataState) recordFalseMiss(now mesh.Time, silence time.Duration) {
	if silence < maxPauseLimit && d.periods[1].packetCount > 0 && d.getMeanGap() > minThinGap {
		d.pauseLimit, d.pauseExpiryTime = min(2*silence+dataReadInterval, maxPauseLimit), now.Add(pauseLifetime)
	}
}

// isActive reports whether data has arrived lately. d may be nil.
func (d *dataState) isActive(now mesh.Time) bool {
	return d != nil && now.Sub(d.arrivalTime) < time.Second
}

// showsSilence reports whether data has been arriving so regularly that a silence of duration is a miss. d may be nil.
func (d *dataState) showsSilence(now mesh.Time, duration time.Duration) bool {
	return d.isActive(now) && d.showsMisses && !d.isMissed && d.getSilenceLimit() < duration
}

// isStreaming reports whether data shows a failure sooner than fast probes do. d may be nil.
func (d *dataState) isStreaming(now mesh.Time) bool {
	return d.showsSilence(now, probeIntervals[RateFast])
}

// IsQueueing reports whether flows fill a link of the path, or data still arrives but has
// just slowed down or surged. Requests that time out are then likelier queued than lost.
func (m *Monitor) IsQueueing(now mesh.Time) bool {
	if m.data != nil && now < m.data.saturationEndTime {
		return true
	}
	return m.data != nil && m.data.showsMisses && now.Sub(m.data.queueSignTime) < maxDownTimeout &&
		m.data.arrivalTime > m.suspicionTime && now.Sub(m.data.arrivalTime) < inUseInterval
}

// sampleData reads the counters of a path that carries flows.
func (p *Shard) sampleData(now mesh.Time, monitor *Monitor) {
	if p.dataPlane == nil || !monitor.CarriesFlows() {
		monitor.data = nil
		return
	}
	if monitor.data != nil && now < monitor.data.nextReadTime {
		return
	}
	current := p.dataPlane.ReadCounters(monitor.Path)
	current.ReadTime = cmp.Or(current.ReadTime, now)
	if monitor.data == nil || !current.Follows(&monitor.data.previous) {
		monitor.data = &dataState{previous: current, compared: current, firstReadTime: current.ReadTime, showsMisses: p.options.MissCount == 1}
		p.joinStreamGroups(monitor)
	}
	data := monitor.data
	data.nextReadTime = p.tickTime.Add(p.options.TickInterval)
	if !monitor.carriesCriticalFlows() && !data.isReadAlone(now) || now < monitor.demand.throttleEndTime {
		data.nextReadTime = p.tickTime.Add(dataReadInterval)
	}
	if current.ReadTime <= data.previous.ReadTime {
		return
	}
	data.recordArrivalTime(&current)
	previous := data.previous
	data.previous = current
	if data.surges.recordReading(&previous, &current) {
		data.queueSignTime = current.ReadTime
	}
	if current.Expected != previous.Expected {
		data.advanceTime = previous.ReadTime
	}
	// A growing queue lengthens the path's reorder time, and rate control cannot wait that long.
	sample := current.SampleSince(&previous, &data.totalLoss, schedulingMargin)
	if p.options.OnDataSample != nil {
		p.options.OnDataSample(now, monitor.Path, sample)
	}
	receivedCount := sample.ReceivedCount
	p.reviewDataArrivals(now, monitor, &sample)
	change := current.GetStrictestClasses().Sub(previous.GetStrictestClasses())
	data.compareClasses(monitor)
	// The first packets also reveal every packet that was lost before the sampling began.
	if data.periods[0].packetCount+data.periods[1].packetCount > receivedCount && !monitor.isAfterLongOutage(now) {
		p.recordDataLoss(now, monitor, previous.ReadTime, int(change.Expected), int(change.Received))
	}
	if count := change.DelayCount; count > 0 && count <= change.Received && monitor.state == StateAlive {
		meanDifference := time.Duration(change.JitterSum/count) * time.Microsecond
		monitor.samples.AddJitter(now, previous.ReadTime.Add(-monitor.roundTrip), estimator.Inbound, meanDifference)
	}
}

// compareClasses measures the queue of the classes that the critical packets, and so the probes, overtake.
func (d *dataState) compareClasses(monitor *Monitor) {
	start := d.compared
	if d.previous.ReadTime.Sub(start.ReadTime) < classComparisonInterval {
		return
	}
	d.compared = d.previous
	if excessDelay, excessLoss, ok := d.previous.CompareClassesSince(&start); ok {
		monitor.samples.SetBypassedQueue(start.ReadTime.Add(-monitor.roundTrip-max(excessDelay, 0)), excessDelay, excessLoss)
	}
}

// reviewDataArrivals notes the packets of sample, or that the stream has stopped.
func (p *Shard) reviewDataArrivals(now mesh.Time, monitor *Monitor, sample *mesh.DataSample) {
	data, previousReadTime, packetCount := monitor.data, sample.StartTime, sample.ReceivedCount
	readTime, period := data.previous.ReadTime, &data.periods[0]
	if packetCount == 0 {
		silence := readTime.Sub(max(data.silentSince, monitor.inbound.arrivalTime)) // A probe shows that the sender has only paused.
		if !data.isMissed && data.silentSince != 0 && data.isMiss(now, silence) && data.showsMisses {
			data.isMissed, data.missTime = true, now
			p.suspectDenseStream(now, monitor)
			p.handleMiss(now, monitor, now, data.silentSince)
		}
		return
	}
	if period.isComplete(readTime) {
		data.periods = [2]arrivalPeriod{{startTime: previousReadTime}, *period}
	}
	if readTime.Sub(data.transitTime) >= time.Second {
		data.transits, data.transitTime = [2]time.Duration{sample.Transit, data.transits[0]}, previousReadTime
	}
	if data.isMissed {
		data.queueSignTime = readTime
	}
	// Data need not keep arriving after this: once the queue overflows, TCP is silent for a retransmission timeout.
	if base := data.transits[1]; data.showsMisses && base != 0 && sample.Transit-base > spikeTolerance/2 {
		data.saturationEndTime = max(data.saturationEndTime, readTime.Add(maxDownTimeout))
	}
	// The silence of an outage must not hide the next one.
	if data.silentSince != 0 && data.previous.Expected-data.previous.Received == data.deficit {
		period.longestSilence = max(period.longestSilence, previousReadTime.Sub(data.silentSince))
		if data.isMissed {
			data.recordFalseMiss(now, previousReadTime.Sub(data.silentSince))
		}
	}
	period.packetCount += packetCount
	data.deficit = data.previous.Expected - data.previous.Received
	data.gapStartTime, data.arrivalTime, data.silentSince, data.isMissed = data.arrivalTime, previousReadTime, readTime, false
	if previousReadTime >= monitor.test.silenceTime {
		monitor.recordArrival()
	}
	p.recordUplinkArrival(monitor.Path.Local, previousReadTime)
}

// recordDataLoss stores the packets of one reading. Those that it finds missing count once they can no longer be reordered.
func (p *Shard) recordDataLoss(now mesh.Time, monitor *Monitor, startTime mesh.Time, expectedCount, receivedCount int) {
	data := monitor.data
	missingTime := min(startTime, data.gapStartTime)
	lostCount := data.strictestLoss.AddPackets(now, expectedCount, receivedCount, monitor.getReorderTime())
	if lostCount > 0 {
		startTime = data.missingTime
	}
	if data.strictestLoss.SettlingTime() == now {
		data.missingTime = missingTime
	}
	if receivedCount > 0 || lostCount != 0 {
		monitor.recordInboundLoss(now, startTime, receivedCount+lostCount, lostCount)
	}
	// Only this end sees the loss, and the other may own the flows or the faulty uplink.
	if lostCount > 0 && now.Sub(monitor.lastSendTime) >= probeIntervals[RateFast] && !monitor.hasFrequentLoss(now) {
		p.sendNotice(now, monitor)
	}
}
