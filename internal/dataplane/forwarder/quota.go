package forwarder

import (
	"net/netip"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// resource is something that flows share. Each flow is charged to the host that sent its first packet.
type resource int

const (
	resourceEntries    resource = iota // in the cache
	resourceNewEntries                 // that wait for Advance
	resourceHeldBytes                  // of packets that wait for a decision
	resourceCount
)

const (
	// maxNewEntryCount is about 100 ms of the core's work.
	maxNewEntryCount = 1 << 14
	maxHeldSize      = 8 << 20
	// heldPacketOverhead makes small packets count for the time that releasing them takes.
	heldPacketOverhead = 1024

	// hostShareFactor is how many times the free amount one host may hold (Choudhury and Hahne's dynamic
	// threshold). A single host can take two thirds, and however many do so, they leave room for a small one.
	hostShareFactor = 2
	// criticalReserveDivisor reserves the last eighth for critical flows, even against a flood from many addresses.
	criticalReserveDivisor = 8
)

// host is one IP address, of the local site or a remote one, that has opened flows.
type host struct {
	address      netip.Addr
	usage        [resourceCount]atomic.Int64
	errorLimiter *rate.Limiter // see allowError
}

// quotas divides the resources among hosts. It is safe for concurrent use, though
// concurrent reservations can exceed a limit by one each.
type quotas struct {
	limits [resourceCount]int64
	usage  [resourceCount]atomic.Int64
}

// getFreeAmount returns what is left for a flow that is critical or not.
func (q *quotas) getFreeAmount(kind resource, isCritical bool) int64 {
	free := q.limits[kind] - q.usage[kind].Load()
	if isCritical {
		return free
	}
	return free - q.limits[kind]/criticalReserveDivisor
}

// hasRoom reports whether owner may take more of a resource. owner is nil for a host with no flow.
func (q *quotas) hasRoom(kind resource, owner *host, isCritical bool) bool {
	var used int64
	if owner != nil {
		used = owner.usage[kind].Load()
	}
	return used < hostShareFactor*q.getFreeAmount(kind, isCritical)
}

// addUsage charges amount, which is negative for a release, to owner.
func (q *quotas) addUsage(kind resource, owner *host, amount int) {
	q.usage[kind].Add(int64(amount))
	owner.usage[kind].Add(int64(amount))
}

// pressure is how urgently a host's idle flows must make room.
type pressure int

const (
	pressureNone   pressure = iota
	pressureHigh            // flows that can resume unharmed end early
	pressureSevere          // so do connections that may resume at another site of their service
)

// getPressure is high from half of the owner's share or three quarters of the cache,
// and severe from three quarters of its share or half way from there to the critical reserve.
func (q *quotas) getPressure(owner *host) pressure {
	used, share := owner.usage[resourceEntries].Load(), hostShareFactor*q.getFreeAmount(resourceEntries, false)
	totalUsed, limit := q.usage[resourceEntries].Load(), q.limits[resourceEntries]
	switch {
	case used >= share*3/4 || totalUsed >= limit*13/16:
		return pressureSevere
	case used >= share/2 || totalUsed >= limit*3/4:
		return pressureHigh
	}
	return pressureNone
}
