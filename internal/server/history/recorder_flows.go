package history

import (
	"cmp"
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const (
	// diagnosesPerStep limits the breaches of critical flows, and of other flows, whose alternatives one step evaluates.
	// Only half of it may renew a diagnosis, so that in a large incident every breach gets its first.
	diagnosesPerStep = 32
	// diagnosisLifetime is half the measurement window, in which the alternatives change little.
	diagnosisLifetime = 5 * time.Second
	// movesPerWakeup limits the moves whose paths one wake-up describes, because a failover is when the core is busiest.
	movesPerWakeup = 64
	// breachEndDelay outlasts the measurement window, so that a path near a limit causes one pair of transitions, not many.
	breachEndDelay = mesh.MaxMeasurementAge
)

// FlowSeconds is the time that the owned flows of one policy have spent on a path, and the part of it that was out of SLA.
type FlowSeconds struct {
	Total, OutOfSLA uint64
	OutOfSLACount   int // in the last complete round

	nextOutOfSLACount int
}

// Transition is the start or the end of a breach.
type Transition struct {
	Usage Usage
	IsEnd bool
	// Sample, Breaches, FlowCount and FirstFlow are those of the latest round in breach.
	Sample    Sample
	Breaches  gateway.Breaches
	FlowCount uint32
	FirstFlow FlowKey
	Seconds   uint32 // out of SLA so far
}

// breachKey identifies a breach. A hidden one is that of a first path whose flows the copies keep within their SLA.
type breachKey struct {
	Usage
	isHidden, isSuspended bool
}

// findBreaches returns the ways in which the flows of k break sla on a path with quality.
func (k breachKey) findBreaches(quality *gateway.PathQuality, sla policy.SLA) gateway.Breaches {
	if k.isSuspended {
		return quality.FindBreaches(sla) | gateway.BreachSuspended
	}
	return quality.FindBreaches(sla)
}

// breachState is a breach that has not ended.
type breachState struct {
	transition    Transition
	observation   observation // of round
	round         uint32
	time          mesh.Time // of observation
	diagnosisTime mesh.Time // 0 before the first diagnosis
	otherLosses   lossEvidence
	isCritical    bool
	isReported    bool
	dwellingCount uint32 // of transition.FlowCount
}

type stayKey struct {
	id           flow.ID
	decisionTime mesh.Time
	path         mesh.Path
}

func (r *Recorder) resolvePolicy(id policy.ID) *policy.Policy {
	return cmp.Or(r.config.Policies.ByID(id), r.config.Policies.Default())
}

func (r *Recorder) sampleFlow(now mesh.Time, g *gateway.Gateway, info *flow.Info, activity flow.Activity, dwellEnd mesh.Time) {
	if info.Decision.Path.Site == 0 {
		return
	}
	flowPolicy := r.resolvePolicy(info.Policy)
	usage := Usage{Path: newPathKey(info.Decision.Path), Policy: flowPolicy.ID, IsInbound: info.Inbound}
	first, second := r.findSampledPath(info.Decision.Path), &r.unsampledPath
	if info.Decision.Second.IsActive() {
		usage.Second, second = newPathKey(info.Decision.Second.Path), r.findSampledPath(info.Decision.Second.Path)
	}
	quality := first.quality.AddCopies(&second.quality)
	if !quality.Affects(activity) {
		return
	}
	first.isInUse, second.isInUse = true, true
	hadOutage := info.Decision.Time < first.outageTime
	isOutageCovered := second.quality.IsMeasured && second.outageTime == 0
	var breach *breachState
	key := breachKey{Usage: usage, isSuspended: info.IsSuspended}
	if key.findBreaches(&quality, flowPolicy.SLA) != 0 || hadOutage && !isOutageCovered {
		breach = r.getBreach(now, g, key, first, quality, flowPolicy)
	}
	if !info.Inbound {
		r.countFlowSeconds(flowPolicy.ID, breach)
	}
	switch {
	case breach != nil:
		r.recordBreachedFlow(info, dwellEnd > now, breach)
	case hadOutage || first.quality.FindBreaches(flowPolicy.SLA) != 0:
		hidden := r.getBreach(now, g, breachKey{Usage: usage, isHidden: true}, first, first.quality, flowPolicy)
		if record := r.extendFlowRecord(info, usage, hidden.isCritical, &r.current.healthyFlowQuota); record != nil {
			record.Hidden = record.Hidden.withObservation(&hidden.observation)
		}
	case flowPolicy.IsCritical():
		r.recordHealthyFlow(info, usage)
	}
}

// findSampledPath returns the state of path, or unsampledPath if this round has no sample of it.
func (r *Recorder) findSampledPath(path mesh.Path) *pathState {
	if state := r.paths[path]; state != nil && state.round == r.round {
		return state
	}
	return &r.unsampledPath
}

func (r *Recorder) recordBreachedFlow(info *flow.Info, isDwelling bool, breach *breachState) {
	breach.transition.FlowCount++
	if breach.transition.FlowCount == 1 {
		breach.transition.FirstFlow = newFlowKey(info)
	}
	observed := breach.observation
	if observed.diagnosis.StayCause == StayPending && isDwelling {
		observed.diagnosis.StayCause = StayDwell
		breach.dwellingCount++
	}
	if record := r.extendFlowRecord(info, breach.transition.Usage, breach.isCritical, &r.current.flowQuota); record != nil {
		record.Incident = record.Incident.withObservation(&observed)
	}
}

// countFlowSeconds counts one owned flow. breach is nil if it is within its SLA.
func (r *Recorder) countFlowSeconds(id policy.ID, breach *breachState) {
	seconds := r.flowSeconds[id]
	if seconds == nil {
		seconds = new(FlowSeconds)
		r.flowSeconds[id] = seconds
	}
	seconds.Total += uint64(r.roundSeconds)
	if breach != nil {
		seconds.OutOfSLA += uint64(breach.observation.seconds)
		seconds.nextOutOfSLACount++
	}
}

// FlowSeconds iterates over the existing policies that have had an owned flow.
func (r *Recorder) FlowSeconds() iter.Seq2[*policy.Policy, FlowSeconds] {
	return func(yield func(*policy.Policy, FlowSeconds) bool) {
		for _, flowPolicy := range r.config.Policies.All() {
			if seconds := r.flowSeconds[flowPolicy.ID]; seconds != nil && !yield(flowPolicy, *seconds) {
				return
			}
		}
	}
}

// getBreach returns the breach with key, with this round's observation of quality. path is the first path.
func (r *Recorder) getBreach(
	now mesh.Time, g *gateway.Gateway, key breachKey, path *pathState, quality gateway.PathQuality, flowPolicy *policy.Policy,
) *breachState {
	breach := r.breaches[key]
	if breach == nil {
		breach = &breachState{transition: Transition{Usage: key.Usage}}
		r.breaches[key] = breach
	} else if breach.round == r.round {
		return breach
	}
	sla, diagnosis := flowPolicy.SLA, breach.observation.diagnosis
	seconds := r.roundSeconds
	if key.findBreaches(&quality, sla) == 0 {
		// The outage is over, so the other paths no longer show where it was.
		quality, seconds, diagnosis = gateway.PathQuality{IsDown: true}, shortOutageSeconds, Diagnosis{}
		breach.diagnosisTime = 0
	} else if quality.Path.Site != mesh.InternetSite && r.admitDiagnosis(now, breach, flowPolicy.IsCritical()) {
		breach.diagnosisTime = now
		alternatives := g.ListAlternatives(now, quality.Path, flowPolicy)
		_, leavesRegion := r.findRemoteRegion(quality.Path.FirstLeg().Site)
		diagnosis.Location = locateBreach(&path.quality, sla, alternatives, &r.uplinks[quality.Path.Local], leavesRegion)
		breach.otherLosses.addWindow(r.uplinks[quality.Path.Local].losses, &path.quality)
		isOnlyLoss := path.quality.FindBreaches(sla) == gateway.BreachLoss
		isOnlySuspended := key.findBreaches(&quality, sla) == gateway.BreachSuspended
		if isOnlySuspended || diagnosis.Location == LocationBeyondUplink && isOnlyLoss && !breach.otherLosses.excludesUplink() {
			diagnosis.Location = LocationUnknown
		}
		diagnosis.StayCause = findStayCause(sla, alternatives)
	}
	if key.isHidden {
		diagnosis.StayCause = StayUnknown
	} else if key.IsInbound {
		diagnosis.StayCause = StayRemoteOwner
	}
	breach.observation = observation{
		time: r.roundOffset, seconds: seconds, sample: newSample(&quality),
		breaches: key.findBreaches(&quality, sla), limits: newLimits(sla), diagnosis: diagnosis,
	}
	breach.round, breach.time, breach.isCritical = r.round, now, flowPolicy.IsCritical()
	breach.transition.FlowCount, breach.dwellingCount = 0, 0
	if breach.isCritical {
		r.getPathRecord(path).hasCriticalBreach = true
	}
	return breach
}

func (r *Recorder) admitDiagnosis(now mesh.Time, breach *breachState, isCritical bool) bool {
	if breach.diagnosisTime == 0 {
		return r.diagnosisQuota.admit(isCritical, diagnosesPerStep, diagnosesPerStep)
	}
	return now.Sub(breach.diagnosisTime) >= diagnosisLifetime && r.diagnosisQuota.admit(isCritical, diagnosesPerStep/2,
		diagnosesPerStep/2)
}

// extendFlowRecord extends the stay of a flow, and returns its record. It returns nil if limit has no room for a new one.
func (r *Recorder) extendFlowRecord(info *flow.Info, usage Usage, isCritical bool, limit *quota) *FlowRecord {
	current, key := &r.current, stayKey{info.ID, info.Decision.Time, info.Decision.Path}
	index, exists := current.flowIndexes[key]
	if !exists || current.Flows[index].Usage != usage {
		if !current.admitRecord(KindFlows, limit, isCritical) {
			return nil
		}
		if current.flowIndexes == nil {
			current.flowIndexes = make(map[stayKey]int)
		}
		index = len(current.Flows)
		current.flowIndexes[key] = index
		current.Flows = append(current.Flows,
			FlowRecord{Flow: newFlowKey(info), Usage: usage, First: r.roundOffset, isCritical: isCritical})
	}
	record := &current.Flows[index]
	record.Last = r.roundOffset
	return record
}

// updateBreaches completes a round.
func (r *Recorder) updateBreaches(now mesh.Time, g *gateway.Gateway) {
	for id, seconds := range r.flowSeconds {
		seconds.OutOfSLACount, seconds.nextOutOfSLACount = seconds.nextOutOfSLACount, 0
		if r.config.Policies.ByID(id) == nil {
			delete(r.flowSeconds, id)
		}
	}
	for key, breach := range r.breaches {
		transition := &breach.transition
		if breach.round != r.round && now.Sub(breach.time) >= breachEndDelay {
			transition.IsEnd = true
			delete(r.breaches, key)
		}
		if key.isHidden {
			continue
		}
		if breach.round == r.round {
			transition.Sample, transition.Breaches = breach.observation.sample, breach.observation.breaches
			transition.Seconds += breach.observation.seconds
			r.updateBreachRecord(breach)
		}
		if transition.IsEnd || !breach.isReported {
			breach.isReported = true
			r.options.OnTransition(now, g, *transition)
		}
	}
}

func (r *Recorder) updateBreachRecord(breach *breachState) {
	current, usage := &r.current, breach.transition.Usage
	index, exists := current.breachIndexes[usage]
	if !exists {
		if !current.admitRecord(KindBreaches, &current.breachQuota, breach.isCritical) {
			return
		}
		if current.breachIndexes == nil {
			current.breachIndexes = make(map[Usage]int)
		}
		index = len(current.Breaches)
		current.breachIndexes[usage] = index
		current.Breaches = append(current.Breaches, BreachRecord{Usage: usage, isCritical: breach.isCritical})
	}
	record, observed := &current.Breaches[index], breach.observation
	if breach.dwellingCount == breach.transition.FlowCount {
		observed.diagnosis.StayCause = StayDwell
	}
	record.PeakFlowCount = max(record.PeakFlowCount, breach.transition.FlowCount)
	record.Incident.addObservation(&observed)
}
