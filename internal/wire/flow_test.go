package wire

import (
	"errors"
	"math"
	"net/netip"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"pathmesh.example/pathmesh/internal/mesh"
)

var testFlowHeader = FlowUpdate{AckUrgency: mesh.Urgent, BootNonce: 7, Sequence: 300, Floor: 298, Base: 1}

func newTestFlowRecords() []FlowRecord {
	decision := FlowDecision{Version: 9, Path: mesh.Path{Relay: 4, Local: 1, Remote: 2, RelayIn: 3}, Reason: mesh.ReasonDrain, SiteEpoch: 3}
	decision.HasSecond, decision.Second = true, mesh.SecondPath{Path: mesh.Path{Relay: 5, Local: 2, RelayOut: 1}, IsPaused: true}
	ipv4, ipv6 := netip.MustParseAddr("10.0.0.1").As16(), netip.MustParseAddr("fd00::1").As16()
	return []FlowRecord{
		{ID: 7<<32 + 5, Decision: decision, Policy: 2, Service: 1, Rate: 64000, Tuple: FlowTuple{ipv4, ipv4, 1, 2, 6}},
		{ID: 7<<32 + 3, Kind: FlowClose},
		{ID: 7<<32 + 4, Kind: FlowDeny},
		{ID: 7<<32 + 6, Decision: decision, Policy: 2, Service: 1, Rate: 64000},
		{ID: 2, Dwell: FlowDwell{RemainingTime: 301 * FlowDwellUnit, IsUnconfirmed: true}},
		{ID: 3, Kind: FlowRestore, Dwell: FlowDwell{HasOffer: true, Offer: FlowDecision{Version: 9, Path: mesh.Path{Relay: 300, Local: 1}}}},
		{ID: 1, Kind: FlowRestore, Decision: FlowDecision{Provisional: true}, Tuple: FlowTuple{ipv6, ipv4, 0, 0, 58}},
		{ID: 4, Kind: FlowRestore, Tuple: FlowTuple{ipv4, ipv4, 1, 2, 17}, TupleProof: 1<<63 + 1},
	}
}

func encodeFlowUpdate(header FlowUpdate, records ...FlowRecord) []byte {
	var writer FlowUpdateWriter
	writer.Reset(header)
	for _, record := range records {
		writer.AppendRecord(&record)
	}
	return writer.Bytes()
}

func checkFlowUpdateRoundTrip(t *testing.T, expectedHeader FlowUpdate, expectedRecords []FlowRecord) {
	t.Helper()
	header, records, err := ParseFlowUpdate(encodeFlowUpdate(expectedHeader, expectedRecords...), nil)
	if err != nil || header != expectedHeader || !slices.Equal(records, expectedRecords) {
		t.Fatalf("decoded %+v %+v (error %v), expected %+v %+v", header, records, err, expectedHeader, expectedRecords)
	}
}

func TestFlowUpdateRoundTrip(t *testing.T) {
	checkFlowUpdateRoundTrip(t, testFlowHeader, newTestFlowRecords())
}

func TestFlowRecordSize(t *testing.T) {
	largest := FlowRecord{
		Kind: FlowRestore, ID: 1 << 63, Policy: math.MaxUint32, Service: math.MaxUint32, Rate: math.MaxUint64,
		Dwell:    FlowDwell{RemainingTime: math.MaxUint16 * FlowDwellUnit},
		Decision: FlowDecision{Version: math.MaxUint64, SiteEpoch: 1, Path: mesh.Path{Relay: math.MaxUint32}}, Tuple: FlowTuple{Protocol: 6},
	}
	largest.Decision.HasSecond, largest.Decision.Second.Path = true, largest.Decision.Path
	largest.Dwell.HasOffer, largest.Dwell.Offer, largest.TupleProof = true, largest.Decision, 1
	if size := len(encodeFlowUpdate(testFlowHeader, largest)) - len(encodeFlowUpdate(testFlowHeader)); size > MaxFlowRecordSize {
		t.Errorf("the largest record takes %d bytes, expected at most %d", size, MaxFlowRecordSize)
	}
	records := newTestFlowRecords()
	if size := len(encodeFlowUpdate(testFlowHeader, records[:3]...)) - len(encodeFlowUpdate(testFlowHeader, records[:2]...)); size != 2 {
		t.Errorf("a record that differs from its predecessor only in ID takes %d bytes, expected 2", size)
	}
}

func TestParseFlowUpdateRejectsMalformedMessages(t *testing.T) {
	valid := encodeFlowUpdate(testFlowHeader, newTestFlowRecords()...)
	for name, message := range map[string][]byte{
		"truncated header":     valid[:5],
		"truncated record":     valid[:len(valid)-1],
		"floor above sequence": encodeFlowUpdate(FlowUpdate{Sequence: 1, Floor: 2}),
		"denial with a field":  append(encodeFlowUpdate(testFlowHeader), byte(FlowDeny)|flowHasRate, 0),
	} {
		if _, _, err := ParseFlowUpdate(message, nil); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func FuzzParseFlowUpdate(f *testing.F) {
	f.Add(encodeFlowUpdate(testFlowHeader, newTestFlowRecords()...))
	f.Fuzz(func(t *testing.T, message []byte) {
		if header, records, err := ParseFlowUpdate(message, nil); err == nil {
			checkFlowUpdateRoundTrip(t, header, records)
		}
	})
}

func FuzzParseFlowAck(f *testing.F) {
	f.Add(AppendFlowAck(nil, FlowAck{IsRestoring: true, BootNonce: 7, Sequence: 300, RefusedRecords: []int{0, 500}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		expected, err := ParseFlowAck(message)
		if err != nil {
			return
		}
		if ack, err := ParseFlowAck(AppendFlowAck(nil, expected)); err != nil || !cmp.Equal(ack, expected) {
			t.Fatalf("decoded %+v (error %v), expected %+v", ack, err, expected)
		}
	})
}
