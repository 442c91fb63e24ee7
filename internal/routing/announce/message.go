package announce

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

// Each message starts with its type and a serial number. Integers without a size are varints.
//
//	hello:   epoch (4), echoed epoch (4), digest (8), hold (1), whether it is a reply (1)
//	close:   nothing more
//	update:  cursor, records
//	ack:     cursor, requests
//	record:  site, sequence number, form (1), and unless the form is formSummary:
//	         base sequence number as its distance below (only in formDelta), signature (64), length, rib.Set
//	request: site, the sequence number that the requester has, or 0
//
// A close and an ack have the serial number of the message that they answer.
const (
	messageHello = wire.MessageType(wire.ProtocolRoute) + iota
	messageClose
	messageUpdate
	messageAck
)

// message is the union of all types.
type message struct {
	messageType wire.MessageType
	serial      uint64

	epoch, echoedEpoch uint32
	digest             uint64
	hold               linkHold
	isReply            bool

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

// record carries the announcement of site with sequence. Its signature covers the whole set, whatever its form.
type record struct {
	site         mesh.SiteID
	sequence     uint64
	form         recordForm
	baseSequence uint64  // of formDelta
	routes       rib.Set // in formDelta, those that differ from the set with baseSequence
	signature    [ed25519.SignatureSize]byte
}

// request asks for the newest announcement of site, as a delta from sequence if possible.
type request struct {
	site     mesh.SiteID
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
	for index := range m.records {
		data = m.records[index].appendEncoding(data)
	}
	for _, entry := range m.requests {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(entry.site)), entry.sequence)
	}
	return data
}

func (r *record) appendEncoding(data []byte) []byte {
	data = append(binary.AppendUvarint(binary.AppendUvarint(data, uint64(r.site)), r.sequence), byte(r.form))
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
		if m.epoch == 0 || m.hold > holdPermanent {
			return m, fmt.Errorf("%w: hello with epoch %d and hold %d", wire.ErrMalformed, m.epoch, m.hold)
		}
	case messageClose:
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
			m.requests = append(m.requests, request{readSiteID(&reader), reader.ReadUvarint()})
		}
	default:
		return m, fmt.Errorf("%w: unknown route message type %#x", wire.ErrMalformed, m.messageType)
	}
	return m, reader.Err()
}

// readSiteID maps a value beyond the range of IDs to one that no site has.
func readSiteID(reader *wire.Reader) mesh.SiteID {
	return mesh.SiteID(min(reader.ReadUvarint(), math.MaxUint32))
}

func readRecord(reader *wire.Reader) (r record, err error) {
	r.site, r.sequence, r.form = readSiteID(reader), reader.ReadUvarint(), recordForm(reader.ReadUint8())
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
