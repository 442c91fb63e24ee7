package shard

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/transport"
)

// Threads describes the threads of a gateway's shards. The zero value means that the core runs one shard inline.
type Threads struct {
	Shards []Thread
	// FirstSite is that of mesh.Sharding.
	FirstSite mesh.SiteID
	// WakeCore asks for a call of Advance on the core's thread. Any thread may call it, and it must not block.
	WakeCore func()
}

// Options configures a Set.
type Options struct {
	Site                            mesh.SiteID
	Key                             config.PrivateKey
	Config                          *config.Config
	FormerEndpoints                 transport.FormerEndpoints
	Strategy                        selector.Strategy
	TickInterval, IdleProbeInterval time.Duration
	HasGrants                       bool
	Random                          *rand.ChaCha8
	Logger                          *slog.Logger
	Core                            Core
	Sender                          mesh.DatagramSender // of an inline shard
	Threads                         Threads
}

// Set is the core's view of all shards. Only the core's thread may call it.
type Set struct {
	options  Options // Config changes only while all shards are locked
	isInline bool
	shards   []*Shard
	group    transport.Group
	prober   *probe.Prober

	hasKeptInventory  bool
	hasBindingBacklog bool // the latest StartStep ran a full batch of them

	// The shards access these.
	mailbox       mailbox
	bindings      mailbox // see bindings.go
	coreStepCount atomic.Uint64
	gate          gate
	utilizations  [mesh.MaxUplinks]atomic.Uint64 // the bits of the share of each uplink's capacity that its flows take
	ramp          *grant.Ramp
	siteLoad      *ratecontrol.SiteLoad

	clock        tickClock // unused if the shard is inline
	locks        lockState
	wireVersions map[mesh.SiteID]uint8     // as of each peer's latest session
	restartTimes map[mesh.SiteID]mesh.Time // when a shard last found each peer restarted
	stalePaths   []mesh.Path               // see publishLoads
	downUplinks  mesh.UplinkSet            // as reported to the core
	stallEndTime mesh.Time                 // of the latest stall that was reported to the core

	memberWatchTimes map[mesh.SiteID]mesh.Time // by cluster, of the next watchMembers
}

// NewSet returns shards without peers. They send nothing until they are advanced.
func NewSet(now mesh.Time, options Options) (*Set, error) {
	threads := options.Threads.Shards
	s := &Set{
		options: options, isInline: len(threads) == 0, clock: newTickClock(now, options.TickInterval), wireVersions: map[mesh.SiteID]uint8{},
	}
	s.clock.nextTickTime = now.Add(options.TickInterval * 3 / 4) // The shards have finished their ticks by then.
	s.mailbox.wake, s.mailbox.onTask = options.Threads.WakeCore, s.RecordUnlockedWork
	s.bindings.wake, s.bindings.onTask, s.restartTimes = s.mailbox.wake, s.mailbox.onTask, map[mesh.SiteID]mesh.Time{}
	s.group.Sharding = mesh.Sharding{Count: len(threads), FirstSite: options.Threads.FirstSite}
	s.group.Post = func(now mesh.Time, index int, task transport.Task) {
		s.shards[index].post(now, deliverPacket, func(now mesh.Time) { task(now, s.shards[index].transport) })
	}
	if s.isInline {
		threads = []Thread{{Sender: options.Sender}}
	}
	s.ramp, s.siteLoad = grant.NewRamp(len(threads)), ratecontrol.NewSiteLoad(len(threads))
	var probes []*probe.Shard
	for index, thread := range threads {
		source := options.Random
		if !s.isInline {
			var seed [32]byte
			_, _ = options.Random.Read(seed[:]) // It never fails.
			source = rand.NewChaCha8(seed)
		}
		shard, err := newShard(now, s, index, thread, source)
		if err != nil {
			return nil, err
		}
		s.shards, probes = append(s.shards, shard), append(probes, shard.probes)
	}
	s.prober = probe.NewProber(s.group.Sharding, probes...)
	return s, nil
}

// GetShard returns the shard that the thread at index in Threads.Shards drives.
func (s *Set) GetShard(index int) *Shard { return s.shards[index] }

func (s *Set) findShard(site mesh.SiteID) *Shard { return s.shards[s.group.Sharding.FindIndex(site)] }

// Prober returns the view of all probes. Apart from what it derives from the configuration alone, it may be used only between Lock and Unlock.
func (s *Set) Prober() *probe.Prober { return s.prober }

// postToCore runs task on the core's thread: at once if the shard is inline. Any shard may call it.
func (s *Set) postToCore(now mesh.Time, mode delivery, task Task) {
	if s.isInline {
		task(now)
	} else {
		s.mailbox.post(now, mode, task)
	}
}

// GetTaskWaitTime returns how long the message that the core is handling has waited since a shard read it. No round trip shows that wait.
func (s *Set) GetTaskWaitTime() time.Duration { return max(s.mailbox.waitTime, s.bindings.waitTime) }

// StartStep begins a wake-up of the core: it advances an inline shard, or runs the tasks that the threads have posted.
// It reports whether the core's routine work is due.
func (s *Set) StartStep(now mesh.Time) (isTick bool) {
	s.coreStepCount.Add(1)
	if s.isInline {
		if now >= s.shards[0].clock.nextTickTime {
			s.publishUtilizations(now)
		}
		s.shards[0].detectStall(now)
		return s.shards[0].advanceProbes(now)
	}
	s.detectStall(now)
	s.mailbox.runTasks(now, now, maxCoreBatchSize)
	s.hasBindingBacklog = s.bindings.runTasks(now, now, maxCoreBatchSize)
	if now < s.clock.nextTickTime {
		return false
	}
	s.clock.startTick(now)
	s.publishUtilizations(now)
	s.publishLoads(now)
	return true
}

func (s *Set) publishUtilizations(now mesh.Time) {
	var loads [mesh.MaxUplinks]grant.Load
	for index, uplink := range s.prober.Site().Uplinks {
		loads[index] = grant.Load{Rate: s.options.Core.MeasureUplinkRate(mesh.UplinkIndex(index)), Capacity: uplink.Capacity}
		s.utilizations[index].Store(math.Float64bits(loads[index].GetUtilization()))
		loads[index].Rate += s.GetStandbyRate(mesh.UplinkIndex(index))
	}
	if s.issuesGrants() {
		s.ramp.SetLoads(now, &loads)
	}
}

// SendTests makes an inline shard send the requests of the tests that the core has started.
func (s *Set) SendTests(now mesh.Time) {
	if s.isInline {
		s.shards[0].probes.Advance(now)
	}
}

// FinishStep ends a wake-up of the core, and makes the shards send its routine messages.
func (s *Set) FinishStep(now mesh.Time) {
	if s.isInline {
		s.shards[0].transport.Advance(now)
	}
	for _, shard := range s.shards {
		if shard.hasRoutinePackets {
			shard.hasRoutinePackets = false
			shard.mailbox.expediteTasks()
		}
	}
}

// NextDeadline returns when the core must next call StartStep.
func (s *Set) NextDeadline() mesh.Time {
	if s.isInline {
		return s.shards[0].NextDeadline()
	}
	return min(s.clock.nextTickTime, s.mailbox.getDeadline(), s.bindings.getDeadline())
}

// CountWork returns the work of the core's thread since the start.
func (s *Set) CountWork() Work {
	if s.isInline {
		return s.shards[0].CountWork()
	}
	taskCount, _ := s.mailbox.readCounts()
	bindingCount, _ := s.bindings.readCounts()
	return Work{TaskCount: taskCount + bindingCount}
}

// HasKeptInventory reports whether the latest SetConfig left the inventory unchanged. It is false before the first.
func (s *Set) HasKeptInventory() bool { return s.hasKeptInventory }

// SetConfig activates next in every shard.
func (s *Set) SetConfig(now mesh.Time, next *config.Config, formerEndpoints transport.FormerEndpoints) {
	s.Lock()
	defer s.Unlock()
	for _, shard := range s.shards { // What the core has sent so far must take the paths that next may remove.
		runTime := max(now, shard.clock.lastRunTime)
		shard.mailbox.runTasks(runTime, runTime, maxMailboxLength)
	}
	s.options.Config, s.hasKeptInventory = next, next.SharesInventory(s.options.Config)
	for _, shard := range s.shards {
		shard.transport.SetFormerEndpoints(formerEndpoints)
		shard.transport.SetConfig(now, next)
		shard.probes.SetConfig(now, next)
		shard.rates.SetConfig(next)
		shard.standbys.SetConfig(now, next)
		shard.repairs.SetConfig(now, next)
	}
}

// Probes iterates over the probes of each shard, with exclusive access.
func (s *Set) Probes(yield func(*probe.Shard) bool) {
	s.lockEach(func(shard *Shard) bool { return yield(shard.probes) })
}

// RateControllers iterates over the rate controller of each shard, with exclusive access.
func (s *Set) RateControllers(yield func(*ratecontrol.Controller) bool) {
	s.lockEach(func(shard *Shard) bool { return yield(shard.rates) })
}

// GetRateLimits calls ratecontrol.Controller.GetRateLimits.
func (s *Set) GetRateLimits(path mesh.Path) (limits mesh.RateLimits) {
	s.readShard(path.Site, func(shard *Shard) { limits = shard.rates.GetRateLimits(path) })
	return limits
}

// SelectControlPath calls probe.Shard.SelectControlPath.
func (s *Set) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool) {
	s.readShard(site, func(shard *Shard) { path, roundTrip, ok = shard.probes.SelectControlPath(now, site, attempt) })
	return path, roundTrip, ok
}
