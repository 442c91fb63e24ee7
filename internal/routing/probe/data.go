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
	// maxDataCounterStep is the largest change between two readings that is not a reset of the counters.
	maxDataCounterStep = 1 << 23
)

// dataState turns the data plane's counters of one path into samples.
type dataState struct {
	previous      mesh.DataCounters // the latest reading, with its time
	firstReadTime mesh.Time
	nextReadTime  mesh.Time
	blackhole     blackholeTest
	showsMisses   bool // false under the baseline strategies

	// The latest packets arrived between arrivalTime and silentSince, and those before them after gapStartTime.
	gapStartTime, arrivalTime, silentSince mesh.Time
	deficit                                uint32 // Expected minus Received when the latest packets arrived
	// The arrivals of the last one or two seconds, which tell how long a silence must be to count as a miss.
	periods  [2]arrivalPeriod
	isMissed bool // the present silence has been reported

	// Packets are lost once they have been missing for the reorder time. Until settleTime, settlingCount is the fewest missing.
	missingCount, settlingCount int
	missingTime, settleTime     mesh.Time
	retractableCount            int // the losses so far, which a late packet takes back
}

type arrivalPeriod struct {
	startTime      mesh.Time
	packetCount    int
	longestSilence time.Duration
}

// SetDataPlane makes the packets of dataPlane samples of their paths. dataPlane may be nil.
func (p *Prober) SetDataPlane(dataPlane mesh.DataPlane) {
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
	meanGap := d.arrivalTime.Sub(previous.startTime) / time.Duration(current.packetCount+previous.packetCount)
	return max(time.Duration(streamingPacketCount*float64(meanGap)), 3*max(current.longestSilence, previous.longestSilence)/2)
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

// sampleData reads the counters of a path that carries flows.
func (p *Prober) sampleData(now mesh.Time, monitor *Monitor) {
	if p.dataPlane == nil || !monitor.CarriesFlows() {
		monitor.data = nil
		return
	}
	if monitor.data != nil && now < monitor.data.nextReadTime {
		return
	}
	current := p.dataPlane.ReadCounters(monitor.Path)
	current.ReadTime = cmp.Or(current.ReadTime, now)
	if monitor.data == nil || current.Expected-monitor.data.previous.Expected > maxDataCounterStep ||
		current.Received-monitor.data.previous.Received > maxDataCounterStep {
		monitor.data = &dataState{previous: current, firstReadTime: current.ReadTime, showsMisses: p.options.MissCount == 1}
	}
	data := monitor.data
	// The loss of other flows is significant only over several ticks.
	data.nextReadTime = p.tickTime.Add(p.options.TickInterval)
	if !monitor.carriesCriticalFlows() {
		data.nextReadTime = p.findSendTime(monitor, RateFast)
	}
	if current.ReadTime <= data.previous.ReadTime {
		return
	}
	previous := data.previous
	data.previous = current
	receivedCount := int(current.Received - previous.Received)
	p.reviewDataArrivals(now, monitor, previous.ReadTime, receivedCount)
	// The first packets also reveal every packet that was lost before the sampling began.
	if data.periods[0].packetCount+data.periods[1].packetCount > receivedCount && !monitor.isAfterLongOutage(now) {
		p.recordDataLoss(now, monitor, previous.ReadTime, int(current.Expected-previous.Expected), receivedCount)
	}
	if count := current.DelayCount - previous.DelayCount; count > 0 && count <= uint32(receivedCount) && monitor.state == StateAlive {
		meanDifference := time.Duration((current.JitterSum-previous.JitterSum)/count) * time.Microsecond
		monitor.samples.AddJitter(now, previous.ReadTime.Add(-monitor.roundTrip), estimator.Inbound, meanDifference)
	}
}

// reviewDataArrivals notes that packetCount packets have arrived since the previous reading, or that the stream has stopped.
func (p *Prober) reviewDataArrivals(now mesh.Time, monitor *Monitor, previousReadTime mesh.Time, packetCount int) {
	data := monitor.data
	readTime, period := data.previous.ReadTime, &data.periods[0]
	if packetCount == 0 {
		if !data.isMissed && data.silentSince != 0 && readTime.Sub(data.silentSince) >= data.getSilenceLimit() && data.showsMisses {
			data.isMissed = true
			p.handleMiss(now, monitor, now, data.silentSince)
		}
		return
	}
	if readTime.Sub(period.startTime) >= time.Second {
		data.periods = [2]arrivalPeriod{{startTime: previousReadTime}, *period}
	}
	// The silence of an outage must not hide the next one.
	if data.silentSince != 0 && data.previous.Expected-data.previous.Received == data.deficit {
		period.longestSilence = max(period.longestSilence, previousReadTime.Sub(data.silentSince))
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
func (p *Prober) recordDataLoss(now mesh.Time, monitor *Monitor, startTime mesh.Time, expectedCount, receivedCount int) {
	data, lostCount := monitor.data, 0
	data.missingCount += expectedCount - receivedCount
	if data.missingCount < 0 {
		lostCount = max(data.missingCount, -data.retractableCount)
		data.missingCount = 0
	}
	data.settlingCount = min(data.settlingCount, data.missingCount)
	missingTime := min(startTime, data.gapStartTime)
	if data.settlingCount > 0 && now >= data.settleTime {
		lostCount, startTime = data.settlingCount, data.missingTime
		data.missingCount, data.settlingCount = data.missingCount-lostCount, 0
	}
	data.retractableCount += lostCount
	if data.settlingCount == 0 && data.missingCount > 0 {
		data.settlingCount, data.settleTime = data.missingCount, now.Add(monitor.getReorderTime())
		data.missingTime = missingTime
	}
	if receivedCount > 0 || lostCount != 0 {
		monitor.recordInboundLoss(now, startTime, receivedCount+lostCount, lostCount)
	}
	// Only this end sees the loss, and the other may own the flows or the faulty uplink.
	if lostCount > 0 && now.Sub(monitor.lastSendTime) >= probeIntervals[RateFast] {
		p.sendNotice(now, monitor)
	}
}
