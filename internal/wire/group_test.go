package wire

import (
	"encoding/hex"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const groupSender, groupReceiver mesh.SiteID = 3, 4

var (
	widestPaths = mesh.PathSet{
		Primary: mesh.Path{Site: groupReceiver, Relay: math.MaxUint32, Local: 1, Remote: 2, RelayIn: 3},
		Second:  mesh.SecondPath{Path: mesh.Path{Site: groupReceiver, Relay: math.MaxUint32, Local: 2}, IsPaused: true},
	}
	widestHeader = FlowHeader{
		Label: 0x01020304, Segment: 0x0506, Epoch: 7, IsOwned: true, Initiator: mesh.InitiatorLocal, NeedsCookie: true,
		HasSequence: true, Role: RoleStandbyCopy, Sequence: 8, Cookie: 9, Paths: widestPaths,
	}
	widestState = GroupState{
		GroupDecision: GroupDecision{
			Paths: widestPaths, Version: math.MaxUint64, Epoch: 255, Reason: mesh.ReasonDrain, IsProvisional: true, IsSuspended: true,
		},
		Segment: math.MaxUint16, Service: math.MaxUint32, Policy: math.MaxUint32,
	}
	ipv4Key = mesh.NewConnectionKey(0, 6, netip.MustParseAddrPort("10.0.3.2:1000"), netip.MustParseAddrPort("10.0.4.2:80"))
	ipv6Key = mesh.NewConnectionKey(math.MaxUint16, 17, netip.MustParseAddrPort("[fd00:3::2]:1000"), netip.MustParseAddrPort("[fd00:4::2]:53"))

	groupRecords = []GroupRecord{
		{Kind: RecordGroup, Label: 1 << 31, State: widestState},
		{Kind: RecordReturn, Label: 5, State: GroupState{GroupDecision: GroupDecision{Paths: mesh.PathSet{Primary: mesh.Path{Site: groupReceiver}}}}},
		{Kind: RecordClose, Label: math.MaxUint32},
		{Kind: RecordJoin, Label: 1 << 31, MemberID: 1 << 63, Member: GroupMember{units.Tbit, 1 << 63, 5, true}, Key: ipv6Key},
		{Kind: RecordJoin, Label: 6, MemberID: 7},
		{Kind: RecordLeave, MemberID: 2},
		{Kind: RecordDeny, MemberID: 1},
		{Kind: RecordQuery, Key: ipv4Key},
		{Kind: RecordAnswer, Label: 6, Answer: TupleAnswer{QueryIndex: 300, IsKnown: true, IsOwned: true, Initiator: mesh.InitiatorRemote, Cookie: 11}},
		{Kind: RecordDeny, MemberID: 9, IsTableFull: true},
		{Kind: RecordAnswer, Answer: TupleAnswer{HasLostState: true, HasNoOrphans: true, IdleSeconds: 7}},
	}
)

// reverseHeader returns header as the other end sees it.
func reverseHeader(header FlowHeader, localSite mesh.SiteID) FlowHeader {
	header.IsOwned, header.Initiator = !header.IsOwned, header.Initiator.Reverse()
	if header.Paths != (mesh.PathSet{}) {
		header.Paths = header.Paths.Reverse(localSite)
	}
	return header
}

// reverseRecords returns records as the other end sees them.
func reverseRecords(records []GroupRecord, localSite mesh.SiteID) (reversed []GroupRecord) {
	for _, record := range records {
		switch record.Kind {
		case RecordGroup, RecordReturn:
			record.State.Paths = record.State.Paths.Reverse(localSite)
		case RecordAnswer:
			record.Answer.IsOwned, record.Answer.Initiator = !record.Answer.IsOwned, record.Answer.Initiator.Reverse()
		}
		record.Key = record.Key.Reverse()
		reversed = append(reversed, record)
	}
	return reversed
}

func encodeGroupMessage(header GroupMessage, records []GroupRecord) []byte {
	var writer GroupWriter
	writer.Reset(header)
	for index := range records {
		writer.AppendRecord(&records[index])
	}
	return writer.Bytes()
}

func TestFlowHeaderHasItsDocumentedLayout(t *testing.T) {
	header := FlowHeader{Label: 0x01020304, Segment: 0x0506, Epoch: 7, IsOwned: true, Initiator: mesh.InitiatorLocal}
	if encoded, expected := hex.EncodeToString(AppendFlowHeader(nil, &header)), "8507050601020304"; encoded != expected {
		t.Errorf("encoding %s, expected %s", encoded, expected)
	}
	if size := len(AppendFlowHeader(nil, &widestHeader)); size != MaxFlowHeaderSize {
		t.Errorf("the widest header has %d bytes, expected %d", size, MaxFlowHeaderSize)
	}
}

func TestFlowHeaderArrivesAsTheReceiverSeesIt(t *testing.T) {
	encoded := AppendFlowHeader(nil, &widestHeader)
	payload := append(AppendFlowHeader(nil, &widestHeader), "packet"...)
	var parsed FlowHeader
	allocationCount := testing.AllocsPerRun(10, func() {
		if packet, ok := ParseFlowHeader(payload, groupSender, &parsed); !ok || string(packet) != "packet" {
			t.Fatalf("inner packet %q, ok %t", packet, ok)
		}
	})
	if expected := reverseHeader(widestHeader, groupSender); parsed != expected || allocationCount != 0 {
		t.Errorf("header %+v with %v allocations, expected %+v with none", parsed, allocationCount, expected)
	}
	for length := range encoded {
		if _, ok := ParseFlowHeader(encoded[:length], groupSender, &parsed); ok {
			t.Errorf("a header that is truncated to %d bytes was accepted", length)
		}
	}
}

func TestGroupRecordsArriveAsTheReceiverSeesThem(t *testing.T) {
	header := GroupMessage{Type: MessageGroupAck, Sequence: 1 << 40, AckUrgency: mesh.Urgent, DeferredIndexes: []uint16{0, 400}}
	parsedHeader, parsed, err := ParseGroupMessage(encodeGroupMessage(header, groupRecords), groupSender, nil)
	expected := reverseRecords(groupRecords, groupSender)
	if err != nil || !reflect.DeepEqual(parsedHeader, header) || !reflect.DeepEqual(parsed, expected) {
		t.Errorf("header %+v, records %+v, error %v; expected %+v and %+v", parsedHeader, parsed, err, header, expected)
	}
	for index := range groupRecords {
		encoded := AppendGroupRecord(nil, &groupRecords[index])
		reader := NewReader(encoded)
		if record := ReadGroupRecord(&reader, groupSender); record != expected[index] || len(encoded) > MaxGroupRecordSize {
			t.Errorf("record %+v from %d bytes, expected %+v from at most %d", record, len(encoded), expected[index], MaxGroupRecordSize)
		}
	}
}

func TestGroupsWithOneDecisionShareItsEncoding(t *testing.T) {
	const policyCount, maxSizePerGroup = 200, 4
	records := make([]GroupRecord, policyCount)
	for index := range records {
		records[index] = GroupRecord{Label: mesh.GroupLabel(1000 + index), State: widestState}
		records[index].State.Policy = uint32(index)
	}
	if size := len(encodeGroupMessage(GroupMessage{Type: MessageGroupUpdate}, records)); size > policyCount*maxSizePerGroup {
		t.Errorf("%d groups take %d bytes, expected at most %d each", policyCount, size, maxSizePerGroup)
	}
}

func TestParseGroupMessageRefusesInvalidRecords(t *testing.T) {
	samePathTwice := widestState
	samePathTwice.Paths.Second.Path = samePathTwice.Paths.Primary
	for name, record := range map[string]GroupRecord{
		"label 0":             {Kind: RecordClose},
		"member ID 0":         {Kind: RecordLeave},
		"no path":             {Kind: RecordGroup, Label: 1},
		"primary as second":   {Kind: RecordGroup, Label: 1, State: samePathTwice},
		"undefined initiator": {Kind: RecordAnswer, Answer: TupleAnswer{Initiator: 3}},
	} {
		message := encodeGroupMessage(GroupMessage{Type: MessageGroupUpdate}, []GroupRecord{record})
		if _, _, err := ParseGroupMessage(message, groupSender, nil); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func FuzzParseFlowHeader(f *testing.F) {
	f.Add(AppendFlowHeader(nil, &widestHeader))
	f.Add(AppendFlowHeader(nil, &FlowHeader{}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var parsed, returned FlowHeader
		if _, ok := ParseFlowHeader(payload, groupSender, &parsed); !ok {
			return
		}
		_, ok := ParseFlowHeader(AppendFlowHeader(nil, &parsed), groupReceiver, &returned)
		if expected := reverseHeader(parsed, groupReceiver); !ok || returned != expected {
			t.Errorf("header %+v after another encoding, expected %+v", returned, expected)
		}
	})
}

func FuzzParseGroupMessage(f *testing.F) {
	f.Add(encodeGroupMessage(GroupMessage{Type: MessageGroupUpdate, Sequence: 1}, groupRecords))
	f.Add(encodeGroupMessage(GroupMessage{Type: MessageGroupAck, DeferredIndexes: []uint16{1}}, nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		header, parsed, err := ParseGroupMessage(message, groupSender, nil)
		if err != nil {
			return
		}
		_, returned, err := ParseGroupMessage(encodeGroupMessage(header, parsed), groupReceiver, nil)
		if expected := reverseRecords(parsed, groupReceiver); err != nil || !reflect.DeepEqual(returned, expected) {
			t.Errorf("records %+v and error %v after another encoding, expected %+v", returned, err, expected)
		}
	})
}
