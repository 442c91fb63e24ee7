// Package preview defines the request with which a dry run asks every site what an edit would do to its flows.
//
// An operator must sign it, because the counts for a chosen denial reveal the addresses of a site's flows.
package preview

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"fmt"
	"io"

	"pathmesh.example/pathmesh/internal/config"
)

const (
	// MaxPayloadSize limits Request.Payload, which a hub sends to hundreds of sites within half a second.
	MaxPayloadSize = 8 << 10
	// signaturePrefix keeps a signed dry run from being submitted as an edit.
	signaturePrefix = "pathmesh preview v1\n"
)

// Request is the signed operations of an edit.
type Request struct {
	Payload   []byte           `cbor:"1,keyasint"`
	Operator  config.PublicKey `cbor:"2,keyasint"`
	Signature []byte           `cbor:"3,keyasint"`
}

// Counts is the effect of an edit on the flows that one site owns. No flow is counted twice.
type Counts struct {
	Moved  uint32 `cbor:"1,keyasint,omitempty"`
	Cut    uint32 `cbor:"2,keyasint,omitempty"` // would lose every path, or an address
	Denied uint32 `cbor:"3,keyasint,omitempty"`
}

// EncodePayload returns the payload of an edit with operations but without their preconditions, compressed with DEFLATE.
func EncodePayload(current *config.Config, operations []config.Operation) ([]byte, error) {
	text, err := current.EncodePayload(config.Edit{ID: "preview", Operations: config.OmitPreconditions(operations)})
	if err != nil {
		return nil, err
	}
	var payload bytes.Buffer
	compressor, _ := flate.NewWriter(&payload, flate.BestCompression) // the level is valid, and the buffer never fails
	_, _ = compressor.Write(text)
	_ = compressor.Close()
	if payload.Len() > MaxPayloadSize {
		return nil, fmt.Errorf("compressed edit size %d exceeds the maximum of %d bytes", payload.Len(), MaxPayloadSize)
	}
	return payload.Bytes(), nil
}

// SignPayload returns the value of Request.Signature.
func SignPayload(key config.PrivateKey, payload []byte) []byte {
	return ed25519.Sign(key.SigningKey(), append([]byte(signaturePrefix), payload...))
}

// Verify returns an error that wraps config.ErrUnauthorized unless an operator of active, who may be read-only, has signed r.
func (r *Request) Verify(active *config.Config) error {
	operator, err := active.FindOperator(r.Operator)
	if err == nil && !r.Operator.Verify(append([]byte(signaturePrefix), r.Payload...), r.Signature) {
		err = fmt.Errorf("%w: operator %q has not signed this preview", config.ErrUnauthorized, operator.Name)
	}
	return err
}

// Apply returns the version that the operations of r would make of active.
func (r *Request) Apply(active *config.Config) (*config.Config, error) {
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(r.Payload)), config.MaxEditSize))
	if err != nil {
		return nil, fmt.Errorf("decompress the preview: %w", err)
	}
	edit, err := config.ParseEdit(text, make([]byte, ed25519.SignatureSize))
	if err != nil {
		return nil, err
	}
	if edit.MeshID != active.MeshID.String() {
		return nil, fmt.Errorf("%w: mesh_id is %.64q, expected %q", config.ErrUnauthorized, edit.MeshID, active.MeshID)
	}
	return active.ApplyUnverified(edit)
}
