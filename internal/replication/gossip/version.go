package gossip

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

// The edits kept for deltas are trimmed to the first size when they exceed the second. A peer that is further behind gets a snapshot.
const (
	trimmedRecentEditBytes = 224 << 10
	maxRecentEditBytes     = 256 << 10
)

// certifiedVersion is a configuration with all that is needed to pass it on. It is immutable.
type certifiedVersion struct {
	config          *config.Config
	certificate     wire.Certificate   // unsigned for the genesis configuration
	keyChanges      []wire.Certificate // oldest first
	recentEdits     [][]byte           // oldest first; the last one produced config. Later versions append to the same array.
	recentEditBytes int
	formerEndpoints endpointHistory
}

// isApplicable reports whether update leads from version to a later one.
func isApplicable(update *wire.Update, version uint64) bool {
	target := update.Certificate.Version
	return target > version && (len(update.Snapshot) > 0 || target-version <= uint64(len(update.Edits)))
}

// applyUpdate returns the version that update carries. It checks the digest, but not the certificate's signatures.
// It invalidates the result of an earlier call on v.
func (v *certifiedVersion) applyUpdate(update *wire.Update) (*certifiedVersion, error) {
	target := update.Certificate.Version
	if !isApplicable(update, v.config.Version) {
		return nil, fmt.Errorf("%d edits do not lead from version %d to version %d", len(update.Edits), v.config.Version, target)
	}
	if err := config.FeatureLevel(update.Certificate.FeatureLevel).CheckSupported(); err != nil {
		return nil, err
	}
	next := &certifiedVersion{certificate: update.Certificate, keyChanges: appendKeyChanges(v.keyChanges, &v.certificate, update)}
	var err error
	if len(update.Snapshot) > 0 {
		next.config, err = config.DecodeSnapshot(update.Snapshot)
	} else {
		edits := getLastEdits(update.Edits, target-v.config.Version)
		next.recentEdits, next.recentEditBytes = v.appendRecentEdits(edits)
		next.config, err = applyEdits(v.config, edits)
	}
	if err != nil {
		return nil, fmt.Errorf("build version %d: %w", target, err)
	}
	if next.config.MeshID != v.config.MeshID || next.config.Version != target || next.config.Digest() != update.Certificate.Digest {
		return nil, fmt.Errorf("contents of version %d do not match its certificate", target)
	}
	next.formerEndpoints = v.formerEndpoints.extend(v.config, next.config)
	return next, nil
}

// appendKeyChanges returns keyChanges and the certificates of update that change a key after base. It does not modify keyChanges.
func appendKeyChanges(keyChanges []wire.Certificate, base *wire.Certificate, update *wire.Update) []wire.Certificate {
	keyChanges, keys := slices.Clip(keyChanges), base.Keys
	for _, certificate := range listNewCertificates(base.Version, update) {
		if certificate.Keys != keys && hasSignatures(certificate) {
			keyChanges = append(keyChanges, *certificate)
		}
		keys = certificate.Keys
	}
	return keyChanges
}

// applyEdits verifies each edit, although the certified digest covers the result, because the edits are passed on to other sites.
func applyEdits(current *config.Config, edits [][]byte) (*config.Config, error) {
	for _, data := range edits {
		edit, err := config.DecodeLoggedEdit(data)
		if err != nil {
			return nil, err
		}
		if current, err = current.Apply(edit); err != nil {
			return nil, err
		}
	}
	return current, nil
}

func getLastEdits(edits [][]byte, count uint64) [][]byte { return edits[uint64(len(edits))-count:] }

// appendRecentEdits returns the recent edits after newEdits, and their size. It copies the list only to grow or trim it.
func (v *certifiedVersion) appendRecentEdits(newEdits [][]byte) (edits [][]byte, size int) {
	edits, size = v.recentEdits, v.recentEditBytes
	for _, edit := range newEdits {
		edits, size = append(edits, edit), size+len(edit)
	}
	if size <= maxRecentEditBytes {
		return edits, size
	}
	for size > trimmedRecentEditBytes {
		edits, size = edits[1:], size-len(edits[0])
	}
	return append([][]byte(nil), edits...), size // A subslice would keep the older edits reachable.
}

// encodeDelta returns the update from an earlier baseVersion, or nil if the edits are no longer kept.
func (v *certifiedVersion) encodeDelta(baseVersion uint64) []byte {
	if update := v.newDeltaUpdate(baseVersion); update != nil {
		return wire.EncodeConfigMessage(update)
	}
	return nil
}

func (v *certifiedVersion) newDeltaUpdate(baseVersion uint64) *wire.Update {
	editCount := v.config.Version - baseVersion
	if editCount > uint64(len(v.recentEdits)) {
		return nil
	}
	keyChanges := slices.DeleteFunc(slices.Clone(v.keyChanges), func(change wire.Certificate) bool {
		return change.Version <= baseVersion || change.Version == v.config.Version
	})
	return &wire.Update{Certificate: v.certificate, KeyChanges: keyChanges, Edits: getLastEdits(v.recentEdits, editCount)}
}

// encodeSnapshot returns the update from any earlier version. Its cost grows with the inventory.
func (v *certifiedVersion) encodeSnapshot() []byte {
	return wire.EncodeConfigMessage(v.newSnapshotUpdate())
}

func (v *certifiedVersion) newSnapshotUpdate() *wire.Update {
	return &wire.Update{Certificate: v.certificate, KeyChanges: v.keyChanges, Snapshot: v.config.EncodeSnapshot()}
}
