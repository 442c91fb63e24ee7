package shard

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

// Prefetch prefetches the state that Receive will read for datagrams. A driver calls it for a batch of up to a few dozen.
// Their headers are not authenticated yet, so it only looks up existing state.
func (s *Shard) Prefetch(datagrams []mesh.Datagram) {
	s.lock()
	defer s.unlock()
	for depth := range prefetch.DepthCount {
		for index := range datagrams {
			header, ok := wire.ParsePacketHeader(datagrams[index].Payload)
			if !ok {
				continue
			}
			tunnel := header.Tunnel()
			s.transport.Prefetch(tunnel, false, depth)
			s.probes.PrefetchArrival(tunnel, depth)
			if depth == 1 {
				s.rates.PrefetchProbe(tunnel)
			}
		}
	}
}

// prefetchTickWork implements probe.Options.Prefetch.
func (s *Shard) prefetchTickWork(path mesh.Path, work probe.Work, depth prefetch.Depth) {
	if work.SendsProbe {
		s.transport.Prefetch(path.FirstLeg(), true, depth)
	}
	if work.ReadsData {
		s.rates.PrefetchSample(path, depth)
	}
}
