package shard

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// loadCache is a shard's copy of the sums of the flow table, which only the core's thread may read. It lags by at most two ticks.
type loadCache struct {
	byPath     map[mesh.Path]flow.Load // without the paths that have no flows
	stalePaths []mesh.Path             // those that were read in this tick
}

type pathLoad struct {
	path mesh.Path
	load flow.Load
}

// MeasureLoad implements ratecontrol.FlowTable.
func (d *dispatcher) MeasureLoad(path mesh.Path) flow.Load {
	if d.set.isInline {
		return d.set.options.Core.MeasureLoad(path)
	}
	d.loads.stalePaths = append(d.loads.stalePaths, path)
	return d.loads.byPath[path]
}

// requestLoads asks the core to sum the stale paths again, because a flow's rate can change without an event.
func (s *Shard) requestLoads(now mesh.Time) {
	if paths := s.loads.stalePaths; len(paths) > 0 {
		s.loads.stalePaths = nil
		s.set.postToCore(now, deliverLater, func(mesh.Time) { s.set.stalePaths = append(s.set.stalePaths, paths...) })
	}
}

// RecordPathUse tells rate control that paths may have gained flows.
func (s *Set) RecordPathUse(now mesh.Time, paths *mesh.PathSet) {
	for path := range paths.ListFlowPaths() {
		if s.isInline {
			s.shards[0].rates.RecordPathUse(now, path)
		} else {
			s.stalePaths = append(s.stalePaths, path)
		}
	}
}

// publishLoads sums each stale path once, and passes the result to its shard.
func (s *Set) publishLoads(now mesh.Time) {
	if len(s.stalePaths) == 0 {
		return
	}
	isSummed, loadsByShard := make(map[mesh.Path]bool), make([][]pathLoad, len(s.shards))
	for _, path := range s.stalePaths {
		if index := s.group.Sharding.FindIndex(path.Site); !isSummed[path] {
			isSummed[path] = true
			s.RecordUnlockedWork()
			loadsByShard[index] = append(loadsByShard[index], pathLoad{path, s.options.Core.MeasureLoad(path)})
		}
	}
	s.stalePaths = nil
	for index, shard := range s.shards {
		shard.post(now, deliverLater, func(now mesh.Time) { shard.storeLoads(now, loadsByShard[index]) })
	}
}

func (s *Shard) storeLoads(now mesh.Time, loads []pathLoad) {
	for _, entry := range loads {
		if entry.load == s.loads.byPath[entry.path] {
			continue
		}
		s.loads.byPath[entry.path] = entry.load
		if !entry.load.HasFlows {
			delete(s.loads.byPath, entry.path)
		}
		s.rates.RecordPathUse(now, entry.path)
	}
}
