// Package conntrack tracks the connections of the built-in forwarder, admits or denies their packets, and finds their path groups.
//
// A connection remembers which end opened it, because a denial applies in that direction only (admission.go). It refers to its
// group by a handle, so a move of the group changes no connection. A new flow joins an open group here, and asks the routing core
// only if there is none.
//
// Connections are fixed-size slots of runtime memory (connection.go), so they outlast the process, and the garbage collector sees
// none of them. The index and the timers are rebuilt from the slots at a start (shard.go). The package does no I/O and reads no clock.
package conntrack

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

const (
	// A table takes at most a sixteenth of the machine's memory, within these limits.
	memoryShareDivisor = 16
	minCapacity        = 1 << 16
	maxCapacity        = 1 << 23
	// bytesPerConnection covers a slot, its links and its share of the index.
	bytesPerConnection = 184
	// bytesPerSlot covers a slot in runtime memory, and the slack of ComputeMaxBlockCount.
	bytesPerSlot = 160

	// Each shard keeps the slots that it has once used. With minShardCapacity, the peaks of all shards exceed the table's by under an eighth.
	minShardCapacity = 4096
	maxShardCount    = 256

	// maxExpiryGap is the time between two calls of Expire beyond which the process counts as having been paused.
	maxExpiryGap = 5
)

// ComputeCapacity returns the Options.Capacity for a machine with memorySize bytes: about 365,000 for each GiB.
func ComputeCapacity(memorySize uint64) int {
	return int(min(max(memorySize/memoryShareDivisor/bytesPerConnection, minCapacity), maxCapacity))
}

// LimitCapacity lowers capacity, though not below the minimum, so that its connections fit into size bytes of runtime memory.
func LimitCapacity(capacity int, size uint64) int {
	return int(min(uint64(capacity), max(size/bytesPerSlot, minCapacity)))
}

// ComputeMaxBlockCount returns the number of blocks of runtime memory that a table with capacity can use.
func ComputeMaxBlockCount(capacity int) int { return (capacity+capacity/8)/slotsPerBlock + 2 }

// Options configures a Table.
type Options struct {
	Site   mesh.SiteID
	Groups *pathgroup.Directory
	// Memory holds the connections. It must be as old as the memory of Groups, because they refer to its handles.
	Memory mesh.RuntimeMemory
	// Capacity limits the number of connections. Only those that exist take memory.
	Capacity int
	// CookieKey is a secret that outlasts a reboot. The gateways of a cluster share it.
	CookieKey []byte
	// HasLostState means that an earlier process may have had connections that Memory lacks.
	HasLostState bool
	// ReportsUsage means that CollectUsage is called.
	ReportsUsage bool
}

// Table holds the connections of one gateway. It is safe for concurrent use.
type Table struct {
	options Options
	seed    maphash.Seed
	slots   slotArray
	shards  []shard
	quotas  *quotas

	members      memberGroups
	serviceSites serviceSites
	// routeChangeSecond is the last second in which each packet checks that its group's site has the remote address. Otherwise one a second does.
	routeChangeSecond atomic.Uint32
	takeoverEndSecond atomic.Uint32 // see NoteTakeover
	// startSecond is the last start or resumption of the process. No timeout counts the time before it, because the hosts kept sending.
	startSecond atomic.Uint32
	// doubtEndSecond is when every flow that the gateway may have forgotten has either had a packet or ended.
	doubtEndSecond atomic.Uint32
	expirySecond   uint32  // of the last call of Expire
	spareUsage     []Usage // for CollectUsage
}

// NewTable returns a table with the connections that options.Memory holds. It uses all cores to index them.
func NewTable(now mesh.Time, options Options) *Table {
	t := &Table{options: options, seed: maphash.MakeSeed(), quotas: newQuotas(options.Capacity), expirySecond: toSecond(now)}
	t.slots.initialize(options.Memory, ComputeMaxBlockCount(options.Capacity))
	t.shards = make([]shard, min(1<<bits.Len(uint(options.Capacity/(2*minShardCapacity))), maxShardCount))
	for index := range t.shards {
		t.shards[index].initialize(t, index, t.slots.blockCount*slotsPerBlock/len(t.shards), toSecond(now))
	}
	t.startSecond.Store(toSecond(now))
	if hasTornSlot := t.restoreSlots(); hasTornSlot || options.HasLostState || t.slots.getHeader().hasLostState {
		t.slots.getHeader().hasLostState = true
		t.doubtEndSecond.Store(neverSecond)
	}
	return t
}

// OpenLAN reports that packets pass from now on. A gateway that has lost state doubts the new flows of the next idleTimeout.
func (t *Table) OpenLAN(now mesh.Time) {
	t.startSecond.Store(toSecond(now))
	t.doubtEndSecond.CompareAndSwap(neverSecond, toSecond(now)+idleTimeout+1)
}

// NoteRouteChange must precede the first packet with other Packet.Routes than before.
func (t *Table) NoteRouteChange(now mesh.Time) { t.routeChangeSecond.Store(toSecond(now) + 1) }

// NoteTakeover reports that the local site has gained addresses, whose hosts may have flows through another gateway.
// So the new flows of the next idleTimeout are queried.
func (t *Table) NoteTakeover(now mesh.Time) {
	t.takeoverEndSecond.Store(toSecond(now) + idleTimeout + 1)
}

func (t *Table) hasLostState(now mesh.Time) bool { return toSecond(now) < t.doubtEndSecond.Load() }

// CountConnections returns the number of connections.
func (t *Table) CountConnections() int { return int(t.quotas.usedCount.Load()) }

// Expire ends the connections whose timeout has passed. Its cost depends only on their number and on
// that of the live ones that come due, once per timeout. One goroutine must call it once a second.
func (t *Table) Expire(now mesh.Time) {
	second := toSecond(now)
	if second-t.expirySecond > maxExpiryGap {
		t.startSecond.Store(second)
	}
	t.expirySecond, t.slots.getHeader().hasLostState = second, t.hasLostState(now)
	for index := range t.shards {
		t.shards[index].expireConnections(second)
	}
}

// lockShard returns the locked shard of key, and the hash that indexes it there.
func (t *Table) lockShard(key *mesh.ConnectionKey) (s *shard, hash uint32) {
	s, hash = t.selectShard(key)
	s.mutex.Lock()
	return s, hash
}

func (t *Table) selectShard(key *mesh.ConnectionKey) (s *shard, hash uint32) {
	fullHash := maphash.Comparable(t.seed, *key)
	return &t.shards[fullHash>>32&uint64(len(t.shards)-1)], uint32(fullHash)
}

func toSecond(now mesh.Time) uint32 { return uint32(time.Duration(now) / time.Second) }
