package wire

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestReceivedMessageHasLimitedItemCount(t *testing.T) {
	nested := EncodeConfigMessage(&Update{FormerEndpoints: slices.Repeat([]FormerEndpoints{{Endpoints: make([]netip.AddrPort, 300)}}, 300)})
	if _, err := ParseConfigMessage(nested); !errors.Is(err, ErrMalformed) {
		t.Errorf("90,000 endpoints in nested arrays gave the error %v, expected %v", err, ErrMalformed)
	}
	if _, err := ParseStoredConfigMessage(nested); err != nil {
		t.Errorf("the same message from the local log gave the error %v", err)
	}
	keyChange := Certificate{Version: 1, FeatureLevel: 4}
	for _, message := range []ConfigMessage{
		&Update{KeyChanges: slices.Repeat([]Certificate{keyChange}, 3000), Snapshot: make([]byte, 1<<20)},
		&ReplicaReply{History: make([]HistoryEntry, 4096)},
	} {
		if _, err := ParseConfigMessage(EncodeConfigMessage(message)); err != nil {
			t.Errorf("%T: %v", message, err)
		}
	}
}

func FuzzCheckItemCount(f *testing.F) {
	f.Add(EncodeConfigMessage(&ReplicaReply{RequestID: 1 << 40, Reason: "text", History: []HistoryEntry{{Edit: make([]byte, 300)}}})[1:])
	f.Add([]byte{0x5b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	mode, err := cbor.DecOptions{IndefLength: cbor.IndefLengthForbidden}.DecMode()
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := checkItemCount(data); err != nil && len(data) <= maxItemCount && mode.Wellformed(data) == nil {
			t.Errorf("the well-formed input %x gave the error %v", data, err)
		}
	})
}
