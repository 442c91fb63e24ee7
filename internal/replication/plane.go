// Package replication is a gateway's configuration plane. It combines version dissemination
// (package gossip), the local replica if there is one (package replica), and the client through
// which any gateway reaches the replica group.
package replication

import (
	"log/slog"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

type (
	// Options configures a Plane. Logger and OnStateChange are optional.
	Options = gossip.Options
	// Storage is a gateway's data directory and runtime directory.
	Storage = store.Storage
	// State tells whether the gateway may route on its version.
	State = gossip.State
)

// The states, in the order in which a gateway passes them.
const (
	StateCatchingUp  = gossip.StateCatchingUp
	StateProvisional = gossip.StateProvisional
	StateConfirmed   = gossip.StateConfirmed
)

// Plane is the configuration plane of one gateway. It is not safe for concurrent use.
// Advance must follow every other call and every executor completion, in the same wake-up.
type Plane struct {
	network *loopbackNetwork
	disk    *store.Monitor
	gossip  *gossip.Gossip
	replica *replica.Replica // nil on most gateways
	client  client
}

// New loads the stored version, and starts the local replica if the site is one. It blocks on options.Storage.
func New(now mesh.Time, options Options) (*Plane, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	network := &loopbackNetwork{remote: options.Network, localSite: options.Site}
	disk := store.NewMonitor(options.Storage, options.Executor)
	options.Network, options.Storage, options.Executor = network, disk, disk
	if prepareVersion := options.PrepareVersion; prepareVersion != nil {
		options.PrepareVersion = func(next *config.Config) { _ = disk.RunWrite(func() error { prepareVersion(next); return nil }) }
	}
	if options.Genesis.IsReplica(options.Site) {
		if err := replica.PrepareLog(options.Storage, options.Genesis); err != nil {
			return nil, err
		}
	}
	versions, err := gossip.New(now, options)
	if err != nil {
		return nil, err
	}
	p := &Plane{network: network, disk: disk, gossip: versions, client: client{network: network, random: options.Random, versions: versions}}
	if options.Genesis.IsReplica(options.Site) {
		p.replica = replica.New(options, versions, disk)
		versions.SetAuthority(p.replica)
	}
	return p, nil
}

// Config returns the newest version on the local disk.
func (p *Plane) Config() *config.Config { return p.gossip.Config() }

// State returns whether the gateway may route on Config, and report it as applied.
func (p *Plane) State() State { return p.gossip.State() }

// DescribeWait returns why State is StateCatchingUp, or "".
func (p *Plane) DescribeWait() string { return p.gossip.DescribeWait() }

// HasLostData calls gossip.Gossip.HasLostData.
func (p *Plane) HasLostData() bool { return p.gossip.HasLostData() }

// IsBehind reports whether a site has recently stated a later version than Config.
func (p *Plane) IsBehind(now mesh.Time) bool { return p.gossip.IsBehind(now) }

// AcceptLocalVersion calls gossip.Gossip.AcceptLocalVersion.
func (p *Plane) AcceptLocalVersion(now mesh.Time, onResult func(now mesh.Time, err error)) {
	p.gossip.AcceptLocalVersion(now, onResult)
}

// ListFormerEndpoints calls gossip.Gossip.ListFormerEndpoints.
func (p *Plane) ListFormerEndpoints(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
	return p.gossip.ListFormerEndpoints(site, uplink)
}

// SnapshotFormerEndpoints calls gossip.Gossip.SnapshotFormerEndpoints.
func (p *Plane) SnapshotFormerEndpoints() func(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
	return p.gossip.SnapshotFormerEndpoints()
}

// SetUnstableUplinks calls replica.Replica.SetUnstableUplinks on a replica.
func (p *Plane) SetUnstableUplinks(uplinks mesh.UplinkSet) {
	if p.replica != nil {
		p.replica.SetUnstableUplinks(uplinks)
	}
}

// SetProvenEndpoints calls replica.Replica.SetProvenEndpoints on a replica.
func (p *Plane) SetProvenEndpoints(endpoints [mesh.MaxUplinks]netip.AddrPort) {
	if p.replica != nil {
		p.replica.SetProvenEndpoints(endpoints)
	}
}

// GetSnapshotEncoder calls gossip.Gossip.GetSnapshotEncoder.
func (p *Plane) GetSnapshotEncoder() func() []byte { return p.gossip.GetSnapshotEncoder() }

// CheckUpgrade calls gossip.Gossip.CheckUpgrade.
func (p *Plane) CheckUpgrade() error { return p.gossip.CheckUpgrade() }

// CheckDisk calls store.Monitor.CheckProgress.
func (p *Plane) CheckDisk() error { return p.disk.CheckProgress() }

// IsLeader reports whether the local replica, if any, considers itself the Raft leader.
func (p *Plane) IsLeader() bool { return p.replica != nil && p.replica.IsLeader() }

// ObservePeerVersion processes the version that a probe from site carried. It does not allocate.
func (p *Plane) ObservePeerVersion(now mesh.Time, site mesh.SiteID, version uint64) {
	p.gossip.ObservePeerVersion(now, site, version)
}

// HandleMessage processes a message of wire.ProtocolGossip or wire.ProtocolReplica, and drops a malformed one.
func (p *Plane) HandleMessage(now mesh.Time, path mesh.Path, data []byte) {
	message, err := wire.ParseConfigMessage(data)
	if err != nil {
		return
	}
	if wire.MessageType(data[0]).Protocol() == wire.ProtocolGossip {
		p.gossip.HandleMessage(now, path.Site, message)
		return
	}
	isHandled := p.client.handleMessage(now, path.Site, message)
	if !isHandled && p.replica != nil {
		p.replica.HandleMessage(now, path.Site, message)
	}
}

// Advance runs the timers that are due, and performs the work that earlier calls queued.
func (p *Plane) Advance(now mesh.Time) {
	p.disk.Advance(now)
	p.gossip.SetDiskStalled(now, p.disk.CheckProgress() != nil)
	for {
		p.gossip.Advance(now)
		p.client.advance(now)
		if p.replica != nil {
			p.replica.Advance(now)
		}
		messages := p.network.queue
		if len(messages) == 0 {
			return
		}
		p.network.queue = nil
		for _, message := range messages {
			p.HandleMessage(now, mesh.Path{Site: p.network.localSite}, message)
		}
	}
}

// NextDeadline returns the time of the next timer that cannot wait for a tick.
func (p *Plane) NextDeadline() mesh.Time {
	if p.replica == nil {
		return mesh.Never
	}
	return p.replica.NextDeadline()
}
