package wire

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/mesh"
)

// SilenceMessage is a MessageSilenceQuery or a MessageSilenceConfirmation. Its layout, with sizes in bytes:
//
//	type 1, start time 3, relay 4, local uplink 1, remote uplink 1, relay's inbound uplink 1, relay's outbound uplink 1
type SilenceMessage struct {
	Type MessageType
	// StartTime is a reading of the querying site's clock. The path is silent if no probe sent at or after it has arrived.
	StartTime Timestamp
	// Path is seen from the querying site. Its Site is not transmitted.
	Path mesh.Path
}

// Append appends the encoding of m to buffer.
func (m SilenceMessage) Append(buffer []byte) []byte {
	buffer = appendTimestamp(append(buffer, byte(m.Type)), m.StartTime)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.Path.Relay))
	return append(buffer, byte(m.Path.Local), byte(m.Path.Remote), byte(m.Path.RelayIn), byte(m.Path.RelayOut))
}

// ParseSilenceMessage decodes a MessageSilenceQuery or a MessageSilenceConfirmation.
func ParseSilenceMessage(message []byte) (SilenceMessage, error) {
	reader := NewReader(message)
	result := SilenceMessage{Type: MessageType(reader.ReadUint8()), StartTime: reader.readTimestamp()}
	path := &result.Path
	path.Relay = mesh.SiteID(reader.ReadUint32())
	for _, uplink := range [...]*mesh.UplinkIndex{&path.Local, &path.Remote, &path.RelayIn, &path.RelayOut} {
		*uplink = mesh.UplinkIndex(reader.ReadUint8())
	}
	return result, reader.Err()
}
