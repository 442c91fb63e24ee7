package conntrack

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

const (
	// scanChainCount is the number of hash chains that one call of ScanConnections reads, in about 0.1 ms.
	scanChainCount = 1024
	// A cursor consists of the index of a shard and the high cursorHashBits of a hash. No shard has more chains than that.
	cursorHashBits = 22
)

// Info is a copy of a connection's state, for listings and dry runs.
type Info struct {
	Key       mesh.ConnectionKey
	Initiator mesh.Initiator
	Policy    policy.ID // as in Result
	IsDenied  bool      // as of its last packet
	HasEnded  bool      // as TCP that is closed or reset, or DNS that is answered
	Route     *pathgroup.Route
	// ActivityTime is the start of the second of its last packet.
	ActivityTime mesh.Time
	// Cursor is the one at which a scan resumes with this connection. Few connections share one.
	Cursor int
}

// ScanConnections appends some connections to infos, in order of Cursor. A scan starts at cursor 0, and is complete when nextCursor is 0.
// The table may change between calls: a connection that exists throughout the scan is returned exactly once.
func (t *Table) ScanConnections(cursor int, infos []Info) (_ []Info, nextCursor int) {
	for chainCount := 0; cursor >= 0 && cursor>>cursorHashBits < len(t.shards); {
		if chainCount >= scanChainCount {
			return infos, cursor
		}
		s, firstHash := &t.shards[cursor>>cursorHashBits], uint32(cursor)<<(32-cursorHashBits)
		s.mutex.Lock()
		firstChain := int(firstHash >> s.chainShift)
		endChain := min(firstChain+scanChainCount, len(s.chains))
		for _, slot := range s.chains[firstChain:endChain] {
			start := len(infos)
			for slot != 0 {
				c, l := t.slots.getSlot(slot)
				if slot = l.next; l.hash >= firstHash { // The index may have shrunk since the last call.
					infos = append(infos, t.describeConnection(c))
					infos[len(infos)-1].Cursor = s.index<<cursorHashBits + int(l.hash>>(32-cursorHashBits))
				}
			}
			slices.SortFunc(infos[start:], func(a, b Info) int { return a.Cursor - b.Cursor })
		}
		cursor, chainCount = s.index<<cursorHashBits+endChain<<(s.chainShift+cursorHashBits-32), chainCount+endChain-firstChain
		s.mutex.Unlock()
	}
	return infos, 0
}

// FindConnection returns the connection with key, if there is one.
func (t *Table) FindConnection(key mesh.ConnectionKey) (info Info, exists bool) {
	exists = t.visitConnection(&key, func(_ *shard, c *connection) { info = t.describeConnection(c) })
	return info, exists
}

func (t *Table) describeConnection(c *connection) Info {
	result := Result{Policy: c.policy, Route: t.options.Groups.FindRoute(c.group)}
	result.adoptGroupPolicy()
	return Info{
		Key: c.key, Initiator: c.initiator, Policy: result.Policy, IsDenied: c.hasFlags(flagDenied), Route: result.Route,
		HasEnded: c.getTimeout(false) <= closedTimeout, ActivityTime: mesh.Time(time.Duration(c.lastSecond) * time.Second),
	}
}
