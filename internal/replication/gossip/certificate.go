package gossip

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

// signatureContext separates version signatures from every other use of a site's signing key.
const signatureContext = "pathmesh version certificate 1\x00"

// NewCertificate returns the certificate of version, without signatures.
func NewCertificate(version *config.Config) wire.Certificate {
	certificate := wire.Certificate{Version: version.Version, Digest: version.Digest(), Keys: GetReplicaKeys(version)}
	if version.FeatureLevel > 1 {
		certificate.FeatureLevel = uint8(version.FeatureLevel)
	}
	return certificate
}

// GetReplicaKeys returns the replicas' signing keys as of version.
func GetReplicaKeys(version *config.Config) wire.ReplicaKeys {
	var keys wire.ReplicaKeys
	for index, site := range version.Replicas() {
		keys[index] = version.Site(site).PublicKey.Signing
	}
	return keys
}

// SignVersion returns a replica's share of the certificate of version, which must be committed.
func SignVersion(key ed25519.PrivateKey, version *config.Config) []byte {
	certificate := NewCertificate(version)
	return ed25519.Sign(key, encodeStatement(version.MeshID, &certificate))
}

func hasSignatures(certificate *wire.Certificate) bool {
	return slices.ContainsFunc(certificate.Signatures[:], func(signature []byte) bool { return len(signature) > 0 })
}

func encodeStatement(meshID config.Digest, certificate *wire.Certificate) []byte {
	statement := append([]byte(signatureContext), meshID[:]...)
	statement = binary.BigEndian.AppendUint64(statement, certificate.Version)
	statement = append(statement, certificate.Digest[:]...)
	for _, key := range certificate.Keys {
		statement = append(statement, key[:]...)
	}
	if certificate.FeatureLevel != 0 {
		statement = append(statement, certificate.FeatureLevel)
	}
	return statement
}

// verifyCertificate checks that a quorum of trustedKeys signed certificate.
func verifyCertificate(meshID config.Digest, certificate *wire.Certificate, trustedKeys *wire.ReplicaKeys) error {
	statement := encodeStatement(meshID, certificate)
	validCount := 0
	for index, signature := range certificate.Signatures {
		if len(signature) > 0 && ed25519.Verify(trustedKeys[index][:], statement, signature) {
			validCount++
		}
		if validCount == wire.ReplicaQuorum {
			return nil
		}
	}
	return fmt.Errorf("version %d has %d valid replica signatures, expected %d", certificate.Version, validCount, wire.ReplicaQuorum)
}

// TrustAnchor is the part of a version that suffices to verify the later ones.
type TrustAnchor struct {
	MeshID  config.Digest
	Version uint64
	Keys    wire.ReplicaKeys
}

// VerifySnapshot returns the certified version in a message that Gossip.GetSnapshotEncoder encoded.
func (a TrustAnchor) VerifySnapshot(data []byte) (*config.Config, error) {
	message, err := wire.ParseConfigMessage(data)
	if err != nil {
		return nil, err
	}
	update, ok := message.(*wire.Update)
	if !ok || len(update.Snapshot) == 0 {
		return nil, fmt.Errorf("message type %T, expected an update with a snapshot", message)
	}
	if err := a.verifyCertificates(update); err != nil {
		return nil, err
	}
	base := certifiedVersion{config: config.NewEmpty()}
	base.config.MeshID, base.config.Version = a.MeshID, a.Version-1
	next, err := base.applyUpdate(update)
	if err != nil {
		return nil, err
	}
	return next.config, nil
}

func verifyUpdate(current *config.Config, update *wire.Update) error {
	return TrustAnchor{current.MeshID, current.Version, GetReplicaKeys(current)}.verifyCertificates(update)
}

// verifyCertificates follows the key changes of update from the keys of a to its certificate.
func (a TrustAnchor) verifyCertificates(update *wire.Update) error {
	trustedKeys := a.Keys
	for _, certificate := range listNewCertificates(a.Version, update) {
		if err := verifyCertificate(a.MeshID, certificate, &trustedKeys); err != nil {
			return err
		}
		trustedKeys = certificate.Keys
	}
	return nil
}

// listNewCertificates returns the certificates of update that lead, in ascending order, from version to the update's own.
func listNewCertificates(version uint64, update *wire.Update) []*wire.Certificate {
	var certificates []*wire.Certificate
	for index := range update.KeyChanges {
		if change := &update.KeyChanges[index]; version < change.Version && change.Version < update.Certificate.Version {
			certificates, version = append(certificates, change), change.Version
		}
	}
	return append(certificates, &update.Certificate)
}
