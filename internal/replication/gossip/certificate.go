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

// verifyUpdate follows the key changes of update from the keys in current to its certificate.
func verifyUpdate(current *config.Config, update *wire.Update) error {
	trustedKeys := GetReplicaKeys(current)
	for _, certificate := range listNewCertificates(current.Version, update) {
		if err := verifyCertificate(current.MeshID, certificate, &trustedKeys); err != nil {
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
