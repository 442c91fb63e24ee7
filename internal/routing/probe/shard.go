package probe

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxTickBatchSize bounds the paths that share one clock reading, each of which may send a burst of probes.
// The time until the last of them leaves looks like latency, and the sockets are not read meanwhile.
const maxTickBatchSize = 256 / burstProbeCount

// DeadlineGranularity is the least time between two wake-ups for timeouts, because a hub's paths time out one by one.
const DeadlineGranularity = 5 * time.Millisecond

// maxBufferedStall is the longest stall after which the socket buffers are assumed to have dropped nothing.
const maxBufferedStall = time.Second

// Sender transmits probes within the budget of their receiver.
type Sender interface {
	// SendProbe transmits message once on path, and reports whether it could.
	SendProbe(now mesh.Time, path mesh.Path, urgency mesh.Urgency, class mesh.MessageClass, message []byte) bool
	HasBudget(now mesh.Time, path mesh.Path, class mesh.MessageClass) bool
	// IsBusy reports whether the budgets may keep the remote site from probing path as fast as it is asked to.
	IsBusy(path mesh.Path) bool
	// HasBacklog reports whether the latest probe of site said that it reads its packets late.
	HasBacklog(site mesh.SiteID) bool
}

// Options configures a Shard. Every field but IdleProbeInterval, IsCongested, IsForeign and OnDataSample is required.
type Options struct {
	Site         mesh.SiteID
	Config       *config.Config
	TickInterval time.Duration
	Random       *rand.Rand
	Sender       Sender
	Estimator    *estimator.Estimator
	// MissCount missed probes start a test. A value above 1 is for the baseline strategies, whose paths also share no evidence.
	MissCount int
	// IdleProbeInterval is that of the unmetered tunnels at RateIdle. If it is 0, it depends on whether a data plane is set.
	IdleProbeInterval time.Duration
	// IsCongested is optional. It only lowers the rate of probes, so it may remember more than a window (P4).
	IsCongested func(now mesh.Time, path mesh.Path) bool
	// IsForeign reports whether site belongs to another Shard. It may be nil if there is none.
	IsForeign func(site mesh.SiteID) bool
	// OnDataSample receives each reading of the counters of a path that carries flows. It may be nil.
	OnDataSample func(now mesh.Time, path mesh.Path, sample mesh.DataSample)
	// Prefetch, if not nil, prefetches what the other layers will read for work on path.
	Prefetch func(path mesh.Path, work Work, depth prefetch.Depth)

	// The callbacks must not call the Shard.
	OnStateChange  func(now mesh.Time, monitor *Monitor)
	OnTestPassed   func()
	OnUplinkChange func(now mesh.Time, uplink mesh.UplinkIndex, isUp bool)
	OnPeerVersion  func(now mesh.Time, site mesh.SiteID, version uint64)
}

// Shard schedules the probes to some of a gateway's peers and holds their results. It judges the local uplinks by those peers alone.
type Shard struct {
	options   Options
	config    *config.Config
	site      *config.Site
	estimator *estimator.Estimator
	dataPlane mesh.DataPlane // may be nil

	peersByID mesh.SiteMap[Peer]
	peers     []*Peer
	monitors  []*Monitor
	workTimes []mesh.Time // indexed like monitors, so that a tick touches only the monitors that have work

	uplinks          [mesh.MaxUplinks]uplinkState
	announcedStatus  wire.UplinkStatus
	exhaustedUplinks mesh.UplinkSet    // see SetCopyStates
	withdrawals      []wire.Withdrawal // of the local site, the most severe first

	onSuspicion       func(now mesh.Time, monitor *Monitor, suspicion Suspicion) // may be nil
	streamGroups      []*streamGroup
	streamGroupsByKey map[streamGroupKey]*streamGroup

	testedMonitors []*Monitor // those with a running test, which cannot wait for a tick
	testDeadline   mesh.Time
	budget         budget
	lateness       lateness
	isolation      isolationTest

	tickTime        mesh.Time  // the scheduled time of the latest tick
	tickCursor      int        // the index of the next monitor that the tick visits
	expiredMonitors []*Monitor // found in the current tick, which removes them at its end
	lastContactTime mesh.Time
	backlogTime     mesh.Time     // when the sockets may last have overflowed
	stallTime       mesh.Time     // the end of the latest stall
	resumeTime      mesh.Time     // the start, or the end of the latest stall beyond maxBufferedStall
	stallDuration   time.Duration // of all stalls
	pauseEndTime    mesh.Time     // of the latest stall between minSubtractedPause and maxBufferedStall
	pauseDuration   time.Duration // of that stall
	moveDuration    time.Duration // see Prober.SetMoveDuration

	buffer       []byte
	reportBuffer []wire.Report
}

// NewShard returns a Shard whose first tick is at now. options.Config must contain options.Site.
func NewShard(now mesh.Time, options Options) *Shard {
	p := &Shard{
		options: options, config: options.Config, site: options.Config.Site(options.Site), estimator: options.Estimator,
		testDeadline: mesh.Never, tickTime: now, resumeTime: now, streamGroupsByKey: map[streamGroupKey]*streamGroup{},
	}
	p.budget.refill(0, 0)
	return p
}

// Site returns the inventory entry of the local site.
func (p *Shard) Site() *config.Site { return p.site }

// TickInterval returns Options.TickInterval.
func (p *Shard) TickInterval() time.Duration { return p.options.TickInterval }

// Monitors returns the monitors of all peers. The slice is valid until the next ContinueTick or SetConfig.
func (p *Shard) Monitors() []*Monitor { return p.monitors }

// SetConfig activates next. It removes the monitors of the paths that next removes, or whose uplinks it replaces.
func (p *Shard) SetConfig(now mesh.Time, next *config.Config) {
	previous := p.config
	p.config = next
	if next.SharesInventory(previous) {
		return
	}
	if site := next.Site(p.options.Site); site != nil {
		p.site = site
	}
	for _, monitor := range p.monitors {
		switch attributes, ok := p.DescribePath(monitor.Path); {
		case ok && attributes == monitor.Attributes:
		case ok && listUplinkNames(previous, p.site.ID, monitor.Path) == listUplinkNames(next, p.site.ID, monitor.Path):
			// The links are the same, so the detector's evidence holds. The samples belong to other risk groups.
			monitor.Attributes, monitor.samples = attributes, p.estimator.NewPath(monitor.Path, attributes.Topology)
		default:
			monitor.isRemoved = true
		}
	}
	p.deleteRemovedMonitors(now)
	for _, peer := range p.peers {
		peer.Site = next.Site(peer.Site.ID)
		if peer.fastest != nil && peer.fastest.IsFallback() {
			peer.fastest = nil
		}
		if peer.activeUntil > now {
			p.addUnmeteredTunnels(peer.Site)
		}
	}
}

// StartTick begins the routine work of the tick that was scheduled for tickTime. ContinueTick does it.
func (p *Shard) StartTick(tickTime mesh.Time) {
	p.budget.refill(tickTime.Sub(p.tickTime), min(len(p.monitors), maxBudgetPathsPerPeer*len(p.peers)))
	p.tickTime, p.tickCursor = tickTime, 0
}

// ContinueTick sends scheduled probes and looks for overdue ones, on at most maxTickBatchSize paths.
// It reports whether the tick is complete.
func (p *Shard) ContinueTick(now mesh.Time) bool {
	p.prefetchBatch(now)
	for batchSize := 0; p.tickCursor < len(p.workTimes); p.tickCursor++ {
		if now < p.workTimes[p.tickCursor] {
			continue
		}
		batchSize++
		if batchSize > maxTickBatchSize {
			return false
		}
		p.serviceMonitor(now, p.monitors[p.tickCursor])
	}
	if len(p.expiredMonitors) > 0 {
		for _, monitor := range p.expiredMonitors { // A flow may have come to need it since an earlier batch of this tick.
			monitor.isRemoved = monitor.isRemoved || monitor.hasExpired(now)
		}
		p.deleteRemovedMonitors(now)
	}
	p.reviewStreamGroups(now)
	if p.estimator.Update(now) {
		p.sendUnsentReports(now)
	}
	return true
}

// IsTickOverdue reports whether the current tick has overrun its interval.
func (p *Shard) IsTickOverdue(now mesh.Time) bool {
	return now.Sub(p.tickTime) >= p.options.TickInterval
}

// serviceMonitor does the routine work of one path that is due.
func (p *Shard) serviceMonitor(now mesh.Time, monitor *Monitor) {
	p.sampleData(now, monitor)
	if now >= monitor.inbound.settleTime {
		lostCount := monitor.inbound.settleGaps()
		monitor.recordInboundLoss(now, monitor.inbound.gapStartTime, lostCount, lostCount)
		monitor.inbound.startSettling(now.Add(monitor.getReorderTime()))
	}
	if now > monitor.dueTime {
		p.reviewArrival(now, monitor)
	}
	if now >= monitor.nextSendTime {
		p.sendScheduledProbe(now, monitor)
	}
	p.updateWorkTime(monitor)
}

// sendUnsentReports sends the estimates that have risen to the peers whose flows they may steer.
func (p *Shard) sendUnsentReports(now mesh.Time) {
	for _, monitor := range p.monitors {
		if monitor.demand.announcedRate == RateNone {
			continue
		}
		ofSite, ofPath := monitor.samples.HasUnsentReport(now)
		if ofPath && monitor.Peer.ownsFlows() || ofSite && (monitor.demand.isInUseByPeer || monitor == monitor.Peer.fastest) {
			p.sendReportNotice(now, monitor)
		}
	}
}

// updateWorkTime must follow every change that gives monitor earlier work in a tick.
func (p *Shard) updateWorkTime(monitor *Monitor) {
	workTime := min(monitor.nextSendTime, monitor.dueTime, monitor.inbound.settleTime)
	if monitor.data != nil {
		workTime = min(workTime, monitor.data.nextReadTime)
	} else if p.dataPlane != nil && monitor.CarriesFlows() {
		workTime = 0
	}
	p.workTimes[monitor.index] = workTime
}

// Advance runs the tests that are due.
func (p *Shard) Advance(now mesh.Time) {
	if now < p.testDeadline {
		return
	}
	deadline := mesh.Never
	for index := range mesh.UplinkIndex(len(p.uplinks)) {
		deadline = min(deadline, p.advanceUplinkTest(now, index))
	}
	p.testedMonitors = slices.DeleteFunc(p.testedMonitors, func(monitor *Monitor) bool {
		if monitor.isTesting() {
			deadline = min(deadline, p.advanceTest(now, monitor))
		}
		monitor.isListed = monitor.isTesting()
		return !monitor.isListed
	})
	p.testDeadline = max(deadline, now.Add(DeadlineGranularity))
	if p.TimeoutMargin(now) > 2*p.options.TickInterval {
		p.testDeadline = max(deadline, p.tickTime.Add(p.options.TickInterval))
	}
}

// NextDeadline returns when Advance next has work.
func (p *Shard) NextDeadline() mesh.Time { return p.testDeadline }

// HandleStall keeps timeouts from counting the duration in which the gateway did not run. It must precede the queued packets.
func (p *Shard) HandleStall(now mesh.Time, duration time.Duration) {
	p.stallTime, p.stallDuration = now, p.stallDuration+duration
	for index := range p.uplinks {
		p.uplinks[index].postpone(duration)
	}
	if duration < maxBufferedStall {
		// The socket buffers have kept every answer, but the last requests may have left late.
		for _, monitor := range p.testedMonitors {
			monitor.postpone(duration)
		}
		if duration >= minSubtractedPause { // The gateway may have slept for one tick of it.
			p.pauseEndTime, p.pauseDuration = now, duration-p.options.TickInterval
		}
		return
	}
	p.resumeTime = now
	for _, monitor := range p.monitors {
		monitor.dueTime, monitor.unacknowledgedTime, monitor.data = mesh.Never, 0, nil
		monitor.inbound.discardGaps()
		previous := monitor.state
		monitor.discardEvidence()
		if monitor.isInUse() && monitor.state == StateDown { // Only a new test may move its flows (P4).
			monitor.state = StateUnknown
		}
		p.handleTransition(now, monitor, previous)
		if monitor.isInUse() {
			p.Test(now, monitor)
		}
	}
}

// HandleBacklog notes that a datagram has waited so long that the sockets may have dropped others.
func (p *Shard) HandleBacklog(now mesh.Time) { p.backlogTime = now }

// RecordContact notes a packet of any peer.
func (p *Shard) RecordContact(now mesh.Time) { p.lastContactTime = now }

// ProbingDuration returns for how long after since the gateway has probed without a stall.
func (p *Shard) ProbingDuration(now, since mesh.Time) time.Duration {
	return min(now, p.tickTime).Sub(max(since, p.resumeTime))
}

func (p *Shard) deleteRemovedMonitors(now mesh.Time) {
	p.expiredMonitors, p.tickCursor = nil, 0
	isRemoved := func(monitor *Monitor) bool { return monitor.isRemoved }
	for _, monitor := range p.monitors {
		if monitor.isRemoved {
			previous := monitor.state
			monitor.detector = detector{}
			p.handleTransition(now, monitor, previous)
			monitor.Peer.monitors = slices.DeleteFunc(monitor.Peer.monitors, isRemoved)
			if !monitor.Path.IsRelayed() {
				*monitor.Peer.getTunnelSlot(monitor.Path) = nil
			}
		}
	}
	p.monitors = slices.DeleteFunc(p.monitors, isRemoved)
	for index, monitor := range p.monitors {
		p.workTimes[index], monitor.index = p.workTimes[monitor.index], index
	}
	p.workTimes = p.workTimes[:len(p.monitors)]
	p.peers = slices.DeleteFunc(p.peers, func(peer *Peer) bool {
		if len(peer.monitors) == 0 {
			p.peersByID.Delete(peer.Site.ID)
		}
		return len(peer.monitors) == 0
	})
}
