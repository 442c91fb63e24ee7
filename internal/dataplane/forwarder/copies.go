package forwarder

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

// A packet that may be sent twice carries a sequence number. The receiver goes by that number
// alone and never by the group's paths, so the two ends need not agree on whether there is a second one.

const (
	copyShardCount = 64
	// maxCopyShardSize bounds the flows with a flowCopies of their own to 131,072. The others of a shard share one.
	maxCopyShardSize = 2048
	// copyIdleTimeout ends a flowCopies, and crowdedCopyIdleTimeout does in a shard that is half full.
	copyIdleTimeout        = time.Minute
	crowdedCopyIdleTimeout = 3 * time.Second
)

// flowCopies is the state of a flow that has sent or received a copy on a second path. A group has the second path, but the
// limit on the rate is a flow's, or a group of many calls would lose its copies.
type flowCopies struct {
	policer      duplicate.Policer
	savings      duplicate.Savings
	counters     mesh.CopyCounters
	activityTime mesh.Time
}

// copyLedger limits and counts the copies of each flow. It is safe for concurrent use.
type copyLedger struct {
	copyShards [copyShardCount]copyShard
	copyTotals copyTotals
}

type copyShard struct {
	mutex    sync.Mutex
	flows    map[mesh.ConnectionKey]*flowCopies
	overflow flowCopies
}

// copyTotals is the mesh.CopyCounters of all flows.
type copyTotals struct {
	sent, received trafficCounter
	skipped, saved atomic.Uint64
}

// lockShard takes the hashKey of a flow.
func (l *copyLedger) lockShard(flowID uint64) *copyShard {
	shard := &l.copyShards[flowID%copyShardCount]
	shard.mutex.Lock()
	return shard
}

func (s *copyShard) ensureFlowLocked(now mesh.Time, key *mesh.ConnectionKey) *flowCopies {
	copies := s.flows[*key]
	switch {
	case copies != nil:
	case len(s.flows) >= maxCopyShardSize:
		copies = &s.overflow
	default:
		if copies = new(flowCopies); s.flows == nil {
			s.flows = make(map[mesh.ConnectionKey]*flowCopies)
		}
		s.flows[*key] = copies
	}
	copies.activityTime = now
	return copies
}

// reserveCopy reports whether a flow may send a copy of packetSize bytes, and counts the outcome.
func (l *copyLedger) reserveCopy(now mesh.Time, state *flowState, packetSize int) bool {
	shard := l.lockShard(state.flowID)
	defer shard.mutex.Unlock()
	copies := shard.ensureFlowLocked(now, &state.key)
	if !copies.policer.AdmitPacket(now, packetSize) {
		copies.counters.SkippedPackets++
		l.copyTotals.skipped.Add(1)
		return false
	}
	copies.counters.SentPackets++
	copies.counters.SentBytes += uint64(packetSize)
	l.copyTotals.sent.addPacket(packetSize)
	return true
}

// recordNumberedPacket counts a packet with a sequence number. isFirst is false if another with that number has arrived.
func (l *copyLedger) recordNumberedPacket(now mesh.Time, header *ippacket.Header, flowHeader *wire.FlowHeader, isFirst bool, packetSize int) {
	isCopy, sequence := flowHeader.Role != wire.RoleOriginal, duplicate.Sequence(flowHeader.Sequence)
	if isCopy {
		l.copyTotals.received.addPacket(packetSize)
	}
	if isFirst && !isCopy || header.IsLaterFragment || header.IsICMPError { // The last two have no flow of their own.
		return
	}
	key := conntrack.NewKey(flowHeader.Segment, header.Tuple.Reverse())
	shard := l.lockShard(hashKey(&key))
	defer shard.mutex.Unlock()
	copies := shard.ensureFlowLocked(now, &key)
	if !isCopy {
		copies.savings.RecordDiscardedOriginal(sequence)
		return
	}
	copies.counters.ReceivedPackets++
	copies.counters.ReceivedBytes += uint64(packetSize)
	if isFirst {
		copies.savings.RecordDeliveredCopy(sequence)
	}
}

// reviewCopies counts the saved packets, and forgets idle flows. It must be called once a second.
func (l *copyLedger) reviewCopies(now mesh.Time) {
	for index := range uint64(copyShardCount) {
		shard, timeout := l.lockShard(index), copyIdleTimeout
		if len(shard.flows) > maxCopyShardSize/2 {
			timeout = crowdedCopyIdleTimeout
		}
		totalCount := shard.overflow.savings.TakeSavedCount()
		for key, copies := range shard.flows {
			savedCount := copies.savings.TakeSavedCount()
			copies.counters.SavedPackets, totalCount = copies.counters.SavedPackets+savedCount, totalCount+savedCount
			if now.Sub(copies.activityTime) >= timeout {
				delete(shard.flows, key)
			}
		}
		shard.mutex.Unlock()
		l.copyTotals.saved.Add(totalCount)
	}
}

// ReadFlowCopies returns the counters of the flow with tuple, which are zero if there is none. It is safe for concurrent use.
func (l *copyLedger) ReadFlowCopies(tuple flow.TupleKey) mesh.CopyCounters {
	key := mesh.ConnectionKey(tuple)
	shard := l.lockShard(hashKey(&key))
	defer shard.mutex.Unlock()
	if copies := shard.flows[key]; copies != nil {
		return copies.counters
	}
	return mesh.CopyCounters{}
}

// ReadTotalCopies returns the counters since Start. It is safe for concurrent use.
func (l *copyLedger) ReadTotalCopies() mesh.CopyCounters {
	c := &l.copyTotals
	sent, received := c.sent.loadTraffic(), c.received.loadTraffic()
	return mesh.CopyCounters{
		SentPackets: sent.Packets, SentBytes: sent.Bytes, ReceivedPackets: received.Packets, ReceivedBytes: received.Bytes,
		SkippedPackets: c.skipped.Load(), SavedPackets: c.saved.Load(),
	}
}
