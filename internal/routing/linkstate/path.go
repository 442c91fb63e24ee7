package linkstate

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

// pathState is the database's part of one monitored path. It implements probe.PathObserver.
type pathState struct {
	database *Database
	monitor  *probe.Monitor
	uplink   *uplinkState
	corridor *corridor // of the first leg; nil under Options.Conventional
	isPooled bool      // false on a relayed path, whose samples cannot be attributed to one leg
	member   lossMember

	nextGrowthSampleTime mesh.Time
	received, sent       findings // in the latest probe of each direction

	estimate           Estimate
	estimateExpiryTime mesh.Time
	estimateGeneration uint32
}

// NewObserver returns the observer of a new monitor.
func (d *Database) NewObserver(monitor *probe.Monitor) probe.PathObserver {
	state := &pathState{database: d, monitor: monitor, uplink: &d.uplinks[monitor.Path.Local]}
	if !d.options.Conventional {
		state.isPooled = !monitor.Path.IsRelayed()
		state.corridor = state.uplink.findCorridor(monitor.RemoteTrunk)
		state.member = lossMember{source: uint32(monitor.Path.Site), samples: &monitor.ProbeLoss}
	}
	return state
}

func getPathState(monitor *probe.Monitor) *pathState { return monitor.Observer.(*pathState) }

func (s *pathState) getQueuePool() *queuePool {
	if s.monitor.CrossesTrunk() {
		return &s.uplink.trunkQueue
	}
	return &s.uplink.localQueue
}

// ObserveDelay implements probe.PathObserver.
func (s *pathState) ObserveDelay(now mesh.Time, roundTrip time.Duration) {
	s.estimateExpiryTime = 0
	if !s.isPooled || now < s.nextGrowthSampleTime {
		return
	}
	s.nextGrowthSampleTime = now.Add(growthSampleInterval)
	if baselineMs, ok := computeBaseline(now, s.monitor.Delay.Entries(now)); ok {
		s.getQueuePool().addSample(now, float32(units.ToMilliseconds(roundTrip))-baselineMs)
	}
}

// ObserveLoss implements probe.PathObserver.
func (s *pathState) ObserveLoss(sampleTime mesh.Time, sample probe.LossSample) {
	s.estimateExpiryTime = 0
	if !s.isPooled || sample.DetectionTime.Sub(sampleTime) > maxDetectionLag {
		return
	}
	s.corridor.addSample(&s.member, sample)
	if s.monitor.CrossesTrunk() {
		s.uplink.trunk.addSample(&s.corridor.trunkMember, sample)
	}
}
