package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/wire"
)

// The encoding of a grant has the notation of a snapshot. The expiry is in seconds since 1970.
//
//	operator's signature (64), mesh ID (32), version, operator, site, key state (16), expiry, token key (32)
const (
	grantSignaturePrefix = "pathmesh enrollment grant v1\n"
	maxGrantSize         = 512

	// levelEnrollment adds enrollments and KindTokens.
	levelEnrollment FeatureLevel = 5
)

// KindTokens stands for the unused enrollment tokens of the site that it names. ActionCancel is its only action.
const (
	KindTokens   Kind   = "tokens"
	ActionCancel Action = "cancel"
)

// keyState identifies a site, its key and its token generation.
type keyState [16]byte

func (s *Site) getKeyState() keyState {
	digest := sha256.Sum256(binary.AppendUvarint(appendSiteID(s.PublicKey.appendBytes(nil), s.ID), s.tokenGeneration))
	return keyState(digest[:])
}

// Grant is an operator's permission to set the key of one site once. It holds no secret, and is immutable.
type Grant struct {
	MeshID   Digest
	Version  uint64 // from which it was issued
	Operator string
	Site     string
	Expiry   time.Time

	keyState keyState
	tokenKey ed25519.PublicKey
	encoded  []byte
}

// SignGrant permits the holder of tokenKey to enroll the site with name until expiry.
func (c *Config) SignGrant(operatorKey PrivateKey, name string, expiry time.Time, tokenKey PublicKey) (*Grant, error) {
	operator, err := c.FindOperatorName(operatorKey.Public())
	if err != nil {
		return nil, err
	}
	site, err := c.findEnrollableSite(name)
	if err != nil {
		return nil, err
	}
	state := site.getKeyState()
	payload := appendString(appendString(binary.AppendUvarint(bytes.Clone(c.MeshID[:]), c.Version), operator), site.Name)
	payload = append(appendTime(append(payload, state[:]...), expiry), tokenKey.Signing[:]...)
	grant, err := DecodeGrant(prependSignature(operatorKey, grantSignaturePrefix, payload))
	if err != nil {
		return nil, err
	}
	return grant, c.verifyOperator(operator, grantSignaturePrefix, grant.encoded)
}

func (c *Config) checkEnrollmentLevel() error {
	if c.FeatureLevel < levelEnrollment {
		return fmt.Errorf("enrollment %w", c.newLevelError(levelEnrollment))
	}
	return nil
}

func (c *Config) findEnrollableSite(name string) (*Site, error) {
	if err := c.checkEnrollmentLevel(); err != nil {
		return nil, err
	}
	switch site := c.SiteByName(name); {
	case site == nil:
		return nil, fmt.Errorf("site %.128q does not exist in version %d", name, c.Version)
	case c.IsReplica(site.ID):
		return nil, fmt.Errorf("site %q is a replica, whose key signs versions, so no token can set it; use 'pathmesh replica replace'", site.Name)
	default:
		return site, nil
	}
}

// DecodeGrant decodes the result of Encode, and retains it. It does not verify the signature.
func DecodeGrant(encoded []byte) (*Grant, error) {
	d := snapshotDecoder{Reader: wire.NewReader(encoded)}
	grant := &Grant{encoded: encoded}
	d.ReadBytes(ed25519.SignatureSize)
	copy(grant.MeshID[:], d.ReadBytes(len(grant.MeshID)))
	grant.Version, grant.Operator, grant.Site = d.ReadUvarint(), d.readString(), d.readString()
	copy(grant.keyState[:], d.ReadBytes(len(grant.keyState)))
	grant.Expiry, grant.tokenKey = d.readTime(), d.ReadBytes(keySize)
	if d.recordError(nil); d.err != nil || d.Len() > 0 || len(encoded) > maxGrantSize {
		return nil, fmt.Errorf("invalid enrollment grant of %d bytes", len(encoded))
	}
	return grant, nil
}

// Encode returns the encoding of g. The caller must not modify it.
func (g *Grant) Encode() []byte { return g.encoded }

// CheckExpiry returns an error if g has expired at now, the time at the gateway gatewayName. The hub
// and the leader call it before an enrollment is proposed. Apply does not, because the replicas' clocks differ.
func (g *Grant) CheckExpiry(now time.Time, gatewayName string) error {
	if now.Before(g.Expiry) {
		return nil
	}
	return fmt.Errorf("the token expired at %s, and the clock of %s reads %s; 'pathmesh site token' issues a new one",
		g.Expiry.Format(time.RFC3339), gatewayName, now.UTC().Format(time.RFC3339))
}

func (t *transaction) applyTokenOperation(operation Operation) error {
	if operation.Action != ActionCancel {
		return fmt.Errorf("unsupported action %.16q, expected cancel", operation.Action)
	}
	if _, err := t.base.findEnrollableSite(operation.Name); err != nil {
		return err
	}
	if site := t.getInventory().resolveSite(operation.Name); site != nil {
		t.cancelTokens(site)
	}
	return nil
}

func (t *transaction) cancelTokens(site *Site) {
	next := *site
	next.tokenGeneration++
	t.getInventory().sites[site.ID-1] = &next
}

func (v *inventory) appendTokenGenerations(data []byte) []byte {
	var sites []*Site
	for site := range v.Sites() {
		if site.tokenGeneration > 0 {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return data
	}
	return appendList(append(data, extensionTokenGenerations), sites, func(data []byte, site *Site) []byte {
		return binary.AppendUvarint(appendSiteID(data, site.ID), site.tokenGeneration)
	})
}

func (d *snapshotDecoder) readTokenGeneration(int) struct{} {
	id, generation := d.readSiteID(0), d.ReadUvarint()
	if site := d.builder.Site(id); site != nil {
		site.tokenGeneration = generation
	} else {
		d.recordError(fmt.Errorf("token generation of unknown site ID %d", id))
	}
	return struct{}{}
}

func appendTime(data []byte, value time.Time) []byte {
	return binary.AppendUvarint(data, uint64(max(value.Unix(), 0)))
}

// readTime clamps the time to one that has a text form.
func (d *snapshotDecoder) readTime() time.Time {
	return time.Unix(int64(min(d.ReadUvarint(), 32*math.MaxUint32)), 0).UTC()
}
