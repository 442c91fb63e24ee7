package shard

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// SetTrialUplink calls transport.Transport.SetTrialUplink in each shard.
func (s *Set) SetTrialUplink(now mesh.Time, trial config.Uplink, indexes mesh.UplinkSet) {
	s.Lock()
	defer s.Unlock()
	for _, shard := range s.shards {
		shard.transport.SetTrialUplink(now, trial, indexes)
	}
}
