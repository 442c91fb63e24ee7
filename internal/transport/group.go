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
	overload      atomic.Pointer[shardOverload]
}

// shardOverload is the latest overloaded interval of any shard. A peer's relayed packets cross the shard of their relay,
// so its own shard may be idle while it overloads that one. All shards therefore advertise the lowest rate.
type shardOverload struct {
	endTime          mesh.Time
	rate, equalShare float64 // those of capacityMeter
}

// shareOverload publishes the local overload that ended at now, or else adopts the rate of another shard's recent one.
func (t *Transport) shareOverload(now mesh.Time, isOverloaded bool) {
	m, other := &t.capacity, t.group.overload.Load()
	if other != nil && now.Sub(other.endTime) < 2*capacityInterval && other.rate < m.rate {
		m.equalShare = other.equalShare
		m.setRate(other.rate)
	}
	if isOverloaded {
		t.group.overload.Store(&shardOverload{endTime: now, rate: m.rate, equalShare: m.equalShare})
	}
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
