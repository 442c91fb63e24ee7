package conntrack

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// A packet adds to counters in its connection's link, which its lookup has read anyway. A Usage record empties them when the connection
// ends or changes its uplink, and when a scan finds them old or idle. A crash loses what they hold.

const (
	// The counters are due after usageActiveTimeout seconds, or usageShortTimeout without a packet.
	// Those with largeUsageSize bytes are due after the latter too, so that the history soon names the host that fills a line.
	usageActiveTimeout = 30
	usageShortTimeout  = 3
	largeUsageSize     = 1 << 20
	// usageChainCount is the number of chains that one CollectUsage scans in all shards together. It covers two million connections in 16 calls.
	usageChainCount = 1 << 17
	// maxPendingUsageCount bounds the records of all shards that wait for CollectUsage, which a hub's 72,000 new flows a second do not reach.
	maxPendingUsageCount = 1 << 18
)

// Counts is the IP packets of one direction.
type Counts struct{ Bytes, Packets uint64 }

// Usage is what a connection carried on one local uplink since its previous Usage.
type Usage struct {
	Key    mesh.ConnectionKey
	Uplink mesh.UplinkIndex // that of the group's first path, also for packets that copies delivered
	Policy policy.ID
	// FirstSecond and LastSecond are the mesh.Time of the first and the last packet, in seconds.
	FirstSecond, LastSecond uint32
	Sent, Received          Counts
}

// usageCounters is part of a link. Its fields are narrow, so that a link has 48 bytes.
type usageCounters struct {
	firstSecond  uint16 // the low bits
	uplink       mesh.UplinkIndex
	packetCounts [2]uint32 // by sender
}

func (l *link) hasUsage() bool { return l.usage.packetCounts != [2]uint32{} }

// countPacket takes a packet that passes. route may be nil.
func (s *shard) countPacket(c *connection, l *link, packet *Packet, from sender, route *pathgroup.Route) {
	if route != nil && route.Paths.Primary.Local != l.usage.uplink {
		s.reportUsage(c, l)
		l.usage.uplink = route.Paths.Primary.Local
	}
	if !l.hasUsage() {
		l.usage.firstSecond = uint16(c.lastSecond)
	}
	l.usage.packetCounts[from] += uint32(1 + packet.ExtraPacketCount)
	l.usedBytes[from] += uint64(packet.Size + packet.ExtraHeaderSize)
}

// reportUsage empties the counters of a connection.
func (s *shard) reportUsage(c *connection, l *link) {
	switch {
	case !l.hasUsage():
		return
	case !s.table.options.ReportsUsage:
	case len(s.pendingUsage) >= maxPendingUsageCount/len(s.table.shards):
		s.lostUsageCount++
	default:
		result := Result{Policy: c.policy, Route: s.table.options.Groups.FindRoute(c.group)}
		result.adoptGroupPolicy()
		s.pendingUsage = append(s.pendingUsage, Usage{
			Key: c.key, Uplink: l.usage.uplink, Policy: result.Policy,
			FirstSecond: c.lastSecond - uint32(uint16(c.lastSecond)-l.usage.firstSecond), LastSecond: c.lastSecond,
			Sent:     Counts{l.usedBytes[senderLocal], uint64(l.usage.packetCounts[senderLocal])},
			Received: Counts{l.usedBytes[senderRemote], uint64(l.usage.packetCounts[senderRemote])},
		})
	}
	l.usedBytes, l.usage.packetCounts = [2]uint64{}, [2]uint32{}
}

// CollectUsage passes the records that are due to consume, which must not retain them, and returns the number that had no room.
// With isFinal, every connection that the call scans is due. One goroutine should call it once a second.
func (t *Table) CollectUsage(now mesh.Time, isFinal bool, consume func([]Usage)) (lostCount int) {
	for index := range t.shards {
		s := &t.shards[index]
		s.mutex.Lock()
		s.scanUsage(toSecond(now), isFinal)
		// The shards pass one spare buffer on, so that none is allocated and no packet waits for consume.
		t.spareUsage, s.pendingUsage = s.pendingUsage, t.spareUsage[:0]
		lostCount, s.lostUsageCount = lostCount+s.lostUsageCount, 0
		s.mutex.Unlock()
		if len(t.spareUsage) > 0 {
			consume(t.spareUsage)
		}
	}
	return lostCount
}

func (s *shard) scanUsage(second uint32, isFinal bool) {
	for range min(len(s.chains), usageChainCount/len(s.table.shards)) {
		s.usageCursor = (s.usageCursor + 1) % len(s.chains)
		for slot := s.chains[s.usageCursor]; slot != 0; {
			c, l := s.table.slots.getSlot(slot)
			if l.hasUsage() && (isFinal || isUsageDue(c, l, second)) {
				s.reportUsage(c, l)
			}
			slot = l.next
		}
	}
}

func isUsageDue(c *connection, l *link, second uint32) bool {
	age := int16(uint16(second) - l.usage.firstSecond) // A packet may have a later time than second.
	return age >= usageActiveTimeout || second > c.lastSecond+usageShortTimeout ||
		age > usageShortTimeout && l.usedBytes[senderLocal]+l.usedBytes[senderRemote] >= largeUsageSize
}
