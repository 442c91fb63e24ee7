package shard

import (
	"bytes"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The routine updates of path groups grow with the rate of new flows, and are the first to saturate a hub's core. They wait in
// a mailbox of their own, so that such an overload delays a move, a failover of the hub's flows or an edit by one batch at most.

// postMessage passes a copy of message to the core's thread.
func (s *Shard) postMessage(readTime, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	set, queued := s.set, bytes.Clone(message)
	// The core must see the messages of a site's processes in their order, and each restart between them.
	if !wire.IsRoutineGroupUpdate(message) || slices.Contains(s.restartingSites, path.Site) {
		set.mailbox.postMessage(readTime, len(message), func(now mesh.Time) { set.handleMessage(now, arrivalTime, path, queued) })
		return
	}
	set.bindings.postMessage(readTime, len(message), func(now mesh.Time) {
		if readTime > set.restartTimes[path.Site] {
			set.handleMessage(now, arrivalTime, path, queued)
		}
	})
}

func (s *Set) handleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	// The core may have applied another version meanwhile. Only the flow table depends on the uplinks of path.
	_, hasPath := s.prober.DescribePath(path)
	protocol := wire.MessageType(message[0]).Protocol()
	isAboutFlows := protocol == wire.ProtocolPathGroup || protocol == wire.ProtocolFlow
	if hasPath || !isAboutFlows && s.options.Config.Site(path.Site) != nil {
		s.options.Core.HandleMessage(now, arrivalTime, path, message)
	}
}
