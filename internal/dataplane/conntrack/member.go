package conntrack

import (
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// A client of the Flow API may open a flow with a tuple, and so choose its policy. The packets of that tuple then take the flow's group.

// memberGroups holds the groups of the pathgroup.Members with a tuple. It is safe for concurrent use.
type memberGroups struct {
	count  atomic.Int32 // spares most gateways the lock
	mutex  sync.RWMutex
	groups map[mesh.ConnectionKey]pathgroup.Handle
}

// findGroup returns 0 if no member has key.
func (m *memberGroups) findGroup(key *mesh.ConnectionKey) pathgroup.Handle {
	if m.count.Load() == 0 {
		return 0
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.groups[*key]
}

// SetMemberGroup makes the connection with key take group, now or when it opens. The group 0 ends that, and moves no connection.
func (t *Table) SetMemberGroup(key mesh.ConnectionKey, group pathgroup.Handle) {
	m := &t.members
	m.mutex.Lock()
	if m.groups == nil {
		m.groups = make(map[mesh.ConnectionKey]pathgroup.Handle)
	}
	if group == 0 {
		delete(m.groups, key)
	} else {
		m.groups[key] = group
	}
	m.count.Store(int32(len(m.groups)))
	m.mutex.Unlock()

	// The packets of the owner take a connection to its mirror.
	if route := t.options.Groups.FindRoute(group); route != nil && route.IsOwned {
		t.visitConnection(&key, func(_ *shard, c *connection) { c.group, c.remoteSite = group, route.Site() })
	}
}
