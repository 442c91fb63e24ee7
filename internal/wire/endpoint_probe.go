package wire

import (
	"encoding/binary"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The messages that test a second local endpoint of a tunnel, which stays where it is.
const (
	MessageEndpointProbe = MessageType(ProtocolTransport) + 0x0d // EndpointProbe, from the endpoint under test
	MessageEndpointEcho  = MessageType(ProtocolTransport) + 0x0e // the same EndpointProbe, to that endpoint
)

// EndpointProbe is answered only if it arrives from Source.
//
//	message type (1), send time (8), endpoint
type EndpointProbe struct {
	SendTime mesh.Time
	Source   netip.AddrPort
}

// AppendEndpointProbe appends a message of messageType to message.
func AppendEndpointProbe(message []byte, messageType MessageType, probe EndpointProbe) []byte {
	return appendEndpoint(binary.BigEndian.AppendUint64(append(message, byte(messageType)), uint64(probe.SendTime)), probe.Source)
}

// ParseEndpointProbe decodes a message of either type.
func ParseEndpointProbe(message []byte) (EndpointProbe, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	probe := EndpointProbe{SendTime: mesh.Time(reader.ReadUint64()), Source: readEndpoint(&reader)}
	return probe, reader.Err()
}
