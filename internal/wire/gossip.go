package wire

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	typeVersionQuery = MessageType(ProtocolGossip) + iota
	typeVersionReport
	typeUpdateRequest
	typeUpdateNotice
	typeUpdate
)

const (
	// ReplicaCount is the size of the replica group.
	ReplicaCount = 5
	// ReplicaQuorum is the number of replicas that commit an edit and sign a version.
	ReplicaQuorum = ReplicaCount/2 + 1
)

// VersionQuery states the sender's version and requests a VersionReport.
type VersionQuery struct {
	Version uint64 `cbor:"1,keyasint"`
	// Nonce is non-zero if the sender seeks confirmation. It changes with every start of the sender.
	Nonce uint64 `cbor:"2,keyasint,omitzero"`
	// Subscribe requests pushes of new versions for the next few seconds.
	Subscribe bool `cbor:"3,keyasint,omitzero"`
}

// VersionReport answers a VersionQuery, or announces a version whose update is too large to push.
type VersionReport struct {
	Version uint64 `cbor:"1,keyasint"`
	// Nonce, if set, is that of a query, and a quorum of the replicas read Version after that query arrived.
	Nonce uint64 `cbor:"2,keyasint,omitzero"`
}

// UpdateRequest requests an Update from Version to the receiver's version.
type UpdateRequest struct {
	Version uint64 `cbor:"1,keyasint"`
}

// UpdateNotice precedes a large Update and is repeated during it, so that the requester extends its timeout.
type UpdateNotice struct {
	Size uint32 `cbor:"1,keyasint"` // 0 if the sender cannot serve its version
}

// ReplicaKeys holds the replicas' Ed25519 public keys, in inventory order.
type ReplicaKeys [ReplicaCount][32]byte

// Certificate proves that a version was committed.
type Certificate struct {
	Version uint64      `cbor:"1,keyasint"`
	Digest  [32]byte    `cbor:"2,keyasint"`
	Keys    ReplicaKeys `cbor:"3,keyasint"` // as of Version
	// Signatures is indexed like Keys. An absent signature is empty.
	Signatures [ReplicaCount][]byte `cbor:"4,keyasint"`
	// FeatureLevel is that of the version, or 0 for level 1. It tells an older release why it cannot apply the version.
	FeatureLevel uint8 `cbor:"5,keyasint,omitzero"`
}

// Update carries the version that Certificate names, as either Edits or Snapshot.
type Update struct {
	Certificate Certificate `cbor:"1,keyasint"`
	// KeyChanges certifies, oldest first, earlier versions in which a replica's key changed.
	KeyChanges []Certificate `cbor:"2,keyasint,omitempty"`
	// Edits holds one encoded edit per version, oldest first. The last one produces Certificate.Version.
	Edits    [][]byte `cbor:"3,keyasint,omitempty"`
	Snapshot []byte   `cbor:"4,keyasint,omitempty"`
	// FormerEndpoints is unsigned, and counts only in a gateway's own log.
	FormerEndpoints []FormerEndpoints `cbor:"5,keyasint,omitempty"`
}

// FormerEndpoints holds the endpoints that earlier versions gave an uplink, newest first.
type FormerEndpoints struct {
	Site      mesh.SiteID      `cbor:"1,keyasint"`
	Uplink    mesh.UplinkIndex `cbor:"2,keyasint"`
	Endpoints []netip.AddrPort `cbor:"3,keyasint"`
}

func (*VersionQuery) messageType() MessageType  { return typeVersionQuery }
func (*VersionReport) messageType() MessageType { return typeVersionReport }
func (*UpdateRequest) messageType() MessageType { return typeUpdateRequest }
func (*UpdateNotice) messageType() MessageType  { return typeUpdateNotice }
func (*Update) messageType() MessageType        { return typeUpdate }
