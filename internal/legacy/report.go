package legacy

import (
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

const (
	// reportShardCount spreads the packets of all cores over several locks.
	reportShardCount = 64
	// maxReportCount bounds each list that waits for the core, and the connections of one shard. What exceeds it is reported again.
	maxReportCount = 1 << 14
)

type connectionReport struct {
	key   mesh.ConnectionKey
	group pathgroup.Handle
}

type originReport struct {
	site      mesh.SiteID
	key       mesh.ConnectionKey
	initiator mesh.Initiator
}

// reportQueue takes what the data plane has seen to the core. A connection is reported once per reviewInterval, so the two share no state.
type reportQueue struct {
	shards [reportShardCount]struct {
		mutex    sync.Mutex
		reported map[mesh.ConnectionKey]pathgroup.Handle
	}
	resetTime mesh.Time // of shards; only the core uses it

	hasReports  atomic.Bool
	mutex       sync.Mutex
	connections []connectionReport
	origins     []originReport
}

// addConnection takes a packet in an owned group. Like addOrigin, it reports whether the core must be woken.
func (q *reportQueue) addConnection(key *mesh.ConnectionKey, group pathgroup.Handle) (isFirst bool) {
	shard := &q.shards[(key.LocalPort+key.RemotePort+uint16(key.LocalAddress[15]))%reportShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.reported[*key] == group || len(shard.reported) >= maxReportCount {
		return false
	} else if shard.reported == nil {
		shard.reported = make(map[mesh.ConnectionKey]pathgroup.Handle)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.connections) < maxReportCount {
		shard.reported[*key], q.connections = group, append(q.connections, connectionReport{*key, group})
	}
	return !q.hasReports.Swap(true)
}

func (q *reportQueue) addOrigin(report originReport) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.origins) < maxReportCount {
		q.origins = append(q.origins, report)
	}
	return !q.hasReports.Swap(true)
}

func (q *reportQueue) takeReports(now mesh.Time) (connections []connectionReport, origins []originReport) {
	if now >= q.resetTime {
		q.resetTime = now.Add(reviewInterval)
		for index := range q.shards {
			shard := &q.shards[index]
			shard.mutex.Lock()
			shard.reported = nil
			shard.mutex.Unlock()
		}
	}
	if q.hasReports.Load() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.hasReports.Store(false)
		connections, origins, q.connections, q.origins = q.connections, q.origins, nil, nil
	}
	return connections, origins
}

func (a *Adapter) takePacketReports(now mesh.Time) {
	if a.packets == nil {
		return
	}
	connections, origins := a.packets.reports.takeReports(now)
	for _, report := range connections {
		if route := a.table.Directory().FindRoute(report.group); route != nil {
			if p := a.findPeer(now, route.Site()); p != nil {
				p.bindConnection(report.key, route)
				p.scheduleService(now)
			}
		}
	}
	for _, report := range origins {
		if p := a.findPeer(now, report.site); p != nil {
			p.applyOrigin(report.key, report.initiator)
			p.scheduleService(now)
		}
	}
}
