package history

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const (
	// IntervalDuration is the resolution of the stored quality, and the most that a crash of the process loses.
	IntervalDuration = time.Minute
	// minRoundInterval is the time between two samples, which is short enough to follow the 10 s window of the measurements.
	minRoundInterval = 2 * time.Second
	// A round that needs several steps takes one per stepInterval, which bounds the recorder's share of the CPU
	// at any size: a hub samples less often instead. A step describes pathsPerStep paths or scans one batch of flows.
	stepInterval = 50 * time.Millisecond
	pathsPerStep = 64
	// maxWakeupGap exceeds every tick interval. Beyond it the process was paused, and that time is in no sample.
	maxWakeupGap = time.Second

	// The records that one Interval holds in memory: about as many as maxFrameSize can store.
	maxEventCount          = 32
	maxCriticalRecordCount = 1024
	maxOtherRecordCount    = 128
)

// RecorderOptions configures a Recorder. Its functions run on the core's goroutine and must not block.
type RecorderOptions struct {
	Site mesh.SiteID
	// GetWallTime converts a recent reading of the core's clock.
	GetWallTime func(mesh.Time) time.Time
	// Traffic is nil without a forwarder.
	Traffic *TrafficMeter
	// OnInterval receives each completed interval, which nothing modifies afterwards.
	OnInterval func(*Interval)
	// OnTransition is called when the flows of a Usage leave their SLA, and when none is out of it any more.
	OnTransition func(now mesh.Time, g *gateway.Gateway, transition Transition)
	// Breakout may be nil.
	Breakout Breakout
}

type phase uint8

const (
	phaseIdle phase = iota
	phasePaths
	phaseFlows
	phaseBreakout
)

// Recorder samples a gateway in rounds: first every path, then every flow. It is not safe for concurrent use.
type Recorder struct {
	options RecorderOptions
	config  *config.Config // as of the last wake-up

	phase               phase
	cursor              int
	lastWakeupTime      mesh.Time
	stepTime, roundTime mesh.Time     // when the next step and the next round are due
	unsampledDuration   time.Duration // the time for which the process ran and that no round has accounted for
	round               uint32
	roundSeconds        uint32 // the time that each sample of this round stands for
	roundOffset         Offset
	diagnosisQuota      quota // of this step

	paths       map[mesh.Path]*pathState
	uplinks     [mesh.MaxUplinks]uplinkState
	breaches    map[breachKey]*breachState
	flowSeconds map[policy.ID]*FlowSeconds

	unsampledPath pathState // has no quality and no outage
	current       openInterval
}

// openInterval is the Interval that is being recorded, with its indexes.
type openInterval struct {
	*Interval
	startTime          mesh.Time
	flowIndexes        map[stayKey]int
	summaryIndexes     map[summaryKey]int
	summarizedStays    map[stayKey]bool
	breachIndexes      map[Usage]int
	deniedFlows        map[FlowKey]bool // those in Moves
	describedMoveCount int

	flowQuota, healthyFlowQuota, summaryQuota, breachQuota, moveQuota, refusalQuota, denialQuota, cutOffQuota quota
}

// quota counts critical flows apart, so that other flows cannot displace them.
type quota struct{ criticalCount, otherCount int }

// admit counts one more, unless the count has reached its maximum.
func (q *quota) admit(isCritical bool, maxCriticalCount, maxOtherCount int) bool {
	count, maxCount := &q.otherCount, maxOtherCount
	if isCritical {
		count, maxCount = &q.criticalCount, maxCriticalCount
	}
	if *count >= maxCount {
		return false
	}
	*count++
	return true
}

// admitRecord reports whether limit has room for another record of kind, and counts it.
func (i *openInterval) admitRecord(kind RecordKinds, limit *quota, isCritical bool) bool {
	isAdmitted := limit.admit(isCritical, maxCriticalRecordCount, maxOtherRecordCount)
	if !isAdmitted {
		i.Incomplete |= kind
	}
	return isAdmitted
}

func (i *openInterval) getOffset(now mesh.Time) Offset {
	return Offset(min(max(now.Sub(i.startTime).Milliseconds(), 0), int64(^Offset(0))))
}

// NewRecorder returns a Recorder for a gateway that started at now with the configuration active.
func NewRecorder(now mesh.Time, active *config.Config, options RecorderOptions) *Recorder {
	r := &Recorder{
		options: options, config: active, lastWakeupTime: now, roundTime: now.Add(minRoundInterval),
		paths: make(map[mesh.Path]*pathState), breaches: make(map[breachKey]*breachState), flowSeconds: make(map[policy.ID]*FlowSeconds),
	}
	r.openInterval(now)
	r.HandleEvent(gateway.Event{Kind: EventStarted, Time: now})
	return r
}

func (r *Recorder) openInterval(now mesh.Time) {
	r.current = openInterval{Interval: &Interval{StartUnixMs: r.options.GetWallTime(now).UnixMilli()}, startTime: now}
}

// CloseInterval passes the current interval to OnInterval. Call it when the gateway has stopped.
func (r *Recorder) CloseInterval(now mesh.Time) {
	r.current.Length = r.current.getOffset(now)
	r.detachPaths(now)
	r.options.Traffic.fillInterval(r.current.Interval, true)
	r.options.OnInterval(r.current.Interval)
	r.openInterval(now)
}

// CopyInterval returns a copy of the current interval.
func (r *Recorder) CopyInterval(now mesh.Time) *Interval {
	r.recordWakeup(now)
	r.current.Length = r.current.getOffset(now)
	r.options.Traffic.fillInterval(r.current.Interval, false)
	return r.current.clone()
}

func (r *Recorder) recordWakeup(now mesh.Time) {
	elapsedTime := now.Sub(r.lastWakeupTime)
	if elapsedTime > maxWakeupGap {
		r.current.Pauses = append(r.current.Pauses, [2]Offset{r.current.getOffset(r.lastWakeupTime), r.current.getOffset(now)})
	}
	r.unsampledDuration += min(elapsedTime, maxWakeupGap)
	r.lastWakeupTime = now
}

// Advance does at most one step. Call it at the end of every wake-up.
func (r *Recorder) Advance(now mesh.Time, g *gateway.Gateway) {
	r.recordWakeup(now)
	r.config = g.Config()
	r.describeMoves(now, g)
	if now < r.stepTime {
		return
	}
	if r.phase == phaseIdle && now >= r.roundTime && r.unsampledDuration >= time.Second {
		r.startRound(now)
	}
	if r.phase == phaseIdle {
		return
	}
	r.stepTime, r.diagnosisQuota = now.Add(stepInterval), quota{}
	if r.phase == phasePaths {
		r.cursor = g.ScanPaths(now, r.cursor, pathsPerStep, func(quality gateway.PathQuality) { r.samplePath(now, &quality) })
		if r.cursor == 0 {
			r.sampleUplinks(now, g)
			r.phase = phaseFlows
		}
		return
	}
	if r.phase == phaseFlows {
		r.sampleFlows(now, g)
	}
	if r.phase == phaseBreakout && r.sampleBreakout(now, g) {
		r.updateBreaches(now, g)
		r.phase = phaseIdle
	}
}

func (r *Recorder) sampleFlows(now mesh.Time, g *gateway.Gateway) {
	isCatchingUp := g.ConfigPlane().State() == replication.StateCatchingUp
	r.cursor = g.Flows().Scan(r.cursor, func(visited *flow.Flow) bool {
		if !isCatchingUp { // Otherwise no packet passes to or from the LAN (P2), whatever the quality of the path.
			info := visited.Info()
			r.sampleFlow(now, g, &info, visited.Activity(), visited.DwellEnd())
		}
		return true
	})
	if r.cursor == 0 {
		r.phase = phaseBreakout
	}
}

func (r *Recorder) startRound(now mesh.Time) {
	// A step of the wall clock ends the interval too, so that later records have the corrected time.
	if !r.options.GetWallTime(now).Truncate(IntervalDuration).Equal(r.current.GetTime(0).Truncate(IntervalDuration)) {
		r.CloseInterval(now)
	}
	r.phase, r.roundTime, r.roundOffset = phasePaths, now.Add(minRoundInterval), r.current.getOffset(now)
	r.round++
	r.roundSeconds = uint32(r.unsampledDuration / time.Second)
	r.unsampledDuration %= time.Second
}

// HandleEvent records an event of the gateway.
func (r *Recorder) HandleEvent(event gateway.Event) {
	if event.Path.Site != 0 {
		r.handlePathEvent(&event)
		return
	}
	// A starved gateway stalls all the time, which must not displace its other events.
	limit := maxEventCount
	if event.Kind == gateway.EventStall {
		limit /= 2
	}
	if len(r.current.Events) >= limit {
		r.current.Incomplete |= KindEvents
		return
	}
	r.current.Events = append(r.current.Events, EventRecord{
		Time: r.current.getOffset(event.Time), Kind: event.Kind,
		Uplink: event.Uplink, Version: event.Version, Duration: event.Duration, Cause: event.StallCause,
	})
}
