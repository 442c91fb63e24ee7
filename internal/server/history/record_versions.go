package history

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// UnmarshalCBOR also accepts the three fields of release 0.2.
func (u *Usage) UnmarshalCBOR(data []byte) error {
	type fields Usage
	return cbor.Unmarshal(padArray(data, 4), (*fields)(u))
}

// UnmarshalCBOR also accepts the five fields of release 0.2.
func (r *FlowRecord) UnmarshalCBOR(data []byte) error {
	type fields FlowRecord
	return cbor.Unmarshal(padArray(data, 6), (*fields)(r))
}

// padArray appends nulls, which decode to zero values, to a CBOR array that is shorter than length. length must be below 24.
func padArray(data []byte, length byte) []byte {
	const arrayHeader, null = 0x80, 0xf6
	if len(data) == 0 || data[0] < arrayHeader || data[0] >= arrayHeader+length {
		return data
	}
	return slices.Concat([]byte{arrayHeader + length}, data[1:], bytes.Repeat([]byte{null}, int(arrayHeader+length-data[0])))
}
