package conntrack

import (
	"hash/maphash"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Each connection is charged to the host and the site that sent its first packet. Each may hold a multiple of what is still free
// (Choudhury and Hahne's dynamic threshold), so a flood is refused while others still find room. A flood from forged addresses
// fills its site's share instead. Its connections are never answered, so the site's other hosts then replace them.
const (
	// hostShareFactor lets a single host take two thirds, and siteShareFactor a single site eight ninths.
	hostShareFactor = 2
	siteShareFactor = 8
	// criticalReserveDivisor reserves the last eighth for critical flows.
	criticalReserveDivisor = 8
	// smallHostCount is the number of connections below which a host may replace others however full the table is.
	smallHostCount = 256

	hostCounterCount = 1 << 15
	// Site IDs count up, so below this number no two share a counter.
	siteCounterCount = 1 << 14
)

// quotas counts connections in constant memory. It is safe for concurrent use, though concurrent admissions can exceed a limit by one each.
type quotas struct {
	capacity  int32
	seed      maphash.Seed
	usedCount atomic.Int32
	// hostCounts is a count-min sketch: a host has one counter in each row, and the lower one bounds its connections.
	// It shares both with a given other host with a probability of 2^-30.
	hostCounts [2][hostCounterCount]atomic.Int32
	siteCounts [siteCounterCount]atomic.Int32
}

func newQuotas(capacity int) *quotas {
	return &quotas{capacity: int32(capacity), seed: maphash.MakeSeed()}
}

func (q *quotas) isCrowded() bool { return q.usedCount.Load() > q.capacity/2 }

func (q *quotas) getHostCounters(c *connection) [2]*atomic.Int32 {
	host := struct {
		address [16]byte
		segment mesh.SegmentID
	}{c.key.RemoteAddress, c.key.Segment}
	if c.isLocalFirst {
		host.address = c.key.LocalAddress
	}
	hash := maphash.Comparable(q.seed, host)
	return [2]*atomic.Int32{&q.hostCounts[0][hash%hostCounterCount], &q.hostCounts[1][hash>>32%hostCounterCount]}
}

func (q *quotas) getSiteCounter(site mesh.SiteID) *atomic.Int32 {
	return &q.siteCounts[site%siteCounterCount]
}

// addConnection takes the change -1 for a removal.
func (q *quotas) addConnection(c *connection, change int32) {
	for _, counter := range q.getHostCounters(c) {
		counter.Add(change)
	}
	q.getSiteCounter(c.originSite).Add(change)
	q.usedCount.Add(change)
}

// addUsage adds the counts of other, which has the same seed.
func (q *quotas) addUsage(other *quotas) {
	addCounters := func(sums, counters []atomic.Int32) {
		for index := range counters {
			if count := counters[index].Load(); count != 0 {
				sums[index].Add(count)
			}
		}
	}
	for row := range q.hostCounts {
		addCounters(q.hostCounts[row][:], other.hostCounts[row][:])
	}
	addCounters(q.siteCounts[:], other.siteCounts[:])
	q.usedCount.Add(other.usedCount.Load())
}

// makeRoom reports whether the new connection c may be added to s, if necessary in place of another.
func (s *shard) makeRoom(c *connection, isCritical bool) bool {
	q := s.table.quotas
	freeCount := q.capacity - q.usedCount.Load()
	if !isCritical {
		freeCount -= q.capacity / criticalReserveDivisor
	}
	counters, siteCount := q.getHostCounters(c), q.getSiteCounter(c.originSite).Load()
	hostCount := min(counters[0].Load(), counters[1].Load())
	isWithinHostShare := hostCount < hostShareFactor*freeCount
	if isWithinHostShare && siteCount < siteShareFactor*freeCount {
		return true
	}
	// Other goroutines change the site's count meanwhile, and its own connections must still qualify.
	return (isWithinHostShare || hostCount < smallHostCount) && s.evictConnection(siteCount/2)
}
