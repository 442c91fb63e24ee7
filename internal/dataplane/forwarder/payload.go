package forwarder

import (
	"encoding/binary"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// payloadKind is the first byte of a decrypted payload. An IP packet starts with 0x4 or 0x6 in the upper four bits.
//
//	padding:  kind, zeros
//	fragment: kind, packet ID (4), packet size (2), fragment count (1), fragment index (1), data
//	query:    kind, round ID (4)
//	answer:   kind, round ID (4), size of the largest datagram since the previous query (2)
//	rate probe:  kind, send time (8)
//	rate answer: kind, that send time (8), its arrival time (8), expected and received data packets of the path (4 each)
//	original, copy: kind, sequence number (4), IP packet; as a whole, it may be the packet of fragments
//	mark query:  kind, set of DSCPs (8)
//	mark answer: kind, those of them that arrive (8), the others (8), 1 if the ECN field is invalid (1)
//	announcing original, announcing copy: kind, sequence number (4), the other one's relay (4) and uplinks (4), IP packet
//	origin query, origin answer: kind, the tuple as the asker sends it (37), policy (4), origin (1)
//	cut-off notice: kind, the tuple as its sender's LAN sends it (37), the initiator's site (4)
//
// All queries, rate probes, their answers, notices and the padding that probes a size travel on a datapath.Route with IsProbe.
type payloadKind byte

const (
	kindPadding payloadKind = iota
	kindFragment
	kindQuery
	kindAnswer
	kindRateProbe
	kindRateAnswer
	kindOriginal
	kindCopy
	kindMarkQuery
	kindMarkAnswer
	kindAnnouncingOriginal
	kindAnnouncingCopy
	kindOriginQuery
	kindOriginAnswer
	kindCutOffNotice

	duplicateHeaderSize  = 5
	fragmentHeaderSize   = 9
	querySize            = 5
	answerSize           = 7
	rateProbeSize        = 9
	rateAnswerSize       = 25
	markQuerySize        = 9
	markAnswerSize       = 18
	announcingHeaderSize = 13
	originProbeSize      = 43
	cutOffNoticeSize     = 42
)

func hasKind(payload []byte, kind payloadKind) bool {
	return len(payload) > 0 && payloadKind(payload[0]) == kind
}

// duplicateHeader precedes an IP packet that is sent on two paths.
type duplicateHeader struct {
	sequence duplicate.Sequence
	isCopy   bool
	// If isAnnouncing, otherPath is the path of the other of the two packets, as the sender sees it. Its Site is not sent.
	isAnnouncing bool
	otherPath    mesh.Path
}

func (h *duplicateHeader) getSize() int {
	if h.isAnnouncing {
		return announcingHeaderSize
	}
	return duplicateHeaderSize
}

func appendDuplicated(buffer []byte, header duplicateHeader, packet []byte) []byte {
	kind := kindOriginal
	if header.isAnnouncing {
		kind = kindAnnouncingOriginal
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(kind)+encodeBool(header.isCopy)), uint32(header.sequence))
	if path := header.otherPath; header.isAnnouncing {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(path.Relay))
		buffer = append(buffer, byte(path.Local), byte(path.Remote), byte(path.RelayIn), byte(path.RelayOut))
	}
	return append(buffer, packet...)
}

func parseDuplicateHeader(payload []byte) (header duplicateHeader, ok bool) {
	header.isCopy = hasKind(payload, kindCopy) || hasKind(payload, kindAnnouncingCopy)
	header.isAnnouncing = hasKind(payload, kindAnnouncingOriginal) || hasKind(payload, kindAnnouncingCopy)
	if len(payload) < header.getSize() || !header.isCopy && !header.isAnnouncing && !hasKind(payload, kindOriginal) {
		return duplicateHeader{}, false
	}
	header.sequence = duplicate.Sequence(binary.BigEndian.Uint32(payload[1:]))
	if !header.isAnnouncing {
		return header, true
	}
	header.otherPath = mesh.Path{
		Relay: mesh.SiteID(binary.BigEndian.Uint32(payload[5:])), Local: mesh.UplinkIndex(payload[9]), Remote: mesh.UplinkIndex(payload[10]),
		RelayIn: mesh.UplinkIndex(payload[11]), RelayOut: mesh.UplinkIndex(payload[12]),
	}
	return header, slices.Max(payload[9:announcingHeaderSize]) < mesh.MaxUplinks
}

// trimDuplicateHeader returns the IP packet of a local flow's payload.
func trimDuplicateHeader(payload []byte) []byte {
	if header, ok := parseDuplicateHeader(payload); ok {
		return payload[header.getSize():]
	}
	return payload
}

// originProbe is a query for the origin of a flow, or its answer.
type originProbe struct {
	kind   payloadKind
	key    flow.TupleKey
	origin origin
	policy policy.ID // of the flow at the site that answers
}

func encodeOriginProbe(probe originProbe) []byte {
	buffer, _ := binary.Append([]byte{byte(probe.kind)}, binary.BigEndian, probe.key) // fails only for a type without a fixed size
	return append(binary.BigEndian.AppendUint32(buffer, uint32(probe.policy)), byte(probe.origin))
}

func parseOriginProbe(payload []byte) (originProbe, bool) {
	if len(payload) != originProbeSize || !hasKind(payload, kindOriginQuery) && !hasKind(payload, kindOriginAnswer) {
		return originProbe{}, false
	}
	probe := originProbe{kind: payloadKind(payload[0]), origin: origin(payload[originProbeSize-1])}
	probe.policy = policy.ID(binary.BigEndian.Uint32(payload[originProbeSize-5:]))
	_, err := binary.Decode(payload[1:], binary.BigEndian, &probe.key)
	return probe, err == nil
}

// fragmentHeader is what all fragments of one packet have in common.
type fragmentHeader struct {
	id         uint32
	packetSize int
	count      int
}

// newFragmentHeader divides a packet into the fewest fragments that have at most maxPayloadSize bytes each.
func newFragmentHeader(id uint32, packetSize, maxPayloadSize int) fragmentHeader {
	maxDataSize := maxPayloadSize - fragmentHeaderSize
	return fragmentHeader{id: id, packetSize: packetSize, count: (packetSize + maxDataSize - 1) / maxDataSize}
}

// getDataSize applies to every fragment: the last is padded, because the kernel segments only datagrams of equal size.
func (h fragmentHeader) getDataSize() int { return (h.packetSize + h.count - 1) / h.count }

func appendFragment(buffer []byte, header fragmentHeader, index int, packet []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(kindFragment)), header.id)
	buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(header.packetSize)), byte(header.count), byte(index))
	dataSize := header.getDataSize()
	data := packet[min(index*dataSize, len(packet)):min((index+1)*dataSize, len(packet))]
	return append(append(buffer, data...), make([]byte, dataSize-len(data))...)
}

func parseFragment(payload []byte) (header fragmentHeader, index int, data []byte, ok bool) {
	if len(payload) <= fragmentHeaderSize {
		return fragmentHeader{}, 0, nil, false
	}
	header = fragmentHeader{id: binary.BigEndian.Uint32(payload[1:]), packetSize: int(binary.BigEndian.Uint16(payload[5:]))}
	header.count, index, data = int(payload[7]), int(payload[8]), payload[fragmentHeaderSize:]
	ok = index < header.count && header.count <= maxFragmentCount && header.packetSize <= maxFragmentedSize
	return header, index, data, ok && len(data) == header.getDataSize()
}

func appendQuery(buffer []byte, roundID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(kindQuery)), roundID)
}

func appendAnswer(buffer []byte, roundID uint32, arrivedSize int) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(append(buffer, byte(kindAnswer)), roundID), uint16(arrivedSize))
}

func parseQuery(payload []byte) (roundID uint32, ok bool) {
	if len(payload) != querySize || !hasKind(payload, kindQuery) {
		return 0, false
	}
	return binary.BigEndian.Uint32(payload[1:]), true
}

func parseAnswer(payload []byte) (roundID uint32, arrivedSize int, ok bool) {
	if len(payload) != answerSize || !hasKind(payload, kindAnswer) {
		return 0, 0, false
	}
	return binary.BigEndian.Uint32(payload[1:]), int(binary.BigEndian.Uint16(payload[querySize:])), true
}

func appendRateProbe(buffer []byte, sendTime mesh.Time) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(kindRateProbe)), uint64(sendTime))
}

func parseRateProbe(payload []byte) (sendTime mesh.Time, ok bool) {
	if len(payload) != rateProbeSize || !hasKind(payload, kindRateProbe) {
		return 0, false
	}
	return mesh.Time(binary.BigEndian.Uint64(payload[1:])), true
}

func appendRateAnswer(buffer []byte, answer scheduler.Answer) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(kindRateAnswer)), uint64(answer.SendTime))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(answer.ArrivalTime))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, answer.ExpectedCount), answer.ReceivedCount)
}

func parseRateAnswer(payload []byte) (answer scheduler.Answer, ok bool) {
	if len(payload) != rateAnswerSize || !hasKind(payload, kindRateAnswer) {
		return scheduler.Answer{}, false
	}
	return scheduler.Answer{
		SendTime: mesh.Time(binary.BigEndian.Uint64(payload[1:])), ArrivalTime: mesh.Time(binary.BigEndian.Uint64(payload[9:])),
		ExpectedCount: binary.BigEndian.Uint32(payload[17:]), ReceivedCount: binary.BigEndian.Uint32(payload[21:]),
	}, true
}

func appendMarkQuery(buffer []byte, dscps marking.DSCPSet) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(kindMarkQuery)), uint64(dscps))
}

func parseMarkQuery(payload []byte) (dscps marking.DSCPSet, ok bool) {
	if len(payload) != markQuerySize || !hasKind(payload, kindMarkQuery) {
		return 0, false
	}
	return marking.DSCPSet(binary.BigEndian.Uint64(payload[1:])), true
}

func appendMarkAnswer(buffer []byte, answer marking.Answer) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(kindMarkAnswer)), uint64(answer.Arriving))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(answer.Missing)), encodeBool(answer.IsECNInvalid))
}

func parseMarkAnswer(payload []byte) (answer marking.Answer, ok bool) {
	if len(payload) != markAnswerSize || !hasKind(payload, kindMarkAnswer) {
		return marking.Answer{}, false
	}
	return marking.Answer{
		Arriving: marking.DSCPSet(binary.BigEndian.Uint64(payload[1:])), Missing: marking.DSCPSet(binary.BigEndian.Uint64(payload[9:])),
		IsECNInvalid: payload[17] != 0,
	}, true
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
