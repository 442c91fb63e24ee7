package transport

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Task is work for the Transport of another shard.
type Task = func(now mesh.Time, t *Transport)

// Group connects the Transports of one process, each of which holds the peers of one shard. A relayed
// packet or a signal concerns two peers, so one Transport may do the first half of its work and another the second.
type Group struct {
	Sharding mesh.Sharding
	// Post queues task for the Transport of a shard, and may drop it as a network would. It must be safe for concurrent use.
	Post func(now mesh.Time, shardIndex int, task Task)

	bootNonce     uint64       // chosen by the first Transport
	homeRelayTime atomic.Int64 // the mesh.Time at which a home relay was last known to answer
}

// isForeign reports whether another Transport of the group holds the state of site.
func (t *Transport) isForeign(site mesh.SiteID) bool {
	return t.group.Sharding.FindIndex(site) != t.shardIndex
}

// handOff passes task to the Transport of site. task runs only under the present inventory, so a valid path stays valid.
func (t *Transport) handOff(now mesh.Time, site mesh.SiteID, task Task) {
	active := t.config
	t.group.Post(now, t.group.Sharding.FindIndex(site), func(now mesh.Time, owner *Transport) {
		if owner.config.SharesInventory(active) {
			task(now, owner)
		}
	})
}
