package repair

import (
	"encoding/binary"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The payloads of a stream are encrypted like any other. Their layouts, with sizes in bytes:
//
//	header:  kind 1, stream ID 4, sequence number 4, request count 1, round trip 1, hold time 1
//	data:    header, body
//	body:    distance to the previous packet of the flow 2, the forwarder's payload
//	parity:  header, member mask 4, XOR of the members' body sizes 2, XOR of their bodies
//	marker:  header
//	request: kind 1, stream ID 4; for each gap: first sequence number 4, count 1
//
// Bit i of the mask stands for the sequence number minus i. A marker has the number of the latest data packet.
// The request count is how often the receiver sends each request, and may be 0.
// The receiver holds a packet for up to the hold time while the previous one of its flow is missing.
const (
	kindData byte = 16 + iota
	kindRetransmission
	kindParity
	kindMarker
	kindRequest

	headerSize     = 12
	bodyHeaderSize = 2
	parityOverhead = headerSize + 6
	gapSize        = 5
	// maxRequestSize fits every path's MTU.
	maxRequestSize = 5 + 200*gapSize
	// maxBodySize is what the size of a parity packet can express.
	maxBodySize = 1<<16 - 1
	// timeUnit lets one byte cover mesh.MaxRepairDelay.
	timeUnit = 4 * time.Millisecond

	// Overhead is the number of bytes that a stream adds to a payload.
	Overhead = headerSize + bodyHeaderSize
)

// StreamID distinguishes the streams of one sending process.
type StreamID uint32

// Packet is a parsed payload of a stream, other than a request. It aliases the payload.
type Packet struct {
	StreamID StreamID

	kind         byte
	sequence     uint32
	requestCount uint8
	roundTrip    time.Duration
	holdTime     time.Duration
	body         []byte // of a parity packet: the XOR
	memberMask   uint32
	sizeParity   uint16
}

// IsStreamPayload reports whether payload is for ParsePacket. It reads only the first byte.
func IsStreamPayload(payload []byte) bool {
	return len(payload) > 0 && payload[0] >= kindData && payload[0] <= kindMarker
}

// IsOriginal reports whether p is the first transmission of a payload.
func (p *Packet) IsOriginal() bool { return p.kind == kindData }

// Payload returns the forwarder's payload of an original.
func (p *Packet) Payload() []byte { return p.body[bodyHeaderSize:] }

func encodeDuration(duration time.Duration) byte { return byte(min(max(duration, 0)/timeUnit, 255)) }

func (p *Packet) appendHeader(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, p.kind), uint32(p.StreamID))
	return append(binary.BigEndian.AppendUint32(buffer, p.sequence), p.requestCount, encodeDuration(p.roundTrip+timeUnit-1), encodeDuration(p.holdTime))
}

// ParsePacket decodes payload. It allocates nothing.
func ParsePacket(payload []byte) (packet Packet, ok bool) {
	if len(payload) < headerSize || !IsStreamPayload(payload) {
		return Packet{}, false
	}
	packet = Packet{
		kind: payload[0], StreamID: StreamID(binary.BigEndian.Uint32(payload[1:])), sequence: binary.BigEndian.Uint32(payload[5:]),
		requestCount: payload[9], roundTrip: time.Duration(payload[10]) * timeUnit, holdTime: time.Duration(payload[11]) * timeUnit,
		body: payload[headerSize:],
	}
	switch {
	case packet.requestCount > mesh.MaxRepairCopyCount || len(packet.body) > maxBodySize:
		return Packet{}, false
	case packet.kind == kindMarker:
		return packet, len(packet.body) == 0
	case packet.kind == kindParity && len(payload) >= parityOverhead:
		packet.memberMask, packet.sizeParity = binary.BigEndian.Uint32(packet.body), binary.BigEndian.Uint16(packet.body[4:])
		packet.body = payload[parityOverhead:]
	case packet.kind == kindParity:
		return Packet{}, false
	}
	return packet, len(packet.body) > bodyHeaderSize
}

// The high bit of the distance field is bodyHeader.isMember.
const (
	isMemberFlag = 1 << 15
	maxDistance  = isMemberFlag - 1
)

// bodyHeader precedes the forwarder's payload.
type bodyHeader struct {
	distance uint16 // 0 if the packet waits for no other
	isMember bool   // of a parity group
}

func (h bodyHeader) append(buffer []byte) []byte {
	if h.isMember {
		h.distance |= isMemberFlag
	}
	return binary.BigEndian.AppendUint16(buffer, h.distance)
}

// parseBodyHeader takes at least bodyHeaderSize bytes.
func parseBodyHeader(body []byte) bodyHeader {
	field := binary.BigEndian.Uint16(body)
	return bodyHeader{distance: field & maxDistance, isMember: field&isMemberFlag != 0}
}

// Request is a parsed request for retransmissions. It aliases the payload.
type Request struct {
	StreamID StreamID
	gaps     []byte
}

// IsRequest reports whether payload is for ParseRequest. It reads only the first byte.
func IsRequest(payload []byte) bool { return len(payload) > 0 && payload[0] == kindRequest }

// ParseRequest decodes payload. It allocates nothing.
func ParseRequest(payload []byte) (request Request, ok bool) {
	if len(payload) < 5+gapSize || len(payload) > maxRequestSize || len(payload)%gapSize != 0 || !IsRequest(payload) {
		return Request{}, false
	}
	return Request{StreamID: StreamID(binary.BigEndian.Uint32(payload[1:])), gaps: payload[5:]}, true
}

// appendRequested adds sequence, which must exceed those that request has, or starts a request if that is empty.
func appendRequested(request []byte, id StreamID, sequence uint32) []byte {
	if len(request) == 0 {
		request = binary.BigEndian.AppendUint32(append(request, kindRequest), uint32(id))
	} else if last := request[len(request)-gapSize:]; last[4] < 255 && binary.BigEndian.Uint32(last)+uint32(last[4]) == sequence {
		last[4]++
		return request
	}
	return append(binary.BigEndian.AppendUint32(request, sequence), 1)
}

// extendSequence returns the number nearest to reference whose low 32 bits are sequence. It may be negative.
func extendSequence(sequence uint32, reference int64) int64 {
	return reference + int64(int32(sequence-uint32(reference)))
}
