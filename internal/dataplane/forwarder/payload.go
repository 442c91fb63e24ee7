package forwarder

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

// payloadKind is the first byte of a decrypted payload. The wire.FlowHeader of an IP packet has the first bit set.
//
//	padding:  kind, zeros
//	fragment: kind, packet ID (4), packet size (2), fragment count (1), fragment index (1), data; the packet includes its wire.FlowHeader
//	query:    kind, round ID (4)
//	answer:   kind, round ID (4), size of the largest datagram since the previous query (2)
//	rate probe:  kind, send time (8)
//	rate answer: kind, that send time (8), its arrival time (8), expected and received data packets of the path (4 each)
//	mark query:  kind, set of DSCPs (8)
//	mark answer: kind, those of them that arrive (8), the others (8), 1 if the ECN field is invalid (1)
//
// All queries, rate probes, their answers and the padding that probes a size travel on a datapath.Route with IsProbe.
type payloadKind byte

const (
	kindPadding payloadKind = iota
	kindFragment
	kindQuery
	kindAnswer
	kindRateProbe
	kindRateAnswer
	_ // 6 and 7, and 10 to 14, belong to the PeerAdapter, and 16 to 20 to package repair.
	_
	kindMarkQuery
	kindMarkAnswer

	fragmentHeaderSize = 9
	querySize          = 5
	answerSize         = 7
	rateProbeSize      = 9
	rateAnswerSize     = 25
	markQuerySize      = 9
	markAnswerSize     = 18
)

func hasKind(payload []byte, kind payloadKind) bool {
	return len(payload) > 0 && payloadKind(payload[0]) == kind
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
