package packets

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// ecnBitCount bits follow the DSCP in a packet's traffic class.
const ecnBitCount = 2

// direction is the direction of a flow's packets.
type direction int

const (
	forward direction = iota // from the client to the server
	reverse
)

// FlowSpec describes the traffic of one flow.
type FlowSpec struct {
	ID          history.FlowID
	Destination mesh.Destination
	// Rate is the load in each direction on the underlay, so it includes all headers.
	Rate units.Rate
	// Elastic selects TCP, for which Rate is an upper limit, instead of UDP.
	Elastic bool
	Pattern scenario.Pattern
}

func (f FlowSpec) isTCP() bool { return f.Elastic || f.Pattern.IsTransaction }

// getTrafficClass returns the DSCP and ECN byte of the flow's packets.
func (f FlowSpec) getTrafficClass() uint8 { return uint8(f.Pattern.DSCP) << ecnBitCount }

// flow holds the measurements of both ends of one flow.
type flow struct {
	FlowSpec
	session    atomic.Pointer[session] // the current or the last one
	hasEnded   atomic.Bool
	isComplete atomic.Bool // a transaction has had its response

	mutex          sync.Mutex // guards the fields below
	completionTime time.Duration
	buckets        map[time.Duration]*[2]bucket
	lastDelays     [2]time.Duration // of the last packet received, by direction; 0 before the first
}

// session is a period in which a flow sends. A flow has several if it is lost and placed again.
type session struct {
	*flow
	site   mesh.SiteID // the destination's site at the start
	ctx    context.Context
	cancel context.CancelFunc
	// replyStream is the only stream that may send in the reverse direction. It is nil until a UDP server has received a packet.
	replyStream atomic.Pointer[stream]
}

func (s *session) isActive() bool { return s.ctx.Err() == nil }

// bucket accumulates one direction of one history.EndpointSample.
type bucket struct {
	history.EndpointCounts
	delaySum, delayChangeSum time.Duration
}

func (f *flow) getBucketLocked(instant time.Duration, direction direction) *bucket {
	start := instant.Truncate(history.EndpointInterval)
	if f.buckets[start] == nil {
		if f.buckets == nil {
			f.buckets = map[time.Duration]*[2]bucket{}
		}
		f.buckets[start] = &[2]bucket{}
	}
	return &f.buckets[start][direction]
}

func (f *flow) recordSend(direction direction, sendTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.getBucketLocked(sendTime, direction).SentPackets++
}

// recordDatagram counts a received packet with the packets that were sent at the same time, so that the difference is the loss.
func (f *flow) recordDatagram(direction direction, sendTime, arrivalTime time.Duration, wireSize int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	b, delay := f.getBucketLocked(sendTime, direction), arrivalTime-sendTime
	b.ReceivedPackets++
	b.ReceivedBytes += int64(wireSize)
	b.delaySum += delay
	b.MaxDelay = max(b.MaxDelay, delay)
	if f.lastDelays[direction] != 0 {
		b.delayChangeSum += (delay - f.lastDelays[direction]).Abs()
	}
	f.lastDelays[direction] = delay
}

func (f *flow) recordStreamBytes(direction direction, arrivalTime time.Duration, wireSize int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.getBucketLocked(arrivalTime, direction).ReceivedBytes += int64(wireSize)
}

func (f *flow) recordCompletion(now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isComplete.Swap(true) {
		f.completionTime = now
	}
}

func (f *flow) appendSamples(samples []history.EndpointSample) []history.EndpointSample {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isComplete.Load() {
		start := f.completionTime.Truncate(history.EndpointInterval)
		return append(samples, history.EndpointSample{Time: start, Number: f.ID.Number, CompletionTime: f.completionTime})
	}
	for start, buckets := range f.buckets {
		samples = append(samples, history.EndpointSample{
			Time: start, Number: f.ID.Number, Forward: buckets[forward].computeCounts(), Reverse: buckets[reverse].computeCounts(),
		})
	}
	return samples
}

func (b *bucket) computeCounts() history.EndpointCounts {
	counts, divisor := b.EndpointCounts, time.Duration(max(b.ReceivedPackets, 1))
	counts.MeanDelay, counts.Jitter = b.delaySum/divisor, b.delayChangeSum/divisor
	return counts
}
