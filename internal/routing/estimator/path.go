package estimator

import (
	"cmp"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Estimate is the quality of one path, from samples younger than mesh.MaxMeasurementAge.
type Estimate struct {
	// Mean is the best estimate of the present, and Lower and Upper bound it.
	// Upper.LossPercent is at least OwnLossPercent, which exceeds Mean while the losses may be chance.
	Lower, Mean, Upper policy.Metrics
	// OwnLossPercent is the plain share of the path's own packets that were lost, or their recent share if that is significantly
	// higher. No risk group raises it.
	OwnLossPercent float64
	// QueueDelayMs is the recent growth of the round-trip time on the links that the path shares with others.
	QueueDelayMs float64
	// LossScope is the risk group that is blamed for the loss.
	LossScope Scope
	// HasOverloadEnded is true if the loss came from an overload, and has stopped since the load fell.
	HasOverloadEnded bool
	// SampleCount is the number of round trips. If it is 0, the estimate is void.
	SampleCount int
	OldestTime  mesh.Time
}

// Scope is where on a path a fault is.
type Scope uint8

// The scopes.
const (
	ScopeUnknown Scope = iota
	ScopeLocalUplink
	ScopeRemoteUplink
	ScopeTransit // a trunk, the core or a relay
)

// IsUplink reports whether the fault is on the access line at either end.
func (s Scope) IsUplink() bool { return s == ScopeLocalUplink || s == ScopeRemoteUplink }

// Topology holds the properties of a path that follow from the inventory.
type Topology struct {
	MeteredCount uint8
	// LocalTrunk and NextTrunk are at the two ends of the first leg.
	LocalTrunk, NextTrunk Trunk
	// CrossesRemoteTrunk is true if the last leg enters the remote uplink's region or carrier.
	CrossesRemoteTrunk bool
}

func (t *Topology) crossesLocalTrunk() bool { return t.LocalTrunk != t.NextTrunk }

// Path holds the samples of one path.
type Path struct {
	estimator *Estimator
	path      mesh.Path
	topology  Topology
	groups    *uplinkGroups
	route     *route // of the first leg

	series                    series
	uplinkMember, routeMember member
	latestRoundTripMs         float32
	nextGrowthTime            mesh.Time
	bypassedQueue             bypassedQueue
	starvedQueue              groupEstimate // the lower of the last two values of bypassedQueue, if that is significant

	reportedRoute, reportedQueue groupEstimate // by the remote site
	reportedCounts               reportedCounts
	sent                         reportSummary

	overloadExpiryTime mesh.Time // see SetOverloadEnd

	own        Estimate // from series alone
	ownLoss    [spanCount]lossCount
	expiryTime mesh.Time // of own and ownLoss
	estimate   Estimate
}

// NewPath returns a Path without samples.
func (e *Estimator) NewPath(path mesh.Path, topology Topology) *Path {
	p := &Path{estimator: e, path: path, topology: topology, groups: &e.uplinks[path.Local]}
	p.route = p.groups.findRoute(topology.LocalTrunk, topology.NextTrunk)
	p.uplinkMember = member{source: uint32(path.Site), series: &p.series}
	p.routeMember = p.uplinkMember
	return p
}

// isPooled is false for a relayed path, whose samples include links that are in no local group.
func (p *Path) isPooled() bool { return p.estimator.isPooled && !p.path.IsRelayed() }

func (p *Path) getQueueGroup() *queueGroup {
	if p.topology.crossesLocalTrunk() {
		return &p.groups.trunkQueue
	}
	return &p.groups.localQueue
}

// AddRoundTrip stores a round trip that began at startTime.
func (p *Path) AddRoundTrip(now, startTime mesh.Time, roundTrip time.Duration) {
	roundTripMs := float32(units.ToMilliseconds(roundTrip))
	p.series.addDelays(now, startTime, &delaySamples{roundTrip: newSum(roundTripMs), maxRoundTripMs: roundTripMs})
	p.expiryTime, p.latestRoundTripMs = 0, roundTripMs
	if !p.isPooled() || now < p.nextGrowthTime {
		return
	}
	p.nextGrowthTime = now.Add(shortestSpan) // so that a path with fast probes does not dominate the median
	if baseline, oldestTime := p.series.sumBaseline(now); baseline.count > 0 {
		growthMs := float64(roundTripMs) - baseline.computeMean()
		if now.Sub(p.bypassedQueue.oldestTime) < minBaselineAge { // and so younger than oldestTime
			growthMs += p.bypassedQueue.delayMs
		}
		p.getQueueGroup().addGrowth(growthMs, oldestTime)
	}
}

// AddJitter stores the difference between two consecutive one-way delays, of which the first was taken after startTime.
func (p *Path) AddJitter(now, startTime mesh.Time, direction Direction, difference time.Duration) {
	added, differenceMs := delaySamples{}, units.ToMilliseconds(difference.Abs())
	added.jitter[direction] = newSum(float32(differenceMs))
	p.series.addDelays(now, startTime, &added)
	if differenceMs > p.own.Upper.JitterMs {
		p.expiryTime = 0
	}
}

// AddLoss stores the outcome of packets that were sent after startTime. A negative lostCount retracts losses that were reordering.
func (p *Path) AddLoss(now, startTime mesh.Time, direction Direction, packetCount, lostCount int) {
	added := lossSamples{oldestTime: startTime}
	added.loss[direction] = packetSum{count: float32(packetCount), total: float32(lostCount)}
	p.series.addLoss(now, &added)
	if lostCount != 0 {
		p.expiryTime = 0
	}
	if !p.isPooled() {
		return
	}
	p.groups.uplink.addLoss(now, &p.uplinkMember, &added)
	p.route.addLoss(now, &p.routeMember, &added)
	if p.topology.crossesLocalTrunk() {
		p.groups.trunk.addLoss(now, &p.route.trunkMember, &added)
	}
}

// SetOverloadEnd makes Estimate.HasOverloadEnded true until expiryTime.
func (p *Path) SetOverloadEnd(expiryTime mesh.Time) { p.overloadExpiryTime = expiryTime }

// Estimate returns the path's estimate, which is valid until the next call.
func (p *Path) Estimate(now mesh.Time) *Estimate {
	if now >= p.expiryTime {
		p.updateOwnEstimate(now)
	}
	p.own.HasOverloadEnded = now < p.overloadExpiryTime
	hasReports := p.estimator.reports.Len() > 0 || p.reportedRoute.isValid(now) || p.reportedQueue.isValid(now)
	if !hasReports && !p.estimator.hasFaults {
		return &p.own
	}
	p.estimate = p.own
	p.inheritGroups(now)
	return &p.estimate
}

func (p *Path) updateOwnEstimate(now mesh.Time) {
	pathRuns := p.series.sumRuns(now, WindowDuration)
	window, e := pathRuns.getWindow(), &p.own
	*e = Estimate{SampleCount: int(window.roundTrip.count), OldestTime: now}
	if window.oldestTime != 0 {
		e.OldestTime = window.oldestTime
	}
	p.expiryTime = min(e.OldestTime.Add(WindowDuration), now.Add(time.Second))
	for span := range pathRuns {
		p.ownLoss[span] = pathRuns[span].countLoss()
	}

	e.Mean = policy.Metrics{
		LatencyMs: window.roundTrip.computeMean(), LatencyStddevMs: window.roundTrip.computeStddev(),
		LatencyMaxMs: float64(window.maxRoundTripMs),
		JitterMs:     max(window.jitter[Inbound].computeMean(), window.jitter[Outbound].computeMean()),
		LossPercent:  100 * max(0, window.loss[Inbound].computeMean(), window.loss[Outbound].computeMean()),
		MeteredCount: float64(p.topology.MeteredCount),
	}
	if p.path.IsRelayed() {
		e.Mean.RelayCount = 1
	}
	if e.Mean.LossPercent > 0 {
		e.Mean.LossStddevPercent = p.series.computeLossStddev(now)
	}
	e.Lower, e.Upper, e.OwnLossPercent = e.Mean, e.Mean, e.Mean.LossPercent
	if p.estimator.isPooled {
		e.addBounds(&pathRuns)
		// A test multiplies the samples of a spike, which would stay significant after its end.
		e.Lower.LatencyMs = min(e.Lower.LatencyMs, float64(p.latestRoundTripMs)+delayScore*e.Lower.JitterMs)
	}
}

// addBounds replaces the means over the window with the intervals of selectRun.
func (e *Estimate) addBounds(pathRuns *runs) {
	// Until a path has shown its own noise, that of a wireless link is assumed.
	const unknownNoiseShare = 0.1
	noiseMs := max(e.Mean.JitterMs, unknownNoiseShare*e.Mean.LatencyMs/float64(max(e.SampleCount, 1)))
	latency, _ := selectRun(func(span int) Interval { return boundMean(pathRuns[span].roundTrip, noiseMs) })
	// The newest round trips are too few to be more than a spike, but the path is no better than they show.
	for span := range pathRuns {
		if newest := pathRuns[span].roundTrip; newest.count > 0 {
			margin := delayScore * noiseMs / math.Sqrt(float64(newest.count))
			latency.Mean = max(latency.Mean, newest.computeMean()-2*margin)
			latency.Upper = max(latency.Upper, newest.computeMean()-margin)
			break
		}
	}
	var jitter Interval
	for direction := range 2 {
		interval, _ := selectRun(func(span int) Interval {
			differences := pathRuns[span].jitter[direction]
			return boundMean(differences, 0.75*differences.computeMean()) // the deviation of a half-normal variable
		})
		newestMs := pathRuns[0].jitter[direction].computeMean() - delayScore*interval.Mean
		jitter = Interval{max(jitter.Lower, interval.Lower), max(jitter.Mean, interval.Mean), max(jitter.Upper, interval.Upper, newestMs)}
	}
	var loss Interval
	if e.Mean.LossPercent > 0 {
		loss, _ = selectRun(func(span int) Interval { return boundWorseLoss(pathRuns[span].listLossViews()) })
	}
	e.Lower.LatencyMs, e.Mean.LatencyMs, e.Upper.LatencyMs = latency.Lower, latency.Mean, latency.Upper
	e.Lower.JitterMs, e.Mean.JitterMs, e.Upper.JitterMs = jitter.Lower, jitter.Mean, jitter.Upper
	e.Lower.LossPercent, e.Mean.LossPercent, e.OwnLossPercent = loss.Lower, loss.Mean, max(e.OwnLossPercent, loss.Mean)

	// One outlier raises the fluctuation variables, but not the bounds of jitter and loss.
	e.Lower.LatencyStddevMs = min(e.Mean.LatencyStddevMs, jitter.Lower)
	e.Lower.LatencyMaxMs = min(e.Mean.LatencyMaxMs, latency.Lower+2*e.Lower.LatencyStddevMs)
	e.Lower.LossStddevPercent = min(e.Mean.LossStddevPercent, loss.Lower)
	if loss.Mean == 0 {
		e.Mean.LossStddevPercent = 0
	}
}

// computeLossStddev returns the standard deviation of the worse direction's loss over one-second buckets.
func (s *series) computeLossStddev(now mesh.Time) (percent float64) {
	var seconds [mesh.MaxMeasurementAge / time.Second]lossSamples
	for index := range s.buckets {
		if existing := &s.buckets[index]; !existing.isExpired(now) {
			seconds[max(0, now.Sub(existing.startTime))/time.Second].addLoss(&existing.lossSamples)
		}
	}
	for direction := range 2 {
		var percents sum
		for index := range seconds {
			if packets := seconds[index].loss[direction]; packets.count > 0 {
				percents.add(newSum(100 * max(0, packets.total) / packets.count))
			}
		}
		percent = max(percent, percents.computeStddev())
	}
	return percent
}

// inheritGroups applies the estimates of the path's risk groups at both ends, the widest first.
func (p *Path) inheritGroups(now mesh.Time) {
	remote := cmp.Or(p.estimator.reports.Get(p.path.Site), &emptyReport)
	p.inheritLoss(now, &p.groups.pooled.uplink, ScopeLocalUplink)
	p.inheritLoss(now, &remote.uplinks[p.path.Remote], ScopeRemoteUplink)
	if p.topology.crossesLocalTrunk() {
		p.inheritLoss(now, &p.groups.pooled.trunk, ScopeTransit)
		p.inheritLoss(now, &p.groups.reportedTrunk, ScopeTransit)
	}
	if p.topology.CrossesRemoteTrunk {
		p.inheritLoss(now, &remote.trunks[p.path.Remote], ScopeTransit)
	}
	p.inheritLoss(now, &p.route.estimate, ScopeTransit)
	p.inheritLoss(now, &p.reportedRoute, ScopeTransit)
	if relay := p.estimator.reports.Get(p.path.Relay); relay != nil {
		p.inheritLoss(now, &relay.uplinks[p.path.RelayIn], ScopeTransit)
		p.inheritLoss(now, &relay.uplinks[p.path.RelayOut], ScopeTransit)
		if p.topology.crossesLocalTrunk() { // Otherwise the relay is behind the same trunk.
			p.inheritLoss(now, &relay.trunks[p.path.RelayIn], ScopeTransit)
		}
		if p.topology.CrossesRemoteTrunk {
			p.inheritLoss(now, &relay.trunks[p.path.RelayOut], ScopeTransit)
		}
	}
	p.inheritQueue(now, new(p.estimateLocalQueue(now)))
	p.inheritQueue(now, &p.reportedQueue)
}

// estimateLocalQueue returns the growth of the queues at the local end of the path.
func (p *Path) estimateLocalQueue(now mesh.Time) groupEstimate {
	measured := p.getQueueGroup().estimate
	if p.topology.crossesLocalTrunk() {
		measured.adoptIfWorse(now, &p.groups.dataQueue)
	}
	measured.adoptIfWorse(now, &p.starvedQueue)
	if measured.isValid(now) && measured.Lower >= p.groups.loadDelayMs {
		return measured
	}
	return groupEstimate{Interval: Interval{Lower: p.groups.loadDelayMs, Mean: p.groups.loadDelayMs}, oldestTime: now}
}

// inheritLoss raises the path's loss to that of a group. A path certainly crosses its uplinks, but
// the inventory's regions and carriers are only hints, so its own samples overrule the other groups.
func (p *Path) inheritLoss(now mesh.Time, group *groupEstimate, scope Scope) {
	if !group.isValid(now) || scope == ScopeTransit && p.ownLoss[group.span].contradicts(group.Lower) {
		return
	}
	e := &p.estimate
	if e.LossScope == ScopeUnknown && 2*group.Mean > e.Lower.LossPercent {
		e.LossScope = scope
	}
	e.Lower.LossPercent = max(e.Lower.LossPercent, group.Lower)
	e.Mean.LossPercent = max(e.Mean.LossPercent, group.Mean)
	e.Upper.LossPercent = max(e.Upper.LossPercent, group.Mean)
	e.OldestTime = min(e.OldestTime, group.oldestTime)
}

func (p *Path) inheritQueue(now mesh.Time, group *groupEstimate) {
	if group.isValid(now) {
		p.estimate.QueueDelayMs = max(p.estimate.QueueDelayMs, group.Mean)
		p.estimate.OldestTime = min(p.estimate.OldestTime, group.oldestTime)
	}
}
