package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/wire"
)

// An enrollment sets one site's key. An operator signs a grant, which names a token key, and the token key signs the site's
// new key. A hub combines the enrollments of one operator's grants into an edit, whose encoding has no room for any other change.
// The notation is that of a snapshot. Nobody signs the time, which is informational.
//
//	enrollment: token key's signature (64), the site's public key (64), grant
//	edit:       enrollmentFormat (1), time, list of enrollments as strings
const (
	enrollmentFormat          = 4
	enrollmentSignaturePrefix = "pathmesh enrollment v1\n"

	// MaxEnrollmentsPerEdit keeps the signatures of one edit to a few milliseconds at each gateway.
	MaxEnrollmentsPerEdit = 64
)

// ErrTokenUsed is the error for an enrollment whose site is no longer as its grant states.
var ErrTokenUsed = errors.New("the token was used or cancelled, or the site has had another key since; 'pathmesh site token' issues a new one")

// Enrollment is a machine's request to become the site of Grant. It is immutable.
type Enrollment struct {
	Grant   *Grant
	SiteKey PublicKey
	encoded []byte
}

// SignEnrollment returns the enrollment that gives siteKey to the site of g.
func (g *Grant) SignEnrollment(tokenKey PrivateKey, siteKey PublicKey) *Enrollment {
	payload := append(siteKey.appendBytes(nil), g.encoded...)
	return &Enrollment{Grant: g, SiteKey: siteKey, encoded: prependSignature(tokenKey, enrollmentSignaturePrefix, payload)}
}

// Encode returns the encoding of e. The caller must not modify it.
func (e *Enrollment) Encode() []byte { return e.encoded }

// DecodeEnrollment decodes the result of Encode, and retains it. It verifies no signature.
func DecodeEnrollment(encoded []byte) (*Enrollment, error) {
	d := snapshotDecoder{Reader: wire.NewReader(encoded)}
	d.ReadBytes(ed25519.SignatureSize)
	siteKey := d.readPublicKey()
	if d.recordError(nil); d.err != nil {
		return nil, fmt.Errorf("invalid enrollment of %d bytes", len(encoded))
	}
	grant, err := DecodeGrant(d.ReadBytes(d.Len()))
	if err != nil {
		return nil, err
	}
	return &Enrollment{Grant: grant, SiteKey: siteKey, encoded: encoded}, nil
}

// NewEnrollmentEdit returns the edit that applies all of enrollments, or none. Their grants must be of one operator and one mesh.
func NewEnrollmentEdit(enrollments []*Enrollment, editTime time.Time) (*Edit, error) {
	return decodeEnrollmentEdit(appendList(appendTime([]byte{enrollmentFormat}, editTime), enrollments, func(data []byte, e *Enrollment) []byte {
		return appendString(data, string(e.encoded))
	}))
}

func decodeEnrollmentEdit(encoded []byte) (*Edit, error) {
	d := snapshotDecoder{Reader: wire.NewReader(encoded[1:])}
	digest := sha256.Sum256(encoded)
	edit := &Edit{ID: EditID(fmt.Sprintf("enroll-%x", digest[:10])), Time: d.readTime(), Source: "enrollment token"}
	elements := readList(&d, MaxEnrollmentsPerEdit, func(int) string { return d.readString() })
	if d.recordError(nil); d.err != nil || d.Len() > 0 || len(elements) == 0 {
		return nil, fmt.Errorf("invalid edit of %d bytes, expected 1 to %d enrollments", len(encoded), MaxEnrollmentsPerEdit)
	}
	for _, element := range elements {
		enrollment, err := DecodeEnrollment([]byte(element))
		if err != nil {
			return nil, err
		}
		grant := enrollment.Grant
		if edit.IsEnrollment() && (grant.Operator != edit.Operator || grant.MeshID.String() != edit.MeshID) {
			return nil, errors.New("the enrollments of one edit must be of one operator and one mesh")
		}
		edit.MeshID, edit.Operator, edit.enrollments = grant.MeshID.String(), grant.Operator, append(edit.enrollments, enrollment)
		edit.Operations = append(edit.Operations, Operation{
			Action: ActionUpdate, Kind: KindSite, Name: grant.Site, Changes: []fields.Field{{Path: publicKeyPath, Value: enrollment.SiteKey.String()}},
		})
	}
	edit.encoded = slices.Clip(bytes.Clone(encoded))
	return edit, nil
}

// IsEnrollment reports whether e consists of enrollments. It then has neither a payload nor a signature of its own.
func (e *Edit) IsEnrollment() bool { return len(e.enrollments) > 0 }

// ListEnrollments returns the enrollments of e. The caller must not modify the result.
func (e *Edit) ListEnrollments() []*Enrollment { return e.enrollments }

// VerifyEnrollment returns an error that wraps ErrUnauthorized unless
// the token's key signed e, and an operator of c who may edit signed its grant for this mesh.
func (c *Config) VerifyEnrollment(e *Enrollment) error {
	switch {
	case e.Grant.MeshID != c.MeshID:
		return fmt.Errorf("%w: the token is for mesh %.16s, expected %.16s", ErrUnauthorized, e.Grant.MeshID, c.MeshID)
	case !hasSignature(e.Grant.tokenKey, enrollmentSignaturePrefix, e.encoded):
		return fmt.Errorf("%w: the signature does not match the key of the token", ErrUnauthorized)
	}
	return c.verifyOperator(e.Grant.Operator, grantSignaturePrefix, e.Grant.encoded)
}

// HasEnrolled reports whether the site of e has its key in c, and its token is spent.
func (c *Config) HasEnrolled(e *Enrollment) bool {
	site := c.SiteByName(e.Grant.Site)
	return site.IsInstalled() && site.PublicKey == e.SiteKey && site.getKeyState() != e.Grant.keyState
}

// CheckEnrollment returns why e cannot apply to c, apart from its signatures and its expiry. It does not walk the sites.
func (c *Config) CheckEnrollment(e *Enrollment) error {
	site, err := c.findEnrollableSite(e.Grant.Site)
	if err != nil {
		return err
	}
	switch holder := c.SiteByExchangeKey(e.SiteKey.Exchange); {
	case site.getKeyState() != e.Grant.keyState:
		return ErrTokenUsed
	case holder != nil && holder.ID != site.ID:
		return fmt.Errorf("the machine's key is that of site %q; delete its key file, as after cloning a disk", holder.Name)
	case slices.ContainsFunc(c.revokedKeys, func(key PublicKey) bool { return key.Exchange == e.SiteKey.Exchange }):
		return errors.New("the machine's key was revoked; delete its key file")
	case slices.ContainsFunc(c.operators, func(operator OperatorSpec) bool { return operator.PublicKey.Signing == e.SiteKey.Signing }):
		return errors.New("the machine's key is that of an operator") // revoking the site would revoke it
	}
	return validateIdentity(site.Name, e.SiteKey)
}

// spendTokens precedes the operations of edit.
func (t *transaction) spendTokens(edit *Edit) error {
	for _, enrollment := range edit.enrollments {
		if err := t.base.CheckEnrollment(enrollment); err != nil {
			return err
		}
		t.cancelTokens(t.base.SiteByName(enrollment.Grant.Site))
	}
	return nil
}
