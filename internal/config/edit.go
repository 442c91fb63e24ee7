package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/jsonscan"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// MaxEditSize is the maximum size of an encoded edit in bytes.
	MaxEditSize = 1 << 20
	// MaxEditIDLength is the maximum length of an EditID in bytes.
	MaxEditIDLength  = 64
	maxMessageLength = 1024
	// maxOperationCount is the maximum number of operations of an edit.
	maxOperationCount = 2*policy.MaxPolicyCount + 1
	// maxListElementCount applies to all lists of an edit together. The shortest field takes 5 bytes with its comma.
	maxListElementCount = MaxEditSize / 5

	// An encoded edit is editFormat (1 byte), the signature, then the JSON payload.
	editFormat     = 1
	editHeaderSize = 1 + ed25519.SignatureSize
	// signaturePrefix precedes the payload in the signed message, which separates edits from other uses of a key.
	signaturePrefix = "pathmesh edit v1\n"
)

// ErrUnauthorized is wrapped by the error for an edit that no current operator of this mesh signed.
var ErrUnauthorized = errors.New("edit is not authorized")

// ErrEditTooLarge is wrapped by the error for an edit with too many bytes or operations.
var ErrEditTooLarge = errors.New("the change is too large")

// EditID identifies an edit, so that it can be looked up and retried.
type EditID string

// NewEditID returns a random ID with 80 bits of entropy.
func NewEditID() EditID { return EditID(strings.ToLower(rand.Text()[:16])) }

// Validate checks the length and the characters of id.
func (id EditID) Validate() error {
	if len(id) > MaxEditIDLength || policy.ValidateName(string(id)) != nil {
		return fmt.Errorf("invalid edit ID %.80q, expected 1 to %d bytes of printable text without commas or equals signs", id, MaxEditIDLength)
	}
	return nil
}

// Edit is a signed list of operations that apply atomically. The exported fields are its JSON
// payload. An Edit that SignEdit, ParseEdit or DecodeEdit returned must not be modified.
type Edit struct {
	ID         EditID      `json:"id"`
	MeshID     string      `json:"mesh_id"`
	Operator   string      `json:"operator"`
	Time       time.Time   `json:"time"`                 // by the operator's clock; informational
	Message    string      `json:"message,omitempty"`    // the operator's reason, for the history
	Source     string      `json:"source,omitempty"`     // the file or the rollback from which the operations were derived
	IfVersion  uint64      `json:"if_version,omitempty"` // if not 0, the only version to which the edit applies
	Operations []Operation `json:"operations"`
	// Allow lists the hazards that the operator accepts.
	Allow []Hazard `json:"allow,omitempty"`
	// ConfirmWithin, if not 0, is the time after its commit at which the replicas revert the edit unless it was confirmed.
	ConfirmWithin units.Duration `json:"confirm_within,omitempty"`
	// Successor is required if the edit revokes or replaces the key that signs it.
	Successor *PossessionProof `json:"successor,omitempty"`

	signed         []byte // the format, the signature and the payload; nil for an expiry or an enrollment
	encoded        []byte // equal to signed, except for a refusal, an expiry or an enrollment
	refusal        error
	expiredVersion uint64
	enrollments    []*Enrollment
}

// FindOperator returns the operator with key, or an error that wraps ErrUnauthorized.
func (c *Config) FindOperator(key PublicKey) (OperatorSpec, error) {
	for _, operator := range c.operators {
		if operator.PublicKey == key {
			return operator, nil
		}
	}
	return OperatorSpec{}, fmt.Errorf("%w: no operator in version %d has the public key %v", ErrUnauthorized, c.Version, key)
}

// FindOperatorName returns the name of the result of FindOperator.
func (c *Config) FindOperatorName(key PublicKey) (string, error) {
	operator, err := c.FindOperator(key)
	return operator.Name, err
}

// SignEdit completes draft with the mesh ID and the name of the operator that has key, and signs it.
func (c *Config) SignEdit(key PrivateKey, draft Edit) (_ *Edit, err error) {
	if draft.Operator, err = c.FindOperatorName(key.Public()); err != nil {
		return nil, err
	}
	payload, err := c.EncodePayload(draft)
	if err != nil {
		return nil, err
	}
	return SignPayload(key, payload)
}

// EncodePayload completes draft with the mesh ID, checks it against the limits of an edit, and returns its JSON payload.
func (c *Config) EncodePayload(draft Edit) ([]byte, error) {
	draft.MeshID, draft.Time = c.MeshID.String(), draft.Time.UTC()
	payload, err := json.Marshal(draft)
	if err != nil {
		return nil, fmt.Errorf("encode edit: %w", err)
	}
	_, err = ParseEdit(payload, make([]byte, ed25519.SignatureSize))
	return payload, err
}

// SignPayload returns the edit with payload, signed with key.
func SignPayload(key PrivateKey, payload []byte) (*Edit, error) {
	return ParseEdit(payload, ed25519.Sign(key.SigningKey(), append([]byte(signaturePrefix), payload...)))
}

// VerifyEdit returns an error that wraps ErrUnauthorized unless an operator of c who may edit signed edit, or its grants, for this mesh.
func (c *Config) VerifyEdit(edit *Edit) error {
	switch {
	case edit.IsEnrollment():
		for _, enrollment := range edit.enrollments {
			if err := c.VerifyEnrollment(enrollment); err != nil {
				return err
			}
		}
		return nil
	case edit.signed == nil:
		return fmt.Errorf("%w: it has no signature", ErrUnauthorized)
	case edit.MeshID != c.MeshID.String():
		return fmt.Errorf("%w: mesh_id is %.64q, expected %q", ErrUnauthorized, edit.MeshID, c.MeshID)
	}
	return c.verifyOperator(edit.Operator, signaturePrefix, edit.signed[1:])
}

func (c *Config) verifyOperator(name, prefix string, signed []byte) error {
	switch index := c.findOperator(name); {
	case index < 0:
		return fmt.Errorf("%w: %.128q is not an operator in version %d", ErrUnauthorized, name, c.Version)
	case !hasSignature(c.operators[index].PublicKey.Signing[:], prefix, signed):
		return fmt.Errorf("%w: the signature does not match the key of operator %q", ErrUnauthorized, name)
	case c.operators[index].ReadOnly:
		return fmt.Errorf("%w: operator %q is read-only in version %d", ErrUnauthorized, name, c.Version)
	}
	return nil
}

// prependSignature returns the signature of prefix and payload, followed by payload.
func prependSignature(key PrivateKey, prefix string, payload []byte) []byte {
	return append(ed25519.Sign(key.SigningKey(), append([]byte(prefix), payload...)), payload...)
}

// hasSignature reports whether signed is a result of prependSignature. It must hold at least a signature.
func hasSignature(key ed25519.PublicKey, prefix string, signed []byte) bool {
	return ed25519.Verify(key, append([]byte(prefix), signed[ed25519.SignatureSize:]...), signed[:ed25519.SignatureSize])
}

// Encode returns the encoding of e, or nil if e is a draft. The caller must not modify it.
func (e *Edit) Encode() []byte { return e.encoded }

// Payload returns the JSON text that the signature covers. e must be signed.
func (e *Edit) Payload() []byte { return e.signed[editHeaderSize:] }

// Signature returns the operator's Ed25519 signature. e must be signed.
func (e *Edit) Signature() []byte { return e.signed[1:editHeaderSize:editHeaderSize] }

// ContentDigest returns a hash of IfVersion, Operations and ConfirmWithin. It distinguishes a
// retry, which may be signed again at another time, from the reuse of an ID for another change.
func (e *Edit) ContentDigest() Digest {
	content := fmt.Appendf(nil, "%d %+q", e.IfVersion, e.Operations)
	if e.ConfirmWithin != 0 {
		content = fmt.Appendf(content, " %d", e.ConfirmWithin)
	}
	return sha256.Sum256(content)
}

// ParseEdit returns the edit with a JSON payload and its signature. It does not verify the signature.
func ParseEdit(payload, signature []byte) (*Edit, error) {
	if len(signature) != ed25519.SignatureSize {
		return nil, fmt.Errorf("%w: signature length is %d, expected %d bytes", ErrUnauthorized, len(signature), ed25519.SignatureSize)
	}
	return DecodeEdit(slices.Concat([]byte{editFormat}, signature, payload))
}

// DecodeEdit decodes the result of Encode, and does not retain encoded. It does not verify the signature.
func DecodeEdit(encoded []byte) (*Edit, error) {
	if len(encoded) > MaxEditSize {
		return nil, fmt.Errorf("%w: edit size %d exceeds the maximum of %d bytes", ErrEditTooLarge, len(encoded), MaxEditSize)
	}
	if len(encoded) > 0 && encoded[0] == enrollmentFormat {
		return decodeEnrollmentEdit(encoded)
	}
	if len(encoded) < editHeaderSize || encoded[0] != editFormat {
		return nil, fmt.Errorf("edit of %d bytes is truncated or not in format %d", len(encoded), editFormat)
	}
	if err := checkListLengths(encoded[editHeaderSize:]); err != nil {
		return nil, err
	}
	encoded = slices.Clip(bytes.Clone(encoded))
	edit := &Edit{signed: encoded, encoded: encoded}
	decoder := json.NewDecoder(bytes.NewReader(edit.Payload()))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(edit); {
	case err != nil:
		return nil, fmt.Errorf("invalid edit payload: %w", err)
	case len(bytes.TrimSpace(edit.Payload()[decoder.InputOffset():])) > 0:
		return nil, fmt.Errorf("invalid edit payload: unexpected data after offset %d", decoder.InputOffset())
	case len(edit.Message) > maxMessageLength:
		return nil, fmt.Errorf("message length %d exceeds the maximum of %d bytes", len(edit.Message), maxMessageLength)
	case len(edit.Operations) == 0:
		return nil, newOperationCountError(0)
	}
	if err := edit.ID.Validate(); err != nil {
		return nil, err
	}
	return edit, nil
}

// checkListLengths bounds the memory that decoding payload takes.
func checkListLengths(payload []byte) error {
	const operationDepth = 2
	if err := CheckOperationLimit(jsonscan.CountElements(payload, operationDepth)); err != nil {
		return fmt.Errorf("%w; each allowed hazard counts as an operation", err)
	}
	if count := jsonscan.CountElements(payload, math.MaxInt); count > maxListElementCount {
		return fmt.Errorf("list element count %d exceeds the maximum of %d", count, maxListElementCount)
	}
	return nil
}

// CheckOperationLimit returns an error if an edit cannot hold count operations.
func CheckOperationLimit(count int) error {
	if count > maxOperationCount {
		return fmt.Errorf("%w: %w", ErrEditTooLarge, newOperationCountError(count))
	}
	return nil
}

func newOperationCountError(count int) error {
	return fmt.Errorf("operation count is %d, expected 1 to %d", count, maxOperationCount)
}

// CheckUplinkNameCount refuses an operation that names more uplinks than it can remove and add, because the time to apply
// it is quadratic in their count. It is no rule of Apply: a committed edit may have added and removed any number.
func (e *Edit) CheckUplinkNameCount() error {
	const maxNameCount = 2 * mesh.MaxUplinks
	for _, operation := range e.Operations {
		names := map[string]bool{}
		for _, change := range operation.Changes {
			field, subpath, _ := strings.Cut(change.Path, ".")
			if name, _, _ := strings.Cut(subpath, "."); subpath != "" && strings.EqualFold(field+".", uplinkPathPrefix) {
				names[policy.FoldName(name)] = true
			}
		}
		if len(names) > maxNameCount {
			return &OperationError{operation, fmt.Errorf("the changes name %d uplinks, and a site has at most %d", len(names), mesh.MaxUplinks)}
		}
	}
	return nil
}
