package grant_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	hubSite          mesh.SiteID = 1
	firstBranchSite  mesh.SiteID = 10
	tickInterval                 = 50 * time.Millisecond
	business, backup             = 3, 7 // priorities
	failedUplink                 = 0
	alternatives                 = mesh.UplinkSet(0b110)
)

// queueModel returns the delay of a link below its capacity, at a utilization of up to 1.
type queueModel func(utilization float64) (delayMs float64)

// trunk is the link behind one of the hub's uplinks.
type trunk struct {
	capacity  units.Rate
	backlogMs float64
	// peakUtilization is the highest so far.
	peakUtilization float64
}

type testFlow struct {
	id       uint64
	priority int
	rate     units.Rate
	uplink   mesh.UplinkIndex
	moveTime mesh.Time
}

// branch is a sender. It is the grant.Peers of its holder.
type branch struct {
	*grant.Holder
	network      *network
	site         mesh.SiteID
	featureLevel config.FeatureLevel // of the hub
	clockOffset  time.Duration
	flows        []testFlow
}

func (b *branch) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel { return b.featureLevel }

func (b *branch) Send(_ mesh.Time, _ mesh.Path, _ mesh.Urgency, message []byte) bool {
	b.network.requests = append(b.network.requests, sentMessage{b.site, slices.Clone(message)})
	return true
}

type sentMessage struct {
	branchSite mesh.SiteID
	message    []byte
}

// network is a hub with three uplinks and its branches. A message takes one tick. It is the grant.Sender of the hub's issuers.
type network struct {
	now    mesh.Time
	random *rand.Rand
	model  queueModel
	trunks [3]trunk

	ramp     *grant.Ramp
	issuers  []*grant.Issuer
	meters   []*grant.QueueMeter
	branches []*branch

	// readInterval is that of the data plane's counters, or 0 for every tick.
	readInterval time.Duration
	readTime     mesh.Time

	hasFailed, dropsGrants bool
	requests, grants       []sentMessage
	requestCount           int
}

// newNetwork returns a network that has run for 8 s. Uplink 0 carries 120 Mbit/s, a fifth of it business, and the others 30 each.
func newNetwork(tb testing.TB, shardCount int, model queueModel, capacities [2]units.Rate) *network {
	const branchCount = 120
	n := &network{now: mesh.Time(time.Hour), random: rand.New(rand.NewPCG(1, 2)), model: model, ramp: grant.NewRamp(shardCount)}
	n.trunks = [3]trunk{{capacity: 240 * units.Mbit}, {capacity: capacities[0]}, {capacity: capacities[1]}}
	for index := range shardCount {
		n.issuers, n.meters = append(n.issuers, grant.NewIssuer(n.ramp, index, n)), append(n.meters, grant.NewQueueMeter())
	}
	active := configtest.New(tb, 5)
	for index := range mesh.SiteID(branchCount) {
		b := &branch{network: n, site: firstBranchSite + index, featureLevel: 5, clockOffset: time.Duration(n.random.Int64N(int64(time.Hour)))}
		b.Holder = grant.NewHolder(b, active, tickInterval)
		b.flows = []testFlow{
			{id: 1, priority: business, rate: 200 * units.Kbit}, {id: 2, priority: backup, rate: 400 * units.Kbit},
			{id: 3, priority: backup, rate: 400 * units.Kbit}, {id: 4, priority: backup, rate: 500 * units.Kbit, uplink: 1 + mesh.UplinkIndex(index/4%2)},
		}
		n.branches = append(n.branches, b)
	}
	n.runFor(8 * time.Second)
	return n
}

func (n *network) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, message []byte) bool {
	if !n.dropsGrants {
		n.grants = append(n.grants, sentMessage{path.Site, slices.Clone(message)})
	}
	return true
}

func (n *network) runFor(duration time.Duration) {
	for range duration / tickInterval {
		n.now = n.now.Add(tickInterval)
		requests, grants := n.requests, n.grants
		n.requests, n.grants, n.requestCount = nil, nil, n.requestCount+len(requests)
		n.measureTrunks()
		for _, sent := range requests {
			n.issuers[int(sent.branchSite)%len(n.issuers)].HandleRequest(n.now, n.now, mesh.Path{Site: sent.branchSite}, sent.message)
		}
		for _, sent := range grants {
			n.branches[sent.branchSite-firstBranchSite].HandleGrant(n.now, hubSite, sent.message)
		}
		for _, b := range n.branches {
			if n.hasFailed {
				b.moveFlows(n.now)
			}
			b.SendRequests(n.now)
		}
	}
}

// measureTrunks advances the queues, and runs a tick of the hub.
func (n *network) measureTrunks() {
	var loads [mesh.MaxUplinks]grant.Load
	for _, b := range n.branches {
		for _, f := range b.flows {
			loads[f.uplink].Rate += f.rate
		}
	}
	n.ramp.SetLoads(n.now, &loads)
	var delays [len(n.trunks)]float64
	for index := range n.trunks {
		t := &n.trunks[index]
		utilization := float64(loads[index].Rate) / float64(t.capacity)
		t.backlogMs = min(max(t.backlogMs+(utilization-1)*units.ToMilliseconds(tickInterval), 0), 100)
		t.peakUtilization, delays[index] = max(t.peakUtilization, utilization), t.backlogMs+n.model(min(utilization, 1))
	}
	if n.now.Sub(n.readTime) >= n.readInterval {
		n.readCounters(&delays)
	}
	for index, issuer := range n.issuers {
		issuer.Tick(n.now, new(n.meters[index].Measure(n.now)))
	}
}

// readCounters passes a sample of each path to the hub's meters. delays holds the queue delay of each trunk in ms.
func (n *network) readCounters(delays *[3]float64) {
	for _, b := range n.branches {
		for uplink := range mesh.UplinkIndex(len(n.trunks)) {
			if slices.ContainsFunc(b.flows, func(f testFlow) bool { return f.uplink == uplink }) && (uplink != failedUplink || !n.hasFailed) {
				transit := b.clockOffset + time.Duration((delays[uplink]+n.random.NormFloat64()/2)*float64(time.Millisecond))
				sample := mesh.DataSample{StartTime: n.readTime, EndTime: n.now, DelayCount: 4, Transit: transit}
				n.meters[int(b.site)%len(n.meters)].AddSample(mesh.Path{Site: b.site, Local: uplink}, &sample)
			}
		}
	}
	n.readTime = n.now
}

// moveFlows does what the steering does for the flows on a failed uplink, but has no deadline.
func (b *branch) moveFlows(now mesh.Time) {
	held := b.GetGrant(now, hubSite)
	for index := range b.flows {
		switch f := &b.flows[index]; {
		case f.uplink != failedUplink:
		case grant.Hash(b.site, f.id) < held.GetShare(f.priority):
			f.uplink, f.moveTime = held.Uplink, now
		case b.IsRequestDue(now, hubSite, f.priority, alternatives):
			demand := wire.Demand{Uplinks: alternatives}
			grant.AddFlow(&demand, f.rate, grant.Hash(b.site, f.id))
			b.AddDemand(mesh.Path{Site: hubSite}, f.priority, demand)
		}
	}
}

// failUplink runs for 3 s after a failure. It returns by priority when the last flow moved, or a longer time if one has not.
func (n *network) failUplink() (durations [mesh.PriorityCount]time.Duration) {
	n.hasFailed = true
	startTime := n.now
	n.runFor(3 * time.Second)
	for _, b := range n.branches {
		for _, f := range b.flows {
			durations[f.priority] = max(durations[f.priority], f.moveTime.Sub(startTime))
			if f.uplink == failedUplink {
				durations[f.priority] = time.Hour
			}
		}
	}
	return durations
}
