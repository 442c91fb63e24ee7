package replication

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

// loopbackNetwork queues the messages between the client and the local replica for Advance, and compresses large remote ones.
type loopbackNetwork struct {
	remote    gossip.Network
	localSite mesh.SiteID
	queue     [][]byte
}

func (n *loopbackNetwork) SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte) {
	if site == n.localSite {
		n.queue = append(n.queue, slices.Clone(message))
		return
	}
	n.remote.SendToSite(now, site, urgency, message)
}

func (n *loopbackNetwork) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	if site == n.localSite {
		n.queue = append(n.queue, message)
		return
	}
	if wire.IsCompressible(message) {
		message = wire.CompressMessage(message)
	}
	n.remote.SendReliable(now, site, message)
}

// SendBulk serves only messages between two replicas.
func (n *loopbackNetwork) SendBulk(now mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer) {
	n.remote.SendBulk(now, site, bulk)
}
