package datapath

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minDelaySampleInterval keeps a burst from outweighing the other packets, and bounds the growth of the sums.
	minDelaySampleInterval = time.Millisecond
	// classIdleTimeout is the silence after which a traffic class, or the critical traffic in it, is no longer in use.
	classIdleTimeout = time.Second
	// maxCounterJump is the largest distance between two packets of a class that is not a restart of its numbering.
	maxCounterJump = 1 << (classCounterBits - 2)
)

// timestamp is a mesh.Time in microseconds modulo 2^32.
type timestamp uint32

func newTimestamp(now mesh.Time) timestamp { return timestamp(now / mesh.Time(time.Microsecond)) }

// pathCounters is the concurrent form of a path's mesh.DataCounters.
type pathCounters struct {
	mutex           sync.Mutex
	classes         []*classCounters
	inbound         mesh.DataCounters // without Sent
	deliveryTime    mesh.Time         // the latest of any class, as is criticalEndTime
	criticalEndTime mesh.Time
}

// classCounters numbers and measures the packets of one path that have one outer DSCP.
type classCounters struct {
	dscp       policy.DSCP
	numberings [mesh.Urgent + 1]numbering // by urgency, because urgent packets overtake the others at the receiver

	// pathCounters.mutex guards these fields.
	deliveryTime    mesh.Time
	criticalEndTime mesh.Time // classIdleTimeout after the latest critical packet
	sampleTime      mesh.Time // the arrival of the latest delay sample; 0 before the first
	transitTime     timestamp // of that sample
	standing        mesh.TransitFilter
}

// numbering is shared by the corresponding streams of consecutive sessions.
type numbering struct {
	sentCount    atomic.Uint64
	sentBase     uint64    // the sentCount that new streams number 0; Codec.mutex guards it
	nextCounter  uint32    // one more than the highest delivered; pathCounters.mutex guards it
	deliveryTime mesh.Time // the latest; likewise
}

// Receipt describes a received packet that the counters of its path do not include yet.
type Receipt struct {
	// IsCritical must be set for a packet of a critical flow.
	IsCritical bool

	stream      *stream
	counter     uint32
	sendTime    timestamp
	arrivalTime mesh.Time // 0 if the packet is no delay sample
}

// CountDeliveries counts the packets of receipts as received. A packet whose receipt is discarded counts as lost.
func CountDeliveries(now mesh.Time, receipts []Receipt) {
	for len(receipts) > 0 {
		counters := receipts[0].stream.counters
		counters.mutex.Lock()
		for ; len(receipts) > 0 && receipts[0].stream.counters == counters; receipts = receipts[1:] {
			counters.countDeliveryLocked(now, &receipts[0])
		}
		counters.mutex.Unlock()
	}
}

func (c *pathCounters) countDeliveryLocked(now mesh.Time, receipt *Receipt) {
	class, numbering := receipt.stream.class, receipt.stream.numbering
	// The path's readers see no silence while another class arrives, and would take the losses of any age for fresh ones (P4).
	isResuming := c.deliveryTime > numbering.deliveryTime && now.Sub(numbering.deliveryTime) > classIdleTimeout
	change := mesh.ClassCounters{Received: 1, Expected: numbering.advanceCounter(receipt.counter, isResuming)}
	if receipt.arrivalTime.Sub(class.sampleTime) >= minDelaySampleInterval {
		change.DelayCount, change.JitterSum = 1, class.sampleDelay(receipt, isResuming)
		c.inbound.LatestTransit, change.DelaySum = uint32(class.transitTime), uint32(class.transitTime)
	}
	c.deliveryTime, class.deliveryTime, numbering.deliveryTime = now, now, now
	if receipt.IsCritical {
		c.criticalEndTime, class.criticalEndTime = now.Add(classIdleTimeout), now.Add(classIdleTimeout)
	}
	c.inbound.AddClass(change, now < c.criticalEndTime && now >= class.criticalEndTime)
}

// advanceCounter returns the number of packets that the arrival of counter shows to have been sent.
func (c *numbering) advanceCounter(counter uint32, ignoresGap bool) (expectedCount uint32) {
	distance := int64(counter) + 1 - int64(c.nextCounter)
	isRestart := max(distance, -distance) > maxCounterJump
	if distance <= 0 && !isRestart {
		return 0
	}
	c.nextCounter = counter + 1
	if isRestart || ignoresGap {
		return 1
	}
	return uint32(distance)
}

// sampleDelay returns the absolute change of the transit time since the previous sample.
func (c *classCounters) sampleDelay(receipt *Receipt, isResuming bool) (jitter uint32) {
	transitTime := newTimestamp(receipt.arrivalTime) - receipt.sendTime
	if change := int32(transitTime - c.transitTime); c.sampleTime != 0 && !isResuming {
		jitter = uint32(max(change, -change))
	}
	c.sampleTime, c.transitTime = receipt.arrivalTime, transitTime
	c.standing.AddSample(receipt.arrivalTime, uint32(transitTime))
	return jitter
}

func (c *pathCounters) ensureClass(dscp policy.DSCP) *classCounters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, class := range c.classes {
		if class.dscp == dscp {
			return class
		}
	}
	c.classes = append(c.classes, &classCounters{dscp: dscp})
	return c.classes[len(c.classes)-1]
}

func (c *pathCounters) readCounters() mesh.DataCounters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counters := c.inbound
	counters.StandingTransit, counters.ArrivalTime = c.getStandingTransitLocked(), c.deliveryTime
	for _, class := range c.classes {
		counters.Sent += uint32(class.numberings[mesh.Routine].sentCount.Load() + class.numberings[mesh.Urgent].sentCount.Load())
	}
	return counters
}

// listArrivingDSCPs returns the classes with a delivery in the last marking.ArrivalWindow.
func (c *pathCounters) listArrivingDSCPs(now mesh.Time) (arriving marking.DSCPSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, class := range c.classes {
		if class.deliveryTime != 0 && now.Sub(class.deliveryTime) <= marking.ArrivalWindow {
			arriving |= marking.NewDSCPSet(class.dscp)
		}
	}
	return arriving
}

// getStandingTransitLocked returns mesh.DataCounters.StandingTransit.
func (c *pathCounters) getStandingTransitLocked() (highest uint32) {
	for _, class := range c.classes {
		isInUse := class.sampleTime != 0 && c.deliveryTime.Sub(class.deliveryTime) <= classIdleTimeout
		if transitTime := class.standing.GetMinimum(); isInUse && (highest == 0 || int32(transitTime-highest) > 0) {
			highest = transitTime
		}
	}
	return highest
}
