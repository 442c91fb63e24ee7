package shard

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/standby"
	"pathmesh.example/pathmesh/internal/units"
)

func (s *Shard) newStandbyController() *standby.Controller {
	return standby.New(standby.Options{
		Site: s.set.options.Site, Config: s.set.options.Config, Probes: s.probes, Peers: s.transport,
		MeasureRates: func(path mesh.Path) standby.Rates { return (*dispatcher)(s).MeasureLoad(path).UncopiedRates },
		Ramp:         s.set.ramp, IssuesGrants: s.set.issuesGrants,
	})
}

// tickStandbys must follow tickGrants.
func (s *Shard) tickStandbys(now mesh.Time) {
	s.standbys.Tick(now)
	repairRates := s.repairs.GetRates()
	for uplink, rate := range s.standbys.GetCopyRates() {
		s.standbyRates[uplink].Store(int64(rate + repairRates[uplink]))
	}
}

// SetStandbyCopier calls standby.Controller.SetDataPlane in each shard.
func (s *Set) SetStandbyCopier(copier mesh.StandbyCopier) {
	for shard := range s.lockEach {
		shard.standbys.SetDataPlane(copier)
	}
}

// FindStandby calls standby.Controller.FindStandby.
func (s *Set) FindStandby(now mesh.Time, path mesh.Path, priority int) (tunnel mesh.Path, isWaiting bool) {
	s.readShard(path.Site, func(shard *Shard) { tunnel, isWaiting = shard.standbys.FindStandby(now, path, priority) })
	return tunnel, isWaiting
}

// GetStandbyRate returns the rate of the standby copies and the repair on a local uplink, in each direction, as of the latest tick of each shard.
func (s *Set) GetStandbyRate(uplink mesh.UplinkIndex) (rate units.Rate) {
	for _, shard := range s.shards {
		rate += units.Rate(shard.standbyRates[uplink].Load())
	}
	return rate
}
