package conntrack

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// scanChainCount is the number of hash chains that one call of ScanConnections reads, under one lock, in about 0.1 ms.
const scanChainCount = 1024

// Info is a copy of a connection's state, for listings and dry runs.
type Info struct {
	Key       mesh.ConnectionKey
	Initiator mesh.Initiator
	Policy    policy.ID // the local classification
	IsDenied  bool      // as of its last packet
	Route     *pathgroup.Route
	// ActivityTime is the start of the second of its last packet.
	ActivityTime mesh.Time
}

// ScanConnections appends some connections to infos. A scan starts at cursor 0, and is complete when nextCursor is 0.
// The table may change between calls: a connection that exists throughout the scan is returned exactly once.
func (t *Table) ScanConnections(cursor int, infos []Info) (_ []Info, nextCursor int) {
	chainCount := len(t.shards[0].chains)
	if cursor < 0 || cursor >= chainCount*len(t.shards) {
		return infos, 0
	}
	s, firstChain := &t.shards[cursor/chainCount], cursor%chainCount
	chains := s.chains[firstChain:min(firstChain+scanChainCount, chainCount)]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slot := range chains {
		for slot != 0 {
			c, l := t.slots.getSlot(slot)
			infos, slot = append(infos, Info{
				Key: c.key, Initiator: c.initiator, Policy: c.policy, IsDenied: c.hasFlags(flagDenied), Route: t.options.Groups.FindRoute(c.group),
				ActivityTime: mesh.Time(time.Duration(c.lastSecond) * time.Second),
			}), l.next
		}
	}
	return infos, (cursor + len(chains)) % (chainCount * len(t.shards))
}
