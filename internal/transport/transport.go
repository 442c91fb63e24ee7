// Package transport carries authenticated, encrypted messages between gateways,
// on direct and relayed paths and through NATs.
//
// All paths to one peer share one Noise IK session (initiator.go, responder.go, session.go).
// Everything is set up on demand: a Send that lacks a session starts a handshake
// on its path, and one that a NAT would block signals the peer (nat.go, backup.go).
// Apart from MaintainReachability, an idle Transport sends nothing.
//
// A hub has one Transport for each shard of its peers (group.go). A caller must use that of the site that it addresses.
//
// A Transport does no I/O, reads no clock and, apart from its keys, is deterministic for a given Options.Random.
package transport

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// MaxMessageSize is the maximum length of a message passed to Send or SendToSite.
	MaxMessageSize = wire.MaxMessageSize
	// MaxReliableMessageSize is the maximum length of a message passed to SendReliable.
	MaxReliableMessageSize = 64 << 20

	// setupInterval is the minimum interval between two passes over the peers with setup work.
	setupInterval = 10 * time.Millisecond
	// expiryInterval is the interval between two passes over all peers.
	expiryInterval = 5 * time.Second
)

// Handler receives a Transport's events. Its methods may call the Transport's
// send methods, and those never call the Handler.
type Handler interface {
	// HandleMessage delivers a non-empty authenticated message, which is valid only
	// during the call. Every site and uplink of path exists in the active configuration, unless IsTrialUplink.
	HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte)
	// HandlePeerReady reports that a Send to site that failed or was filtered may now succeed.
	HandlePeerReady(now mesh.Time, site mesh.SiteID)
	// HandlePeerRestart reports that the boot nonce of site changed. It precedes every message of the new process.
	HandlePeerRestart(now mesh.Time, site mesh.SiteID)
	// RequestEarlyMessages asks for calls of SendEarlyMessage with what a new process of path.Site needs
	// first on path. The restart is unproven, so the handler must not act on it otherwise.
	RequestEarlyMessages(now mesh.Time, path mesh.Path)
}

// Router supplies measured paths.
type Router interface {
	// SelectControlPath returns a live path to site, a different one for each attempt where possible.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
	// ServesFlows reports whether flows use path, or are waiting for any path to its site.
	ServesFlows(path mesh.Path) bool
	// IsDown reports whether a test of path has timed out since its last round trip.
	IsDown(path mesh.Path) bool
}

// Options configures a Transport. Logger, FormerEndpoints and Group are optional.
type Options struct {
	Site   mesh.SiteID
	Key    config.PrivateKey
	Config *config.Config
	// Random supplies the boot nonce, and no key. Its seed must differ at every start.
	Random          *rand.ChaCha8
	Sender          mesh.DatagramSender
	Handler         Handler
	Router          Router
	Logger          *slog.Logger
	FormerEndpoints FormerEndpoints
	Group           *Group
	ShardIndex      int // in Group
}

// Transport is the transport layer of one gateway. It is not safe for concurrent use.
type Transport struct {
	// The fields that every packet or tick reads come first, so that they share cache lines.
	site               mesh.SiteID // local.ID
	cipherScratch      CipherScratch
	peers              mesh.SiteMap[peer]
	group              *Group
	shardIndex         int
	sender             mesh.DatagramSender
	handler            Handler
	firstHomeCheckTime mesh.Time
	nextHomeCheckTime  mesh.Time
	sweep              natSweep
	nextExpiryTime     mesh.Time
	nextSetupTime      mesh.Time
	setupPeers         []*peer // those with a non-nil setup, in order of arrival
	reliable           reliableState
	counters           Counters
	capacity           capacityMeter
	uplinks            [mesh.MaxUplinks]localUplink

	local        *config.Site
	config       *config.Config
	homeRelays   []mesh.SiteID // of local
	trialUplink  config.Uplink // see SetTrialUplink
	trialIndexes mesh.UplinkSet
	identity     *identity
	random       *rand.Rand
	router       Router
	observer     PeerObserver // nil without a data plane

	logger              *slog.Logger
	listFormerEndpoints FormerEndpoints
	versions            wire.VersionRange
	mismatch            versionMismatch
	hasAESInstructions  bool

	lastHandshakeID        wire.HandshakeID
	durations              handshakeDurations
	relayedHandshakeBudget tokenBucket
	handshakeBudget        tokenBucket
	recoveryBudget         tokenBucket
	earlyPackets           []earlyPacket
	reports                peerReports
	unknownSender          unknownSenderRecord

	// Scratch space, one buffer for each level of encapsulation.
	datagramBuffer [wire.MaxPacketSize]byte // a packet to a neighbor
	carrierBuffer  [wire.MaxPacketSize]byte // a relay or signal message in such a packet
	packetBuffer   [wire.MaxPacketSize]byte // the end-to-end packet in such a message
	messageBuffer  [MaxMessageSize]byte     // a fragment or an acknowledgement
}

// New returns a Transport with no peers.
func New(now mesh.Time, options Options) (*Transport, error) {
	local := options.Config.Site(options.Site)
	if local == nil {
		return nil, fmt.Errorf("site ID %d is not in configuration version %d", options.Site, options.Config.Version)
	}
	if options.Site > wire.MaxPacketSiteID {
		return nil, fmt.Errorf("site ID %d exceeds the wire protocol's maximum of %d", options.Site, wire.MaxPacketSiteID)
	}
	if options.FormerEndpoints == nil {
		options.FormerEndpoints = func(mesh.SiteID, mesh.UplinkIndex) []netip.AddrPort { return nil }
	}
	group := cmp.Or(options.Group, new(Group))
	if group.bootNonce == 0 {
		group.bootNonce = options.Random.Uint64() | 1 // 0 means "unknown"
	}
	t := &Transport{
		group:           group,
		shardIndex:      options.ShardIndex,
		site:            local.ID,
		local:           local,
		config:          options.Config,
		homeRelays:      options.Config.HomeRelays(local.ID),
		identity:        newIdentity(options.Key, options.Config.MeshID),
		random:          rand.New(options.Random),
		sender:          options.Sender,
		handler:         options.Handler,
		router:          options.Router,
		reliable:        reliableState{deadline: mesh.Never},
		lastHandshakeID: wire.HandshakeID{BootNonce: group.bootNonce},
		nextExpiryTime:  now.Add(expiryInterval),

		logger:              cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		listFormerEndpoints: options.FormerEndpoints,
		versions:            wire.VersionRange{Lowest: wire.MinVersion, Highest: wire.MaxVersion},
		hasAESInstructions:  hasAESInstructions,
	}
	t.capacity.setRate(t.computeInitialRate(t.site, group.Sharding.Count))
	return t, nil
}

// SetConfig activates next. Sessions with sites that next revokes or gives another key end at once.
func (t *Transport) SetConfig(_ mesh.Time, next *config.Config) {
	previousLocal := t.local
	if local := next.Site(t.site); local != nil && local != t.config.Site(t.site) {
		t.trialIndexes = 0
	}
	t.config = next
	// A revoked gateway keeps its last entry. Its peers reject it.
	if local := next.Site(t.site); local != nil {
		t.local = t.addTrialUplinks(local)
	}
	t.homeRelays = next.HomeRelays(t.site)
	for _, p := range t.peers.ListValues() {
		switch site := next.Site(p.site.ID); {
		case site == nil:
			t.removePeer(p)
		case site.PublicKey != p.site.PublicKey:
			// The holder of the new key is another process, so its first session reports a restart.
			bootNonce, useTime := p.bootNonce, p.useTime
			t.removePeer(p)
			t.ensurePeer(useTime, site.ID).bootNonce = bootNonce
		case site != p.site || t.local != previousLocal:
			p.reconfigure(previousLocal, t.local, site)
			t.trackCandidates(p)
			t.publishPeer(p)
		}
	}
}

// Advance runs the timers that are due and sends the acknowledgements that Receive queued.
func (t *Transport) Advance(now mesh.Time) {
	if now >= t.reliable.deadline {
		t.advanceReliable(now)
	}
	if len(t.setupPeers) > 0 && now >= t.nextSetupTime {
		t.nextSetupTime = now.Add(setupInterval)
		t.advanceSetups(now)
	}
	if now >= t.nextExpiryTime {
		t.nextExpiryTime = now.Add(expiryInterval)
		t.expirePeers(now)
	}
}

// NextDeadline returns the time of the next timer that cannot wait for a tick.
func (t *Transport) NextDeadline() mesh.Time { return t.reliable.deadline }

// Counters returns the event counts since New.
func (t *Transport) Counters() Counters { return t.counters }

// PeerCount returns the number of sites for which t holds state.
func (t *Transport) PeerCount() int { return t.peers.Len() }
