package replica

import (
	"maps"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	signatureRetryInterval = 250 * time.Millisecond
	// maxSignedPerBatch is the number of versions that a replica signs at the end of a long replay.
	maxSignedPerBatch = 16
	// maxSignatureSets bounds the uncertified versions for which signatures are kept.
	maxSignatureSets = 256
)

// signatureSet collects the signatures of one version. Package gossip verifies them.
type signatureSet struct {
	committed  *config.Config // nil until the local replica has applied the version
	signatures [wire.ReplicaCount][]byte
}

// signatureCollector turns committed versions into certified ones. Every replica sends its
// signature to every other, so each can start the push, and none depends on the leader.
type signatureCollector struct {
	byVersion map[uint64]*signatureSet
	retryTime mesh.Time
}

// isCertified is false for the version of an exported genesis file, which the replicas sign again. Every gateway has version 1.
func (r *Replica) isCertified(version uint64) bool {
	active := r.versions.Config().Version
	return version < active || version == active && (version == 1 || r.versions.IsSigned())
}

func (r *Replica) handleSignature(now mesh.Time, peerIndex int, signature *wire.VersionSignature) {
	r.addSignature(peerIndex, signature)
	if active := r.versions.Config(); signature.NeedsReply && signature.Version == active.Version && r.versions.IsSigned() {
		r.sendMessage(now, r.sites[peerIndex], &wire.VersionSignature{Version: active.Version, Signature: gossip.SignVersion(r.signingKey, active)})
	}
}

// getSignatureSet returns the set of version, or nil if the version is already certified.
func (r *Replica) getSignatureSet(version uint64) *signatureSet {
	sets := r.signatures.byVersion
	if r.isCertified(version) {
		return nil
	}
	if sets[version] == nil {
		if len(sets) >= maxSignatureSets {
			clear(sets) // the replicas repeat their signatures of the latest version
		}
		sets[version] = &signatureSet{}
	}
	return sets[version]
}

// signVersion sends the local signature of a committed version to all replicas.
func (r *Replica) signVersion(now mesh.Time, committed *config.Config) {
	set := r.getSignatureSet(committed.Version)
	if set == nil || r.member.lostVersionDetail != "" {
		return
	}
	set.committed = committed
	signature := &wire.VersionSignature{Version: committed.Version, NeedsReply: committed.Version == r.versions.Config().Version}
	// A signature by a replaced key would be valid only for gateways that have not applied the change.
	if committed.Site(r.options.Site).PublicKey == r.publicKey {
		signature.Signature = gossip.SignVersion(r.signingKey, committed)
		data := wire.EncodeConfigMessage(signature)
		for _, site := range r.sites {
			if site != r.options.Site {
				r.options.Network.SendReliable(now, site, data)
			}
		}
	}
	r.addSignature(r.index, signature)
}

func (r *Replica) addSignature(replicaIndex int, signature *wire.VersionSignature) {
	set := r.getSignatureSet(signature.Version)
	if set == nil {
		return
	}
	set.signatures[replicaIndex] = signature.Signature
	signatureCount := 0
	for _, signature := range set.signatures {
		if len(signature) > 0 {
			signatureCount++
		}
	}
	if signatureCount >= wire.ReplicaQuorum && set.committed != nil && r.member != nil {
		r.publishVersion(set)
	}
}

// publishVersion passes the version to gossip once per call of signVersion.
func (r *Replica) publishVersion(set *signatureSet) {
	committed, activeVersion := set.committed, r.versions.Config().Version
	update := &wire.Update{Certificate: gossip.NewCertificate(committed)}
	update.Certificate.Signatures, set.committed = set.signatures, nil
	if committed.Version == activeVersion {
		r.versions.SetCertificate(update.Certificate)
		return
	}
	if update.Edits = r.member.state.history.listEdits(activeVersion, committed.Version); update.Edits == nil {
		update.Snapshot = committed.EncodeSnapshot()
	}
	r.versions.SubmitUpdate(update)
}

func (r *Replica) advanceSignatures(now mesh.Time) {
	if now < r.signatures.retryTime {
		return
	}
	r.signatures.retryTime = now.Add(signatureRetryInterval)
	maps.DeleteFunc(r.signatures.byVersion, func(version uint64, _ *signatureSet) bool { return r.isCertified(version) })
	if r.IsProven() {
		r.signVersion(now, r.member.state.config)
	}
}
