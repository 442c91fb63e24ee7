package config

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

// The leader of the replicas writes two kinds of log entries that no operator signs as such.
//
//	refusal: refusalFormat (1), reason (varint length, bytes), an encoded signed edit
//	expiry:  expiryFormat (1), the version of an unconfirmed edit (8)
const (
	refusalFormat = 2
	expiryFormat  = 3

	maxRefusalLength = 4096
)

// WithRefusal returns the signed edit e in a form that fails with reason wherever it is applied.
// Committing it makes a refusal final, although another copy of e may still be proposed.
func (e *Edit) WithRefusal(reason error) *Edit {
	text := reason.Error()
	text = text[:min(len(text), maxRefusalLength)]
	refused := *e
	refused.refusal, refused.encoded = errors.New(text), append(appendString([]byte{refusalFormat}, text), e.signed...)
	return &refused
}

// NewExpiry returns the edit by which the replicas revert the unconfirmed edit that created version.
// The version determines all of its contents, so a gateway that passes it on can forge nothing.
func NewExpiry(version uint64) *Edit {
	return &Edit{
		ID:             EditID(fmt.Sprintf("expiry=%d", version)), // no operator can take an ID with an equals sign
		Source:         fmt.Sprintf("automatic revert of version %d, which was not confirmed in time", version),
		expiredVersion: version, encoded: binary.BigEndian.AppendUint64([]byte{expiryFormat}, version),
	}
}

// IsExpiry reports whether NewExpiry returned e.
func (e *Edit) IsExpiry() bool { return e.expiredVersion != 0 }

// GetExpiredVersion returns the argument of NewExpiry, or 0 if e is no expiry.
func (e *Edit) GetExpiredVersion() uint64 { return e.expiredVersion }

// DecodeLoggedEdit is DecodeEdit for an edit from the replicas' log or from a certified version, which may be a refusal or an expiry.
func DecodeLoggedEdit(encoded []byte) (*Edit, error) {
	reader := wire.NewReader(encoded)
	switch reader.ReadUint8() {
	case refusalFormat:
		reason := reader.ReadBytes(int(min(reader.ReadUvarint(), maxRefusalLength)))
		edit, err := DecodeEdit(reader.ReadBytes(reader.Len()))
		if err != nil {
			return nil, err
		}
		return edit.WithRefusal(errors.New(string(reason))), nil
	case expiryFormat:
		expiry := NewExpiry(reader.ReadUint64())
		if !expiry.IsExpiry() || !slices.Equal(expiry.encoded, encoded) {
			return nil, fmt.Errorf("invalid expiry of %d bytes", len(encoded))
		}
		return expiry, nil
	}
	return DecodeEdit(encoded)
}
