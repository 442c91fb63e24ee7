package forwarder

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// DropCause states why a packet was not forwarded.
type DropCause uint8

// The causes of drops.
const (
	DropMalformed       DropCause = iota // not a complete IP packet
	DropUnauthenticated                  // forged, replayed or of an unknown session
	DropForeignSource                    // the source is outside the sending site's prefixes
	DropNoRoute                          // no other site has the destination, or the receiving site does not
	DropTableFull                        // the host's share of the flow limit is reached
	DropQueueFull                        // too many of the host's flows or packets wait for a decision
	DropUnreachable                      // the flow was refused
	DropNoTunnel                         // the path has no session, endpoint or socket
	DropOutputError                      // the kernel refused a write
	DropUplinkQueue                      // the uplink sends slower than packets arrive for it
	DropRateLimit                        // the flow exceeded a rate limit or the remote capacity of its path
	DropIncomplete                       // a fragment was lost
	DropOverload                         // the sender exceeded its share while the forwarder could not keep up
	DropDeviceQueue                      // the TUN device's queue overflowed, because the forwarder read too slowly
	DropSocketQueue                      // an uplink's receive buffer overflowed or held a standing queue, likewise
	DropDenied                           // a policy denies the flow
	DropCatchingUp                       // the gateway does not know that its configuration is current
	dropCauseCount
)

var dropCauseNames = [dropCauseCount]string{
	"malformed", "unauthenticated", "foreign_source", "no_route", "table_full", "queue_full", "unreachable", "no_tunnel", "output_error",
	"uplink_queue", "rate_limit", "incomplete", "overload", "device_queue", "socket_queue", "denied", "catching_up",
}

// String returns the name that metrics use.
func (c DropCause) String() string { return dropCauseNames[c] }

// Statistics holds totals since Start.
type Statistics struct {
	Sent, Received, Relayed Traffic // Sent and Received count a duplicated packet once
	Copies                  mesh.CopyCounters
	Repair                  mesh.RepairCounters
	Drops                   [dropCauseCount]uint64 // by DropCause
	FlowCount               int                    // currently tracked
	ShaperRates             map[string]units.Rate  // current, by uplink name
}

// Traffic counts packets, and their bytes without the local site's encapsulation.
type Traffic struct{ Packets, Bytes uint64 }

func (t *Traffic) addPacket(packet []byte) {
	t.Packets++
	t.Bytes += uint64(len(packet))
}

// flushTo adds t to total and resets t. Counting per batch keeps atomic operations off the per-packet path.
func (t *Traffic) flushTo(total *trafficCounter) {
	if t.Packets > 0 {
		total.packets.Add(t.Packets)
		total.bytes.Add(t.Bytes)
		*t = Traffic{}
	}
}

type counters struct {
	sentTraffic, receivedTraffic, relayedTraffic trafficCounter
	drops                                        [dropCauseCount]atomic.Uint64
}

type trafficCounter struct{ packets, bytes atomic.Uint64 }

func (c *trafficCounter) addPacket(size int) {
	c.packets.Add(1)
	c.bytes.Add(uint64(size))
}

func (c *trafficCounter) loadTraffic() Traffic {
	return Traffic{Packets: c.packets.Load(), Bytes: c.bytes.Load()}
}

func (c *counters) countDrop(cause DropCause) { c.countDrops(cause, 1) }

func (c *counters) countDrops(cause DropCause, count uint64) { c.drops[cause].Add(count) }

// ReadStatistics is safe for concurrent use.
func (f *Forwarder) ReadStatistics() Statistics {
	for uplink := range f.ports {
		f.kernelDrops.collectSocketDrops(f.ports[uplink].Load())
	}
	f.kernelDrops.collectDeviceDrops()
	statistics := Statistics{
		Sent: f.sentTraffic.loadTraffic(), Received: f.receivedTraffic.loadTraffic(), Relayed: f.relayedTraffic.loadTraffic(),
		Copies: f.ReadTotalCopies(), Repair: f.ReadRepairCounters(), FlowCount: f.countConnections(), ShaperRates: make(map[string]units.Rate),
	}
	for cause := range f.drops {
		statistics.Drops[cause] = f.drops[cause].Load()
	}
	for index, uplink := range listUplinks(f.config.Load(), f.options.Site) {
		drops, shaperRate := f.uplinks[index].readStatistics()
		statistics.Drops[DropUplinkQueue] += drops.Uplink
		statistics.Drops[DropRateLimit] += drops.Path
		if !uplink.IsVacant() {
			statistics.ShaperRates[uplink.Name] = shaperRate
		}
	}
	return statistics
}
