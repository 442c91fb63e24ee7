package forwarder

import "sync/atomic"

// DropCause states why a packet was not forwarded.
type DropCause uint8

// The causes of drops.
const (
	DropMalformed       DropCause = iota // not a complete IP packet
	DropUnauthenticated                  // forged, replayed or of an unknown session
	DropForeignSource                    // the source is outside the sending site's prefixes
	DropNoRoute                          // no other site has the destination, or the receiving site does not
	DropTableFull                        // the flow limit is reached
	DropQueueFull                        // too many packets wait for a decision
	DropUnreachable                      // the flow was refused
	DropNoTunnel                         // the path has no session, endpoint or socket
	DropOutputError                      // the kernel refused a write, which may have held several packets
	dropCauseCount
)

var dropCauseNames = [dropCauseCount]string{
	"malformed", "unauthenticated", "foreign_source", "no_route", "table_full", "queue_full", "unreachable", "no_tunnel", "output_error",
}

// String returns the name that metrics use.
func (c DropCause) String() string { return dropCauseNames[c] }

// Statistics holds totals since Start. Byte counts are of IP packets before encapsulation.
type Statistics struct {
	SentPackets, SentBytes         uint64
	ReceivedPackets, ReceivedBytes uint64
	RelayedPackets                 uint64
	Drops                          [dropCauseCount]uint64 // by DropCause
	FlowCount                      int                    // currently tracked
}

type counters struct {
	sent, received, relayed trafficCounter
	drops                   [dropCauseCount]atomic.Uint64
}

type trafficCounter struct{ packets, bytes atomic.Uint64 }

// batchCount is the traffic of one batch. Counting per batch keeps atomic operations off the per-packet path.
type batchCount struct{ packets, bytes uint64 }

func (b *batchCount) addPacket(packet []byte) {
	b.packets++
	b.bytes += uint64(len(packet))
}

// flushTo adds b to total and resets b.
func (b *batchCount) flushTo(total *trafficCounter) {
	if b.packets > 0 {
		total.packets.Add(b.packets)
		total.bytes.Add(b.bytes)
		*b = batchCount{}
	}
}

func (f *Forwarder) countDrop(cause DropCause) { f.counters.drops[cause].Add(1) }

// ReadStatistics is safe for concurrent use.
func (f *Forwarder) ReadStatistics() Statistics {
	c := &f.counters
	statistics := Statistics{
		SentPackets: c.sent.packets.Load(), SentBytes: c.sent.bytes.Load(),
		ReceivedPackets: c.received.packets.Load(), ReceivedBytes: c.received.bytes.Load(),
		RelayedPackets: c.relayed.packets.Load(),
		FlowCount:      f.cache.countEntries(),
	}
	for cause := range c.drops {
		statistics.Drops[cause] = c.drops[cause].Load()
	}
	return statistics
}
