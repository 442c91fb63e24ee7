// Package gossip spreads certified configuration versions, and keeps a gateway's own version on disk.
//
// A version is pushed from the replicas to the relays, and from each relay to the sites
// whose home it is (push.go). A gateway that learns that a peer is ahead pulls one delta
// or snapshot from it (pull.go). One that hears no relay or replica keeps a few neighbors
// of its own (neighbors.go). One whose data may be lost (loss.go) seeks confirmation
// before it routes (confirm.go), from a read by a quorum of the replicas (reader.go).
//
// Invariant: the version returned by Config never decreases, is on disk, and is either
// the genesis configuration or signed by three replicas.
package gossip

import (
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxQueuedUpdates bounds the updates that wait while another is verified and stored.
const maxQueuedUpdates = 8

// Network sends messages to other sites, over relays if necessary.
type Network interface {
	// SendToSite transmits message once. It does not retain message.
	SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte)
	// SendReliable retransmits message for a few seconds, and retains it. Each
	// process of the receiving site gets it at most once.
	SendReliable(now mesh.Time, site mesh.SiteID, message []byte)
	// SendBulk is SendReliable for a message that may take minutes. It finishes bulk, and stops if the caller does.
	SendBulk(now mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer)
}

// Peers lists the sites that answer this gateway's probes.
type Peers interface {
	// AppendLivePeers appends them to sites in a deterministic order.
	AppendLivePeers(now mesh.Time, sites []mesh.SiteID) []mesh.SiteID
	// SelectControlPath returns, for attempt 0, the best measured path to site.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
	// GetMaxFeatureLevel returns the highest level that the running process of site supports, or 0 if that is unknown.
	GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel
	// ListHeardTunnels yields each direct path on which a packet of site arrived after startTime, and the endpoint that it came from.
	ListHeardTunnels(site mesh.SiteID, startTime mesh.Time) iter.Seq2[mesh.Path, netip.AddrPort]
	// FindUnknownSender returns a recent sender that the active version lacks, or the zero value.
	FindUnknownSender(now mesh.Time) mesh.UnknownSender
}

// Options configures the configuration plane of one gateway.
type Options struct {
	Site     mesh.SiteID
	Key      config.PrivateKey
	Genesis  *config.Config // version 1, or an export of a later version
	Storage  store.Storage
	Executor mesh.Executor
	Random   *rand.Rand
	Network  Network
	Peers    Peers
	Logger   *slog.Logger
	// ReadWallClock serves only the leader's check of an enrollment token's expiry. If it is nil, no enrollment commits.
	ReadWallClock func() time.Time
	// PrepareVersion is called on the executor with each verified version, before that is stored and applied. It may be nil.
	PrepareVersion func(next *config.Config)
	// OnApply is called with each new version, in any State, but not with the one loaded at start.
	OnApply func(now mesh.Time, next *config.Config)
	// OnStateChange is called with each new State. It may be nil.
	OnStateChange func(now mesh.Time, state State)
}

// Gossip is one gateway's part of version dissemination. It is not safe for concurrent use.
type Gossip struct {
	options Options
	disk    *versionLog
	current *certifiedVersion

	queuedUpdates []*wire.Update
	isInstalling  bool
	pace          versionPace
	errorLog      updateErrorLog
	upgradeError  error // why this release cannot apply the replicas' versions any more, or nil

	failedVersion  uint64                   // the newest signed version that could not be applied
	replicaVersion uint64                   // the last version above the active one that a replica has stated
	stalledVersion uint64                   // see SetDiskStalled
	laggingPeers   map[mesh.SiteID]struct{} // see repeatFailedVersion
	lostVersion    uint64
	announcement   announcement
	pull           pullState
	failures       pullFailures
	served         servedUpdates
	snapshot       snapshotCache
	neighbors      neighborState
	confirmation   confirmationState
	reader         quorumReader
}

// New loads the stored version. It blocks on options.Storage.
func New(now mesh.Time, options Options) (*Gossip, error) {
	disk, current, err := openVersionLog(options.Storage, options.Genesis)
	if err != nil {
		return nil, err
	}
	lossReason, mustRevoke, err := disk.detectLoss(current.config.Version)
	if err != nil {
		return nil, err
	}
	g := &Gossip{options: options, disk: disk, current: current, lostVersion: disk.lostVersion, laggingPeers: map[mesh.SiteID]struct{}{}}
	g.served.bySite = map[mesh.SiteID]servedUpdate{}
	g.initNeighbors(now)
	g.initConfirmation(now, lossReason, disk.log.IsMarked())
	options.Executor.Submit(func() error { return disk.prepare(current, lossReason != "", mustRevoke) }, g.logWriteError)
	return g, nil
}

// Config returns the active version.
func (g *Gossip) Config() *config.Config { return g.current.config }

// SetCertificate lets the gateway pass on the version of its genesis file, if certificate is valid for the active version.
func (g *Gossip) SetCertificate(certificate wire.Certificate) {
	signed := *g.current
	if certificate.Digest == signed.config.Digest() && verifyCertificate(signed.config.MeshID, &certificate, &signed.certificate.Keys) == nil {
		signed.certificate = certificate
		g.current = &signed
	}
}

// GetSnapshotEncoder returns a function that encodes the active version for TrustAnchor.VerifySnapshot, on any goroutine.
// It returns nil if that version has no signatures.
func (g *Gossip) GetSnapshotEncoder() func() []byte {
	if !g.IsSigned() {
		return nil
	}
	return g.current.encodeSnapshot
}

// CheckUpgrade returns an error if the gateway has stopped applying versions, because they need a newer release.
func (g *Gossip) CheckUpgrade() error { return g.upgradeError }

// ObservePeerVersion processes the version that a probe from site carried.
func (g *Gossip) ObservePeerVersion(now mesh.Time, site mesh.SiteID, version uint64) {
	if g.canRelyOnPushes(site, version) {
		g.neighbors.upstreamProbeTime = now
	}
	if max(version, g.current.config.Version) < g.getFailedVersion() && slices.Contains(g.current.config.HomeRelays(site), g.options.Site) {
		g.laggingPeers[site] = struct{}{}
	}
	g.queryReturningReplica(now, site)
	g.recordPeerVersion(now, site, version)
}

// HandleMessage processes a message of wire.ProtocolGossip from site.
func (g *Gossip) HandleMessage(now mesh.Time, site mesh.SiteID, message wire.ConfigMessage) {
	switch message := message.(type) {
	case *wire.VersionQuery:
		if message.Subscribe {
			g.addSubscriber(now, site)
		}
		g.recordPeerVersion(now, site, message.Version)
		g.answerQuery(now, site, message.Nonce)
	case *wire.VersionReport:
		g.recordNeighborReply(now, site)
		g.recordReport(site, message)
		g.recordPeerVersion(now, site, message.Version)
	case *wire.UpdateRequest:
		g.serveUpdate(now, site, message.Version)
	case *wire.UpdateNotice:
		g.extendPull(now, site, message.Size)
	case *wire.Update:
		g.SubmitUpdate(message)
		g.recordPeerVersion(now, site, message.Certificate.Version)
	}
}

// Advance runs the timers that are due. None of them needs a wake-up before the next tick.
func (g *Gossip) Advance(now mesh.Time) {
	g.advanceConfirmation(now)
	g.advanceReader(now)
	if g.pace.resume(now) {
		g.installNextUpdate()
	}
	g.advancePull(now)
	g.advanceServedUpdates(now)
	g.advanceNeighbors(now)
}

// SubmitUpdate verifies, stores and applies update, unless it is stale. update must not be modified afterwards.
func (g *Gossip) SubmitUpdate(update *wire.Update) {
	if g.upgradeError != nil {
		return
	}
	if len(g.queuedUpdates) == maxQueuedUpdates {
		g.queuedUpdates = slices.Delete(g.queuedUpdates, 0, 1)
	}
	g.queuedUpdates = append(g.queuedUpdates, update)
	g.installNextUpdate()
}

// installNextUpdate starts on the last queued update that applies. If none does, it drops them all: a pull fills the gap.
func (g *Gossip) installNextUpdate() {
	if g.isInstalling || g.pace.isPaused {
		return
	}
	for index, update := range slices.Backward(g.queuedUpdates) {
		if isApplicable(update, g.current.config.Version) {
			g.queuedUpdates = slices.Delete(g.queuedUpdates, index, index+1)
			g.installUpdate(update)
			return
		}
	}
	g.queuedUpdates = nil
}

// installUpdate also verifies and compiles on the executor, because a long delta would stall probing.
func (g *Gossip) installUpdate(update *wire.Update) {
	g.isInstalling = true
	current, disk := g.current, g.disk
	var next *certifiedVersion
	var upgradeError error
	isVerified := false
	g.options.Executor.Submit(func() (err error) {
		if err = verifyUpdate(current.config, update); err != nil {
			return err
		}
		isVerified = true
		// Only the signed level counts. Any peer could attach contents that claim a higher one.
		upgradeError = config.FeatureLevel(update.Certificate.FeatureLevel).CheckSupported()
		if upgradeError != nil {
			return upgradeError
		}
		if next, err = current.applyUpdate(update); err != nil {
			return err
		}
		if g.options.PrepareVersion != nil {
			g.options.PrepareVersion(next.config)
		}
		return disk.saveVersion(current, next)
	}, func(now mesh.Time, err error) {
		g.isInstalling = false
		if upgradeError != nil {
			g.upgradeError = fmt.Errorf("version %d is not applied: %w", update.Certificate.Version, upgradeError)
			g.pull, g.queuedUpdates = pullState{}, nil
		}
		if err != nil {
			g.logUpdateError(now, update.Certificate.Version, err)
			if isVerified {
				g.pushFailedVersion(now, update.Certificate.Version)
			}
		} else {
			g.activateVersion(now, next)
		}
		if next == nil && upgradeError == nil {
			g.failures.needsSnapshot = g.failures.needsSnapshot || isVerified
			g.recordFailedPull(now)
		}
		g.installNextUpdate()
	})
}

func (g *Gossip) activateVersion(now mesh.Time, next *certifiedVersion) {
	previousVersion := g.current.config.Version
	g.current = next
	g.pace.recordVersion(now)
	g.pull.source, g.pull.deadline, g.failures = 0, 0, pullFailures{}
	g.updateUpstreamSites()
	g.options.OnApply(now, next.config)
	g.pushVersion(now, previousVersion)
}

// logWriteError completes a write whose failure costs only a confirmation after the next start.
func (g *Gossip) logWriteError(_ mesh.Time, err error) {
	if err != nil {
		g.options.Logger.Error("version log not written", "error", err)
	}
}
