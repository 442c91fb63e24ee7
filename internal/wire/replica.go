package wire

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// Between replicas.
	typeRaftMessage = MessageType(ProtocolReplica) + iota
	typeBootstrap
	typeEviction
	typeVersionSignature
	// Between any gateway and a replica.
	typeReplicaQuery
	typeReplicaStatus
	typeEditRequest
	typeLookupRequest
	typeHistoryRequest
	typeReplicaReply
	typeForwardedEdit
	typeForwardedReply
	typeCompressedMessage
)

// RaftMessage carries a protobuf raftpb.Message within one incarnation of the replica group.
type RaftMessage struct {
	GroupID uint64 `cbor:"1,keyasint"`
	Data    []byte `cbor:"2,keyasint"`
	// Timestamp, in a heartbeat response, is the follower's clock. A heartbeat echoes the last one that its sender received.
	Timestamp mesh.Time `cbor:"3,keyasint,omitzero"`
	// Tunnels accompanies a heartbeat response.
	Tunnels *TunnelReport `cbor:"6,keyasint,omitzero"`
	// LeaderTimestamp, in a heartbeat, is the leader's clock. The response echoes it, except that of an older release.
	LeaderTimestamp mesh.Time `cbor:"5,keyasint,omitzero"`
	// Progress holds, by replica index, the latest that the sender knows of each replica. An older release ignores it, and sends none.
	Progress [ReplicaCount]Progress `cbor:"7,keyasint,omitzero"`
	// LeaderlessSteps refines Progress: it counts each replica's steps without a leader since then.
	LeaderlessSteps [ReplicaCount]uint64 `cbor:"8,keyasint,omitzero"`
}

// Bootstrap gives the recovering replica with RaftID the first record of its new log.
type Bootstrap struct {
	RaftID uint64 `cbor:"1,keyasint"`
	Record []byte `cbor:"2,keyasint"`
	// StateDigest, if set, is that of the receiver's status. Record then lacks the state, which is the receiver's own with IsTentative.
	StateDigest []byte `cbor:"3,keyasint,omitempty"`
	IsTentative bool   `cbor:"4,keyasint,omitzero"`
}

// Eviction reports that the leader of GroupID in Term does not have RaftID as a member.
type Eviction struct {
	RaftID  uint64 `cbor:"1,keyasint"`
	GroupID uint64 `cbor:"2,keyasint"`
	Term    uint64 `cbor:"3,keyasint"`
}

// VersionSignature is the sender's share of the Certificate of a committed version.
type VersionSignature struct {
	Version   uint64 `cbor:"1,keyasint"`
	Signature []byte `cbor:"2,keyasint"`
	// NeedsReply means that the sender has the version from its genesis file, and requests the receiver's share.
	NeedsReply bool `cbor:"3,keyasint,omitzero"`
}

// ReplicaQuery requests a ReplicaStatus.
type ReplicaQuery struct {
	RequestID uint64 `cbor:"1,keyasint"`
	// PrecedesEdit makes the leader start its quorum check before the EditRequest arrives.
	PrecedesEdit bool `cbor:"2,keyasint,omitzero"`
}

// ReplicaPhase states how far a replica is from voting.
type ReplicaPhase uint8

const (
	// ReplicaUnreachable is the phase of a replica that sent no status.
	ReplicaUnreachable ReplicaPhase = iota
	// ReplicaLoading means that the replica is reading or replacing its log.
	ReplicaLoading
	// ReplicaStorageFailed means that a disk operation failed and will be retried.
	ReplicaStorageFailed
	// ReplicaUpgradeRequired means that the log is at a feature level that the replica's release lacks.
	ReplicaUpgradeRequired
	// ReplicaRecovering means that the disk is not proven current. The replica neither votes nor acknowledges.
	ReplicaRecovering
	// ReplicaLearner means that the replica is catching up under a fresh Raft ID.
	ReplicaLearner
	// ReplicaVoter means that the replica is proven.
	ReplicaVoter
)

var replicaPhaseNames = []string{"unreachable", "loading", "storage_failed", "upgrade_required", "recovering", "learner", "voter"}

// String returns the name that the API and the CLI use.
func (p ReplicaPhase) String() string {
	if int(p) >= len(replicaPhaseNames) {
		return fmt.Sprintf("phase(%d)", uint8(p))
	}
	return replicaPhaseNames[p]
}

// ReplicaSet holds one flag per replica, in inventory order.
type ReplicaSet [ReplicaCount]bool

// ReplicaStatus answers a ReplicaQuery. With RequestID 0, it drives recovery between replicas.
type ReplicaStatus struct {
	RequestID uint64       `cbor:"1,keyasint,omitzero"`
	Phase     ReplicaPhase `cbor:"2,keyasint"`
	Detail    string       `cbor:"3,keyasint,omitzero"` // why the replica cannot take edits
	RaftID    uint64       `cbor:"4,keyasint,omitzero"`
	GroupID   uint64       `cbor:"5,keyasint,omitzero"`
	Term      uint64       `cbor:"6,keyasint,omitzero"`
	Leader    mesh.SiteID  `cbor:"7,keyasint,omitzero"` // the leader of Term, if the sender has just heard it
	LastTerm  uint64       `cbor:"8,keyasint,omitzero"` // of the last log entry
	LastIndex uint64       `cbor:"9,keyasint,omitzero"`
	// LogVersion is the last committed version. While recovering, it is the last version in the log.
	LogVersion       uint64 `cbor:"10,keyasint,omitzero"`
	CertifiedVersion uint64 `cbor:"11,keyasint,omitzero"`
	// View holds the Raft ID that each replica last stated to the sender, or 0 if it is out of contact.
	View [ReplicaCount]uint64 `cbor:"12,keyasint,omitzero"`
	// RestoreSet holds the participants of a restore that an operator started on the sender.
	RestoreSet ReplicaSet `cbor:"13,keyasint,omitzero"`
	// StateDigest identifies the state at the end of a recovering replica's log. An older release sends none.
	StateDigest []byte `cbor:"14,keyasint,omitempty"`
	// LaterVersion is the sender's evidence of a version above CertifiedVersion.
	LaterVersion VersionEvidence `cbor:"15,keyasint,omitzero"`
	// IsSigned is false if CertifiedVersion rests on the sender's genesis file alone.
	IsSigned bool `cbor:"16,keyasint,omitzero"`
	// Restore accompanies RestoreSet.
	Restore RestoreParameters `cbor:"17,keyasint,omitzero"`
	// HasIntactData means that nothing shows the sender's data directory to be empty, corrupt or a copy. An older release never sets it.
	HasIntactData bool `cbor:"18,keyasint,omitzero"`
	// HasLostLog means the opposite, of a recovering replica that has neither joined a group since nor predates the first.
	// An older release never sets it either.
	HasLostLog bool `cbor:"19,keyasint,omitzero"`
	// PostponedRevert names an automatic revert that a leader without a Detail has just postponed, and the reason.
	PostponedRevert string `cbor:"21,keyasint,omitzero"`
}

// VersionEvidence is an unverified indication that a gateway holds, or has applied, at least Version.
type VersionEvidence struct {
	Version     uint64 `cbor:"1,keyasint"`
	Description string `cbor:"2,keyasint"`
}

// RestoreParameters tells the founder of a restored group what the operator requested.
type RestoreParameters struct {
	// MinVersion is the lowest number of the restored version. With 0 no edit can be lost, and the version keeps its number.
	MinVersion uint64 `cbor:"1,keyasint,omitzero"`
	// AllowsLoss permits the restore despite evidence of a version that it would lose.
	AllowsLoss bool `cbor:"2,keyasint,omitzero"`
}

// EditRequest permits the leader of Term, and no other, to propose Edit once.
type EditRequest struct {
	RequestID uint64 `cbor:"1,keyasint"`
	Term      uint64 `cbor:"2,keyasint"`
	Edit      []byte `cbor:"3,keyasint"`
	// IsOnlyCopy means that no other request can lead to a proposal of this edit.
	IsOnlyCopy bool `cbor:"4,keyasint,omitzero"`
}

// LookupRequest requests the outcome of an edit.
type LookupRequest struct {
	RequestID uint64 `cbor:"1,keyasint"`
	EditID    []byte `cbor:"2,keyasint"`
}

// HistoryRequest requests up to Limit entries, from LastVersion (0: the newest) backwards.
type HistoryRequest struct {
	RequestID   uint64 `cbor:"1,keyasint"`
	LastVersion uint64 `cbor:"2,keyasint"`
	Limit       int    `cbor:"3,keyasint"`
}

// HistoryEntry records how one version was produced.
type HistoryEntry struct {
	Version uint64 `cbor:"1,keyasint"`
	Edit    []byte `cbor:"2,keyasint"` // the encoded config.Edit
	Undo    []byte `cbor:"3,keyasint"` // the result of config.EncodeUndo
}

// ReplyCode is the result of one request to a replica.
type ReplyCode uint8

const (
	// ReplyUnavailable means that the request had no effect and never will. It may be repeated.
	ReplyUnavailable ReplyCode = iota
	// ReplyOK means that the edit produced Version, or that History is set.
	ReplyOK
	// ReplyInvalid means that the edit will never apply.
	ReplyInvalid
	// ReplyOnlyCopyInvalid answers a request with IsOnlyCopy. The edit is invalid at present, and was not proposed.
	ReplyOnlyCopyInvalid
	// ReplyNotFound means that no version up to Version was produced by the edit.
	ReplyNotFound
)

// ReplicaReply answers an EditRequest, a LookupRequest or a HistoryRequest.
type ReplicaReply struct {
	RequestID uint64         `cbor:"1,keyasint"`
	Code      ReplyCode      `cbor:"2,keyasint"`
	Version   uint64         `cbor:"3,keyasint,omitzero"`
	Reason    string         `cbor:"4,keyasint,omitzero"`
	History   []HistoryEntry `cbor:"5,keyasint,omitempty"`
}

// ForwardedEdit carries an EditRequest from a gateway through a follower to Leader.
// A follower that restarts may forward it twice, so a ReplyUnavailable does not prove that it had no effect.
type ForwardedEdit struct {
	Leader  mesh.SiteID `cbor:"1,keyasint"`
	Origin  mesh.SiteID `cbor:"2,keyasint,omitzero"` // the gateway; set by the follower
	Request EditRequest `cbor:"3,keyasint"`
}

// ForwardedReply answers a ForwardedEdit. The follower sends Reply on to Origin.
type ForwardedReply struct {
	Origin mesh.SiteID  `cbor:"1,keyasint"`
	Reply  ReplicaReply `cbor:"2,keyasint"`
}

func (*RaftMessage) messageType() MessageType      { return typeRaftMessage }
func (*Bootstrap) messageType() MessageType        { return typeBootstrap }
func (*Eviction) messageType() MessageType         { return typeEviction }
func (*VersionSignature) messageType() MessageType { return typeVersionSignature }
func (*ReplicaQuery) messageType() MessageType     { return typeReplicaQuery }
func (*ReplicaStatus) messageType() MessageType    { return typeReplicaStatus }
func (*EditRequest) messageType() MessageType      { return typeEditRequest }
func (*LookupRequest) messageType() MessageType    { return typeLookupRequest }
func (*HistoryRequest) messageType() MessageType   { return typeHistoryRequest }
func (*ReplicaReply) messageType() MessageType     { return typeReplicaReply }
func (*ForwardedEdit) messageType() MessageType    { return typeForwardedEdit }
func (*ForwardedReply) messageType() MessageType   { return typeForwardedReply }
