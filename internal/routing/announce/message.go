package announce

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

// Each message starts with its type and a serial number. Integers without a size are varints.
//
//	hello:    epoch (4), echoed epoch (4), digest (8), hold (1), whether it is a reply (1), the segments that its sender needs
//	close:    nothing more
//	update:   cursor, records
//	ack:      cursor, requests
//	notice:   segment, sequence number, rib.Set
//	record:   origin, sequence number, form (1), and unless the form is formSummary:
//	          base sequence number as its distance below (only in formDelta), signature (64), length, rib.Set
//	request:  origin, the sequence number that the requester has, or 0
//	origin:   site, segment
//
// A close and an ack have the serial number of the message that they answer.
const (
	messageHello = wire.MessageType(wire.ProtocolRoute) + iota
	messageClose
	messageUpdate
	messageAck
	messageNotice
)

// message is the union of all types.
type message struct {
	messageType wire.MessageType
	serial      uint64

	epoch, echoedEpoch uint32
	digest             uint64
	hold               linkHold
	isReply            bool

	segments []mesh.SegmentID // ascending; a notice has exactly one

	sequence  uint64 // of the first announcement that lacks withdrawn
	withdrawn rib.Set

	cursor   uint64
	records  []record
	requests []request
}

type recordForm uint8

const (
	formSummary recordForm = iota // only states that the sender has this sequence number
	formFull
	formDelta
)

// record carries the announcement of origin with sequence. Its signature covers the whole set, whatever its form.
type record struct {
	origin       rib.Origin
	sequence     uint64
	form         recordForm
	baseSequence uint64  // of formDelta
	routes       rib.Set // in formDelta, those that differ from the set with baseSequence
	signature    [ed25519.SignatureSize]byte
}

// request asks for the newest announcement of origin, as a delta from sequence if possible.
type request struct {
	origin   rib.Origin
	sequence uint64
}

func (m *message) encode() []byte {
	data := binary.AppendUvarint([]byte{byte(m.messageType)}, m.serial)
	switch m.messageType {
	case messageHello:
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, m.epoch), m.echoedEpoch)
		data = append(binary.BigEndian.AppendUint64(data, m.digest), byte(m.hold), 0)
		if m.isReply {
			data[len(data)-1] = 1
		}
	case messageUpdate, messageAck:
		data = binary.AppendUvarint(data, m.cursor)
	}
	for _, segment := range m.segments {
		data = binary.AppendUvarint(data, uint64(segment))
	}
	if m.messageType == messageNotice {
		data = append(binary.AppendUvarint(data, m.sequence), m.withdrawn...)
	}
	for index := range m.records {
		data = m.records[index].appendEncoding(data)
	}
	for _, entry := range m.requests {
		data = binary.AppendUvarint(appendOrigin(data, entry.origin), entry.sequence)
	}
	return data
}

func appendOrigin(data []byte, id rib.Origin) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(id.Site)), uint64(id.Segment))
}

func (r *record) appendEncoding(data []byte) []byte {
	data = append(binary.AppendUvarint(appendOrigin(data, r.origin), r.sequence), byte(r.form))
	if r.form == formSummary {
		return data
	}
	if r.form == formDelta {
		data = binary.AppendUvarint(data, r.sequence-r.baseSequence)
	}
	return append(binary.AppendUvarint(append(data, r.signature[:]...), uint64(len(r.routes))), r.routes...)
}

// parseMessage does not retain data.
func parseMessage(data []byte) (m message, err error) {
	reader := wire.NewReader(data)
	m.messageType, m.serial = wire.MessageType(reader.ReadUint8()), reader.ReadUvarint()
	switch m.messageType {
	case messageHello:
		m.epoch, m.echoedEpoch, m.digest = reader.ReadUint32(), reader.ReadUint32(), reader.ReadUint64()
		m.hold, m.isReply = linkHold(reader.ReadUint8()), reader.ReadUint8() != 0
		for reader.Len() > 0 && len(m.segments) <= config.MaxSegmentCount {
			m.segments = append(m.segments, readSegmentID(&reader))
		}
		if m.epoch == 0 || m.hold > holdPermanent || reader.Len() > 0 || !slices.IsSorted(m.segments) {
			return m, fmt.Errorf("%w: hello with epoch %d, hold %d and segments %v", wire.ErrMalformed, m.epoch, m.hold, m.segments)
		}
	case messageClose:
	case messageNotice:
		m.segments, m.sequence = []mesh.SegmentID{readSegmentID(&reader)}, reader.ReadUvarint()
		if m.withdrawn, err = rib.ParseSet(reader.ReadBytes(reader.Len())); err != nil {
			return m, err
		}
	case messageUpdate:
		for m.cursor = reader.ReadUvarint(); reader.Len() > 0; {
			parsed, err := readRecord(&reader)
			if err != nil {
				return m, err
			}
			m.records = append(m.records, parsed)
		}
	case messageAck:
		for m.cursor = reader.ReadUvarint(); reader.Len() > 0; {
			m.requests = append(m.requests, request{readOrigin(&reader), reader.ReadUvarint()})
		}
	default:
		return m, fmt.Errorf("%w: unknown route message type %#x", wire.ErrMalformed, m.messageType)
	}
	return m, reader.Err()
}

// readOrigin maps a value beyond the range of IDs to one that no site has.
func readOrigin(reader *wire.Reader) rib.Origin {
	return rib.Origin{Site: mesh.SiteID(min(reader.ReadUvarint(), math.MaxUint32)), Segment: readSegmentID(reader)}
}

func readSegmentID(reader *wire.Reader) mesh.SegmentID {
	return mesh.SegmentID(min(reader.ReadUvarint(), uint64(rib.NoSegment)))
}

func readRecord(reader *wire.Reader) (r record, err error) {
	r.origin, r.sequence, r.form = readOrigin(reader), reader.ReadUvarint(), recordForm(reader.ReadUint8())
	if r.form == formSummary {
		return r, nil
	}
	if r.form == formDelta {
		r.baseSequence = r.sequence - reader.ReadUvarint()
	}
	if r.form > formDelta || r.baseSequence >= r.sequence {
		return r, fmt.Errorf("%w: record of form %d with sequence number %d and base %d", wire.ErrMalformed, r.form, r.sequence, r.baseSequence)
	}
	copy(r.signature[:], reader.ReadBytes(len(r.signature)))
	r.routes, err = rib.ParseSet(reader.ReadBytes(int(min(reader.ReadUvarint(), math.MaxInt32))))
	return r, err
}
