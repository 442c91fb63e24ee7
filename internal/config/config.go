// Package config holds the versioned configuration of a mesh, which is its
// policies and its inventory, and the signed edits that lead from one version to the next.
package config

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// Config is one version of the configuration. It is immutable and safe for concurrent use,
// as is everything that its methods return. Consecutive versions share their unchanged parts.
type Config struct {
	Version      uint64
	FeatureLevel FeatureLevel
	// MeshID is a hash of version 1. Signatures cover it, so that they are valid in one mesh only.
	MeshID   Digest
	Policies *policy.Set
	*inventory

	lastPolicyID policy.ID
	unconfirmed  []*UnconfirmedEdit
	digest       Digest
}

// Digest is a SHA-256 hash. Its text form is hexadecimal.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Digest returns a hash over the whole content of c, including its version.
func (c *Config) Digest() Digest { return c.digest }

// updateDigest combines the digests of the parts, so a policy edit does not hash the inventory again.
func (c *Config) updateDigest() {
	policyDigest := c.Policies.Digest()
	c.digest = sha256.Sum256(c.appendUnconfirmed(slices.Concat(c.appendHeader(nil), policyDigest[:], c.inventoryDigest[:])))
}

func (c *Config) appendHeader(data []byte) []byte {
	data = append(append(data, snapshotMagic...), byte(c.FeatureLevel))
	data = binary.BigEndian.AppendUint64(data, c.Version)
	return binary.BigEndian.AppendUint32(append(data, c.MeshID[:]...), uint32(c.lastPolicyID))
}

// SharesInventory reports whether c derives from other, or other from c, by edits of policies alone.
func (c *Config) SharesInventory(other *Config) bool { return c.inventory == other.inventory }
