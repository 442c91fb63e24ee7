// Package probe measures paths and decides whether they deliver.
//
// Both ends of a path send probes on their own schedules. Each probe echoes the
// newest one received and announces when the next is due, so one packet per
// interval in each direction gives both ends latency, jitter, loss and a proof of
// liveness. A probe that is overdue or unacknowledged starts a check, a train of
// requests that ends in a proof or a verdict (check.go). Misses on several paths
// of one uplink give a verdict for the whole uplink (uplink.go).
//
// The package does no I/O and is not safe for concurrent use.
package probe

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxTickBatchSize bounds the probes that share one clock reading. The time until the last of them leaves looks like latency.
const maxTickBatchSize = 256

// maxBufferedStall is the longest stall after which the socket buffers are assumed to have dropped nothing.
const maxBufferedStall = time.Second

// Sender transmits a message once on path, and reports whether it could.
type Sender interface {
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
}

// PathObserver pools the samples of one path, and produces and consumes the reports that its probes carry.
type PathObserver interface {
	ObserveDelay(now mesh.Time, roundTrip time.Duration)
	ObserveLoss(sampleTime mesh.Time, sample LossSample)
	// ObserveReport receives the peer's report, which was sent after minSendTime.
	ObserveReport(minSendTime mesh.Time, report wire.Report)
	BuildReport(now mesh.Time) wire.Report
}

// Options configures a Prober. Every field but Conventional and IdleProbeInterval is required.
type Options struct {
	Site         mesh.SiteID
	Config       *config.Config
	TickInterval time.Duration
	Random       *rand.Rand
	Sender       Sender
	// Conventional starts a check after three missed probes instead of one, and gives no uplink verdicts.
	Conventional bool
	// WaitsForTrain gives no verdict on a path in use before its whole train has timed out.
	WaitsForTrain bool
	// IdleProbeInterval applies to the unmetered tunnels without flows to sites that are not relays. 0 selects
	// MinIdleProbeInterval. The maximum saves over a quarter of a branch's packets, but a new flow then often waits
	// a round trip or takes a costlier path. It is for hosts that are short of CPU (journal/scale.md).
	IdleProbeInterval time.Duration

	NewObserver func(monitor *Monitor) PathObserver
	// The callbacks must not call the Prober.
	OnStateChange  func(now mesh.Time, monitor *Monitor)
	OnCheckPassed  func()
	OnUplinkChange func(now mesh.Time, uplink mesh.UplinkIndex, isUp bool)
	OnPeerVersion  func(now mesh.Time, site mesh.SiteID, version uint64)
}

// Prober schedules the probes of one gateway and holds their results.
type Prober struct {
	options Options
	config  *config.Config
	site    *config.Site

	peersByID   mesh.SiteMap[Peer]
	peers       []*Peer
	monitors    []*Monitor
	dueTimes    []mesh.Time // indexed like monitors, so that a tick touches only the monitors that have work
	uplinks     [mesh.MaxUplinks]uplinkState
	status      wire.UplinkStatus
	withdrawals []wire.Withdrawal // of the local site, the most severe first
	isolation   isolationTest

	watchedMonitors []*Monitor // those that cannot wait for a tick: they are being checked, or streaming
	budget          budget
	checkDeadline   mesh.Time

	tickTime        mesh.Time // the scheduled time of the latest tick
	tickCursor      int       // the index of the next monitor that the tick visits
	hasRemovals     bool
	lastContactTime mesh.Time
	stallTime       mesh.Time      // the end of the latest stall
	resumeTime      mesh.Time      // the start, or the end of the latest stall beyond maxBufferedStall
	dataPlane       mesh.DataPlane // nil without a forwarder
	buffer          []byte
}

// New returns a Prober whose first tick is at now. options.Config must contain options.Site.
func New(now mesh.Time, options Options) *Prober {
	options.IdleProbeInterval = cmp.Or(options.IdleProbeInterval, MinIdleProbeInterval)
	return &Prober{
		options:       options,
		config:        options.Config,
		site:          options.Config.Site(options.Site),
		checkDeadline: mesh.Never,
		tickTime:      now,
		resumeTime:    now,
	}
}

// Site returns the inventory entry of the local site.
func (p *Prober) Site() *config.Site { return p.site }

// TickInterval returns Options.TickInterval.
func (p *Prober) TickInterval() time.Duration { return p.options.TickInterval }

// Monitors returns the monitors of all peers. The slice is valid until the next ContinueTick or SetConfig.
func (p *Prober) Monitors() []*Monitor { return p.monitors }

// SetConfig activates next. It removes the monitors of the paths that next removes or redefines.
func (p *Prober) SetConfig(now mesh.Time, next *config.Config) {
	previous := p.config
	if p.config = next; next.SharesInventory(previous) {
		return
	}
	if site := next.Site(p.options.Site); site != nil {
		p.site = site
	}
	for _, monitor := range p.monitors {
		if attributes, ok := p.DescribePath(monitor.Path); !ok || attributes != monitor.Attributes {
			monitor.isRemoved = true
		}
	}
	p.deleteRemovedMonitors(now)
	for _, peer := range p.peers {
		p.setPeerSite(peer, next.Site(peer.Site.ID))
		if peer.activeUntil > now {
			p.addUnmeteredTunnels(peer.Site)
		}
	}
}

// StartTick begins the routine work of the tick that was scheduled for tickTime. ContinueTick does it.
func (p *Prober) StartTick(tickTime mesh.Time) {
	p.budget.refill(tickTime.Sub(p.tickTime), len(p.monitors))
	p.tickTime, p.tickCursor = tickTime, 0
}

// ContinueTick sends scheduled probes and looks for overdue ones, on at most maxTickBatchSize paths.
// A tick that has overrun its interval is finished at once. It reports whether the tick is complete.
func (p *Prober) ContinueTick(now mesh.Time) bool {
	for batchSize := 0; p.tickCursor < len(p.dueTimes); p.tickCursor++ {
		if now < p.dueTimes[p.tickCursor] {
			continue
		}
		if batchSize++; batchSize > maxTickBatchSize && now.Sub(p.tickTime) < p.options.TickInterval {
			return false
		}
		monitor := p.monitors[p.tickCursor]
		if now > monitor.overdueTime {
			p.handleOverdueProbe(now, monitor)
		}
		if now >= monitor.nextSendTime {
			p.sendScheduledProbe(now, monitor)
			p.hasRemovals = p.hasRemovals || monitor.isRemoved
		}
		if now >= monitor.inbound.settleTime {
			monitor.recordLoss(now, LossSample{Inbound: monitor.inbound.settleGaps()})
		}
		p.updateDueTime(monitor)
	}
	if p.hasRemovals {
		p.deleteRemovedMonitors(now)
	}
	return true
}

// updateDueTime must follow every change that gives monitor earlier work in a tick.
func (p *Prober) updateDueTime(monitor *Monitor) {
	p.dueTimes[monitor.index] = min(monitor.nextSendTime, monitor.overdueTime, monitor.inbound.settleTime)
}

// Advance runs the checks that are due.
func (p *Prober) Advance(now mesh.Time) {
	if now < p.checkDeadline {
		return
	}
	deadline := mesh.Never
	for index := range p.uplinks {
		deadline = min(deadline, p.advanceUplinkCheck(now, mesh.UplinkIndex(index)))
	}
	p.watchedMonitors = slices.DeleteFunc(p.watchedMonitors, func(monitor *Monitor) bool {
		isStreaming := monitor.isStreaming(now) && !monitor.isRemoved
		if isStreaming {
			deadline = min(deadline, p.handleOverdueProbe(now, monitor))
		}
		if monitor.IsChecking() {
			deadline = min(deadline, p.advanceCheck(now, monitor))
		}
		monitor.isListed = isStreaming || monitor.IsChecking()
		return !monitor.isListed
	})
	p.checkDeadline = max(deadline, now.Add(checkGranularity))
	if p.isOverloaded() {
		p.checkDeadline = max(deadline, p.tickTime.Add(p.options.TickInterval))
	}
}

// NextDeadline returns when Advance next has work.
func (p *Prober) NextDeadline() mesh.Time { return p.checkDeadline }

// HandleStall keeps verdicts from resting on the duration in which the gateway
// did not run. Call it before the queued packets are handled.
func (p *Prober) HandleStall(now mesh.Time, duration time.Duration) {
	p.stallTime = now
	p.budget.falseSuspicions += toleratedSuspicions / 2
	for index := range p.uplinks {
		p.uplinks[index].check = uplinkCheck{}
	}
	if duration >= maxBufferedStall {
		p.discardEvidence(now)
		return
	}
	// The socket buffers have kept every answer, but the last requests may have left late.
	for _, monitor := range p.watchedMonitors {
		monitor.check.postpone(duration)
	}
}

func (p *Prober) discardEvidence(now mesh.Time) {
	p.resumeTime = now
	for _, monitor := range p.monitors {
		monitor.overdueTime, monitor.unacknowledgedTime = mesh.Never, 0
		monitor.inbound.discardGaps()
		if monitor.state == StateFailed {
			p.setState(now, monitor, StateDown)
		}
		monitor.check = check{} // the selector or the next miss starts another
	}
}

// RecordContact notes an authenticated packet of any protocol.
func (p *Prober) RecordContact(now mesh.Time) { p.lastContactTime = now }

// ProbingDuration returns for how long after since the gateway has probed without a stall.
func (p *Prober) ProbingDuration(now, since mesh.Time) time.Duration {
	return min(now, p.tickTime).Sub(max(since, p.resumeTime))
}

func (p *Prober) deleteRemovedMonitors(now mesh.Time) {
	p.hasRemovals, p.tickCursor = false, 0
	isRemoved := func(monitor *Monitor) bool { return monitor.isRemoved }
	for _, monitor := range p.monitors {
		if monitor.isRemoved {
			p.setState(now, monitor, StateUnknown)
			monitor.check = check{}
			monitor.Peer.monitors = slices.DeleteFunc(monitor.Peer.monitors, isRemoved)
			if !monitor.Path.IsRelayed() {
				*monitor.Peer.getTunnelSlot(monitor.Path) = nil
			}
		}
	}
	p.monitors = slices.DeleteFunc(p.monitors, isRemoved)
	for index, monitor := range p.monitors {
		p.dueTimes[index], monitor.index = p.dueTimes[monitor.index], index
	}
	p.dueTimes = p.dueTimes[:len(p.monitors)]
	p.peers = slices.DeleteFunc(p.peers, func(peer *Peer) bool {
		if len(peer.monitors) == 0 {
			p.peersByID.Delete(peer.Site.ID)
		}
		return len(peer.monitors) == 0
	})
}
