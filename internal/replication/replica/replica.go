// Package replica commits edits through a Raft group of five gateways.
//
// Raft assumes that a disk never loses a write. Here any two may, so after every start
// a replica neither votes nor acknowledges until its state is proven current in one of three ways:
//
//  1. The runtime marker shows that the disk has lost nothing (package store).
//  2. It takes a fresh Raft ID, catches up as a learner, and the leader swaps it for the old ID (membership.go).
//  3. All five have stopped voting, adopt the best log and resume with fresh IDs (recovery.go).
//
// model/recovery.pml is a Spin model of this rule.
package replica

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	storageRetryInterval = time.Second
	// replicaIndexBits is the number of low bits of a Raft ID that hold the replica's index in the inventory.
	replicaIndexBits = 3
)

// Versions is the local gateway's store of certified versions.
type Versions interface {
	Config() *config.Config
	SubmitUpdate(update *wire.Update)
	SetCertificate(certificate wire.Certificate)
	IsSigned() bool
	HasLostData() bool
	GetLostVersion() uint64
	ListRecentEdits() [][]byte
	FindLaterVersion(now mesh.Time) wire.VersionEvidence
}

// Replica is one member of the replica group. It is not safe for concurrent use.
type Replica struct {
	options    gossip.Options
	versions   Versions
	disk       *store.Monitor
	signingKey ed25519.PrivateKey
	publicKey  config.PublicKey
	sites      []mesh.SiteID // the five replicas, which never change
	index      int           // of the local site in sites

	// At most one of the three is set. With none, the executor is loading the log.
	member       *member
	recovery     *recovery
	storageError error

	storageRetryTime mesh.Time
	unwritable       unwritableState
	peers            [wire.ReplicaCount]peerState
	nextStatusTime   mesh.Time
	firstLedTerm     uint64 // the first term that this process led, or 0
	reads            []*readBatch
	signatures       signatureCollector
	historyBudget    historyBudget
	confirmations    confirmationTimers
	tunnels          tunnelWatcher
	laterVersion     evidenceCache
	waitingRestores  []waitingRestore
	restore          *restoreRequest
	mayFoundGroup    bool // an operator has stated that the mesh is new
	hasVoidedJoin    bool // see voidJoin
}

// New starts the replica of options.Site, which must be one of the five.
// options.Network must also deliver messages to options.Site itself.
func New(options gossip.Options, versions Versions, disk *store.Monitor) *Replica {
	sites := options.Genesis.Replicas()
	r := &Replica{
		options: options, versions: versions, disk: disk, signingKey: options.Key.SigningKey(), publicKey: options.Key.Public(),
		sites: sites, index: slices.Index(sites, options.Site),
	}
	r.confirmations.startTimes = map[uint64]mesh.Time{}
	r.signatures.byVersion = map[uint64]*signatureSet{}
	r.reloadLog(func() error { return nil }, nil)
	return r
}

// IsProven reports whether the replica's log has lost nothing.
func (r *Replica) IsProven() bool { return r.member != nil && !r.member.state.isTentative }

// IsLeader reports whether the replica considers itself the Raft leader.
func (r *Replica) IsLeader() bool { return r.member != nil && r.member.isLeader() }

// HandleMessage processes a message of wire.ProtocolReplica from site. Advance must follow.
func (r *Replica) HandleMessage(now mesh.Time, site mesh.SiteID, message wire.ConfigMessage) {
	switch message := message.(type) {
	case *wire.ReplicaQuery:
		r.handleQuery(now, site, message)
	case *wire.EditRequest:
		r.handleEditRequest(now, requester{site: site, requestID: message.RequestID}, message)
	case *wire.ForwardedEdit:
		r.handleForwardedEdit(now, site, message)
	case *wire.LookupRequest:
		r.handleLookupRequest(now, requester{site: site, requestID: message.RequestID}, config.EditID(message.EditID))
	case *wire.HistoryRequest:
		r.handleHistoryRequest(now, requester{site: site, requestID: message.RequestID}, message)
	default:
		if peerIndex := slices.Index(r.sites, site); peerIndex >= 0 && peerIndex != r.index {
			r.handlePeerMessage(now, peerIndex, message)
		}
	}
}

func (r *Replica) handlePeerMessage(now mesh.Time, peerIndex int, message wire.ConfigMessage) {
	switch message := message.(type) {
	case *wire.RaftMessage:
		if r.member != nil && message.GroupID == r.member.groupID {
			r.member.handleRaftMessage(now, peerIndex, message)
		}
	case *wire.ReplicaStatus:
		r.handleStatus(now, peerIndex, message)
	case *wire.ForwardedReply:
		r.handleForwardedReply(now, message)
	case *wire.Bootstrap:
		r.handleBootstrap(message)
	case *wire.Eviction:
		r.handleEviction(now, message)
	case *wire.VersionSignature:
		r.handleSignature(now, peerIndex, message)
	}
}

// Advance runs the timers that are due, and performs the work that earlier calls queued.
func (r *Replica) Advance(now mesh.Time) {
	if r.storageError != nil && now >= r.storageRetryTime {
		r.retryStorage(now)
	}
	r.tunnels.setConfig(now, r.versions.Config())
	r.voidJoin()
	r.advanceEvidence(now)
	r.advanceConfirmations(now)
	r.advanceReads(now)
	if r.member != nil {
		r.mayFoundGroup = false
		r.member.advance(now)
	}
	r.startWaitingRestores(now)
	r.advanceRestore(now)
	r.advanceRecovery(now)
	r.advanceStatus(now)
	r.advanceSignatures(now)
}

// NextDeadline returns the time of the next heartbeat or election.
func (r *Replica) NextDeadline() mesh.Time {
	if r.member == nil {
		return mesh.Never
	}
	return r.member.timerDeadline
}

// reloadLog leaves the group, runs modifyLog on the executor, and continues as a new process would:
// as a member if the log is marked, and otherwise recovering under a fresh Raft ID. onDone may be nil.
func (r *Replica) reloadLog(modifyLog func() error, onDone func(now mesh.Time, err error)) {
	r.leaveGroup(nil)
	storage, genesis, certified := r.options.Storage, r.options.Genesis, r.versions.Config()
	var log *storedLog
	r.options.Executor.Submit(func() (err error) {
		if err = modifyLog(); err == nil {
			log, err = loadLog(storage, genesis, certified)
		}
		if err == nil && log.file.IsMarked() && getReplicaIndex(log.raftID) != r.index { // an earlier release let an operator vouch for it
			err = errors.Join(errForeignLog, log.file.Unmark())
		}
		if err == nil {
			log.progress, err = loadProgress(storage, log.file)
		}
		return err
	}, func(now mesh.Time, err error) {
		r.nextStatusTime = now
		if err == nil && log.finalState == nil {
			r.member, err = newMember(now, r, log)
		} else if err == nil {
			r.recovery = &recovery{log: log, raftID: r.drawRaftID(r.index), startTime: now}
			r.options.Logger.Info("replica is recovering", "log_version", log.finalState.config.Version)
		}
		if err != nil {
			r.failStorage(now, err)
		}
		if onDone != nil {
			onDone(now, err)
		}
	})
}

// leaveGroup discards the member or the recovery. storageError may be nil.
func (r *Replica) leaveGroup(storageError error) {
	if r.member != nil {
		for index := range r.sites {
			r.member.cancelTransfer(index)
		}
	}
	r.member, r.recovery, r.storageError = nil, nil, storageError
}

// failStorage discards all volatile Raft state, as a crash would, so that a failed write is never acknowledged.
// A log that needs a newer release stops the replica in the same way, but for good.
func (r *Replica) failStorage(now mesh.Time, err error) {
	r.options.Logger.Error("replica stopped", "error", err)
	r.leaveGroup(err)
	r.storageRetryTime, r.unwritable.rejoinTime = now.Add(storageRetryInterval), now.Add(unwritableRejoinDelay)
	if errors.Is(err, config.ErrUnsupportedLevel) {
		r.storageRetryTime = mesh.Never
	}
}

// retryStorage reloads the log once the disk takes a write, so that a replica with a full disk counts toward no quorum check.
func (r *Replica) retryStorage(now mesh.Time) {
	r.storageRetryTime = mesh.Never
	storage := r.options.Storage
	if r.isNeededForNewGroup(now) {
		r.reloadLog(func() error { return storage.WriteMarker(LogName, nil) }, nil)
		return
	}
	r.options.Executor.Submit(func() error { return store.CheckWritable(storage) }, func(now mesh.Time, err error) {
		if err != nil {
			r.storageRetryTime = now.Add(storageRetryInterval)
			return
		}
		r.reloadLog(func() error { return nil }, nil)
	})
}

// drawRaftID returns a fresh ID for the replica at index. It is neither 0 nor one of Raft's reserved IDs.
func (r *Replica) drawRaftID(index int) uint64 {
	return (1+r.options.Random.Uint64N(1<<(63-replicaIndexBits)))<<replicaIndexBits | uint64(index)
}

func getReplicaIndex(raftID uint64) int {
	return int(raftID&(1<<replicaIndexBits-1)) % wire.ReplicaCount
}

// sendMessage transmits a message of at most one packet once.
func (r *Replica) sendMessage(now mesh.Time, site mesh.SiteID, message wire.ConfigMessage) {
	r.options.Network.SendToSite(now, site, mesh.Urgent, wire.EncodeConfigMessage(message))
}

func (r *Replica) broadcastMessage(now mesh.Time, message wire.ConfigMessage) {
	for index, site := range r.sites {
		if index != r.index {
			r.sendMessage(now, site, message)
		}
	}
}
