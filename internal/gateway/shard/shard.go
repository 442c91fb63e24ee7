// Package shard holds the part of a gateway whose work grows with the number of its peers: the transport, the
// prober and rate control. Each Shard does that work for some of the peers, and a Set is the core's view of all of them.
//
// A branch has one shard, which the core runs inline. A hub gives each shard a thread and sockets of its own. A shard then
// answers probes and relays packets without the core, and the threads exchange tasks through mailboxes (mailbox.go).
// A shard's thread takes no lock but its own, and only the core takes several, so there is no deadlock.
//
// The package does no I/O and starts no goroutine.
package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/routing/repair"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/routing/standby"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxCoreSilence is for how long a shard answers for a core that does not run. The peers then find the site's paths down.
const maxCoreSilence = time.Second

// Thread is what a driver provides to the thread of one shard.
type Thread struct {
	// Sender is called only by that thread.
	Sender mesh.DatagramSender
	// Wake asks for a call of Shard.Advance. Any thread may call it, and it must not block.
	Wake func()
}

// Shard holds the peers of one shard. Its thread drives it as the core's thread drives a gateway.
type Shard struct {
	set     *Set
	index   int
	thread  Thread
	mailbox mailbox
	// hasRoutinePackets means that Set.FinishStep must wake the thread. Only the core accesses it.
	hasRoutinePackets bool
	// standbyRates holds the result of standby.Controller.GetCopyRates, plus that of repair.Controller.GetRates, for the core.
	standbyRates [mesh.MaxUplinks]atomic.Int64

	// mutex guards the remaining fields, unless the shard is inline.
	mutex          sync.Mutex
	isLockedByCore bool

	transport *transport.Transport
	probes    *probe.Shard
	estimator *estimator.Estimator
	rates     *ratecontrol.Controller
	standbys  *standby.Controller
	repairs   *repair.Controller
	loads     loadCache

	grants       *grant.Issuer
	queues       *grant.QueueMeter
	issuesGrants bool // as of the latest tick

	// restartingSites lists the restarts that the core had not seen when it posted the current task, oldest first.
	restartingSites []mesh.SiteID

	clock         tickClock
	controlBytes  [mesh.MaxUplinks]int64 // see Set.TakeControlBytes
	isInTick      bool                   // a tick needs another Advance
	stallEndTime  mesh.Time              // of the latest reported stall, or the start
	wakeTime      mesh.Time              // the latest result of NextDeadline
	coreStepCount uint64                 // Set.coreStepCount at the latest tick
	coreSilence   time.Duration
}

func newShard(now mesh.Time, set *Set, index int, thread Thread, source *rand.ChaCha8) (*Shard, error) {
	options := &set.options
	s := &Shard{set: set, index: index, thread: thread, clock: newTickClock(now, options.TickInterval), stallEndTime: now}
	s.mailbox.wake, s.loads.byPath = thread.Wake, make(map[mesh.Path]flow.Load)
	links := (*dispatcher)(s)
	s.estimator = estimator.New(options.Strategy == selector.StrategyDefault)
	s.probes = probe.NewShard(now, probe.Options{
		Site: options.Site, Config: options.Config, TickInterval: options.TickInterval, Random: rand.New(source), Sender: links,
		IdleProbeInterval: options.IdleProbeInterval, Estimator: s.estimator, MissCount: options.Strategy.MissCount(),
		IsCongested:   func(now mesh.Time, path mesh.Path) bool { return s.rates.IsCongested(now, path) },
		IsForeign:     func(site mesh.SiteID) bool { return set.group.Sharding.FindIndex(site) != index },
		OnDataSample:  s.handleDataSample,
		OnStateChange: links.handlePathState, OnTestPassed: links.handleTestPassed,
		OnUplinkChange: links.handleUplinkState, OnPeerVersion: links.handlePeerVersion, Prefetch: s.prefetchTickWork,
	})
	var err error
	s.transport, err = transport.New(now, transport.Options{
		Site: options.Site, Key: options.Key, Config: options.Config, Random: source,
		Sender: links, Handler: links, Router: s.probes, Group: &set.group, ShardIndex: index,
		Logger: options.Logger, FormerEndpoints: options.FormerEndpoints,
	})
	if err != nil {
		return nil, fmt.Errorf("start transport: %w", err)
	}
	s.rates = ratecontrol.New(ratecontrol.Options{
		Site: options.Site, Config: options.Config, Flows: links, Sender: s.transport, HasLineFault: s.estimator.HasLineFault,
		SiteLoad: set.siteLoad, ShardIndex: index, OnSaturation: s.probes.RecordSaturation, OnOverloadEnd: s.probes.RecordOverloadEnd,
	})
	s.grants, s.queues = grant.NewIssuer(set.ramp, index, s.transport), grant.NewQueueMeter()
	s.standbys, s.repairs = s.newStandbyController(), s.newRepairController()
	s.grants.IsCopied = s.standbys.IsCopied
	return s, nil
}

// post runs task with exclusive access to s: at once if s is inline, and otherwise on its thread.
func (s *Shard) post(now mesh.Time, mode delivery, task Task) {
	if s.set.isInline {
		task(now)
	} else {
		s.mailbox.post(now, mode, task)
	}
}

// handOff runs task with exclusive access to target. The caller has exclusive access to s.
func (s *Shard) handOff(now mesh.Time, target *Shard, task Task) {
	if target == s {
		task(now)
	} else {
		target.mailbox.post(now, deliverPacket, task)
	}
}

// Receive processes one datagram. One whose sender belongs to another shard is passed on.
func (s *Shard) Receive(now mesh.Time, datagram mesh.Datagram) {
	s.lock()
	defer s.unlock()
	s.detectStall(now)
	// Tasks and datagrams form one queue, so that a backlog in the sockets cannot starve relayed packets and acknowledgements.
	s.mailbox.runTasks(now, min(now, datagram.ArrivalTime), maxTaskBatchSize)
	s.detectBacklog(now, &datagram)
	s.countBytes(&datagram)
	// Any packet that names a site as its sender ends an isolation (P4), even one that starts no session.
	if header, ok := wire.ParsePacketHeader(datagram.Payload); ok && s.set.options.Config.Site(header.Sender) != nil {
		s.probes.RecordContact(now)
	} else if header.IsEnrollment() {
		s.set.passEnrollmentPacket(now, datagram)
		return
	}
	if s.coreSilence < maxCoreSilence {
		s.transport.Receive(now, datagram)
	}
}

// Advance does the work that is due.
func (s *Shard) Advance(now mesh.Time) {
	s.lock()
	defer s.unlock()
	s.detectStall(now)
	s.mailbox.runTasks(now, now, maxTaskBatchSize)
	s.advanceProbes(now)
	s.transport.Advance(now)
}

// advanceProbes reports whether it completed a tick.
func (s *Shard) advanceProbes(now mesh.Time) (hasTicked bool) {
	if !s.isInTick && now >= s.clock.nextTickTime {
		s.startTick(now)
	}
	if s.isInTick && s.continueTick(now) {
		s.isInTick, hasTicked = false, true
		s.shareEstimates(now)
		s.tickGrants(now)
		s.tickStandbys(now)
		s.repairs.Tick(now)
	}
	s.probes.Advance(now)
	if s.standbys.Advance(now) {
		s.probes.Advance(now)
	}
	return hasTicked
}

// continueTick reports whether the tick is complete. It finishes an overdue one before the next read
// of the sockets, but lets the core in between batches, because the other shards wait for the core.
func (s *Shard) continueTick(now mesh.Time) bool {
	for !s.probes.ContinueTick(now) {
		if !s.probes.IsTickOverdue(now) {
			return false
		}
		s.unlock()
		s.lock()
	}
	return true
}

func (s *Shard) startTick(now mesh.Time) {
	s.isInTick = true
	s.watchCore()
	s.transport.MaintainReachability(now)
	for index := range s.set.utilizations {
		s.estimator.SetUtilization(mesh.UplinkIndex(index), math.Float64frombits(s.set.utilizations[index].Load()))
	}
	s.estimator.SetHasManyPeers(s.set.options.Config.MayHaveManyPeers(s.set.options.Site))
	s.rates.Tick(now)
	s.requestLoads(now)
	s.probes.StartTick(s.clock.startTick(now))
}

// watchCore counts ticks and not time, so that a pause of the whole process is no silence of the core.
func (s *Shard) watchCore() {
	if stepCount := s.set.coreStepCount.Load(); stepCount != s.coreStepCount {
		s.coreStepCount, s.coreSilence = stepCount, 0
	} else {
		s.coreSilence += s.set.options.TickInterval
	}
}

// shareEstimates tells the other shards of the loss that this one finds on the local uplinks and trunks.
func (s *Shard) shareEstimates(now mesh.Time) {
	if len(s.set.shards) == 1 {
		return
	}
	estimates, hasLoss := s.estimator.GetSiteEstimates(now)
	for _, sibling := range s.set.shards {
		if hasLoss && sibling != s {
			sibling.post(now, deliverLater, func(now mesh.Time) { sibling.estimator.SetSiblingEstimates(now, s.index, estimates) })
		}
	}
}

// NextDeadline returns the latest time at which Advance must be called, unless Thread.Wake asks for it sooner.
func (s *Shard) NextDeadline() mesh.Time {
	s.lock()
	defer s.unlock()
	s.wakeTime = s.computeDeadline()
	return s.wakeTime
}

func (s *Shard) computeDeadline() mesh.Time {
	if s.isInTick {
		return s.clock.lastRunTime
	}
	return min(s.clock.nextTickTime, s.probes.NextDeadline(), s.transport.NextDeadline(), s.mailbox.getDeadline())
}

// Work counts the operations of one thread whose cost the number of its packets does not show.
type Work struct{ TaskCount, HandshakeCount, ExpiredCount uint64 }

// CountWork returns the work of the shard's thread since the start.
func (s *Shard) CountWork() Work {
	s.lock()
	defer s.unlock()
	taskCount, _ := s.mailbox.readCounts()
	counters := s.transport.Counters()
	return Work{TaskCount: taskCount, HandshakeCount: counters.Handshakes, ExpiredCount: counters.Rejected[transport.RejectExpired]}
}
