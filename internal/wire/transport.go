package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The messages of ProtocolTransport.
const (
	MessagePing           = MessageType(ProtocolTransport) + iota // no body; asks for MessagePong on the same path
	MessagePong                                                   // no body
	MessageRelayRequest                                           // RelayedPacket, to a relay
	MessageRelayDelivery                                          // RelayedPacket, from a relay
	MessageSignalRequest                                          // RelayedPacket, to a relay that chooses the second leg
	MessageSignalDelivery                                         // SignalDelivery
	MessageEndpointChange                                         // an endpoint: the new source of the receiver's packets
	MessageFragment                                               // Fragment
	MessageFragmentAck                                            // FragmentAck
)

// MessageDuplicateKey has no body. It reports that two running processes use the receiver's key.
const MessageDuplicateKey = MessageType(ProtocolTransport) + 0x0f

const (
	// RelayLegSize is the length of an encoded relay leg.
	RelayLegSize = packetSiteIDSize + 1
	// MaxMessageSize is the maximum length of a message that fits one packet on every path.
	MaxMessageSize = MaxPacketSize - 2*(SessionHeaderSize+TagSize) - 1 - RelayLegSize
	// FragmentSize is the length of every fragment of a reliable message but the last.
	FragmentSize = 1152
)

// AppendRelayLeg appends leg, a tunnel as a relay sees it, to data.
//
//	site ID (3), zero (4 bits), the relay's uplink (2 bits), the site's uplink (2 bits)
func AppendRelayLeg(data []byte, leg mesh.Path) []byte {
	return append(appendPacketSiteID(data, leg.Site), encodeUplinkPair(leg.Local, leg.Remote))
}

// DecodeRelayLeg is the inverse of AppendRelayLeg.
func DecodeRelayLeg(data [RelayLegSize]byte) mesh.Path {
	leg := mesh.Path{Site: decodePacketSiteID(data[:])}
	leg.Local, leg.Remote = decodeUplinkPair(data[packetSiteIDSize])
	return leg
}

// RelayedPacket is a packet between two other sites, on its way to or from a relay.
//
//	message type (1), relay leg (4), packet
type RelayedPacket struct {
	OtherLeg mesh.Path // the leg that this message does not cross, as the relay sees it
	Packet   []byte
}

// AppendRelayedPacket appends a message of messageType to message.
func AppendRelayedPacket(message []byte, messageType MessageType, relayed RelayedPacket) []byte {
	return append(AppendRelayLeg(append(message, byte(messageType)), relayed.OtherLeg), relayed.Packet...)
}

// ParseRelayedPacket decodes message. The result aliases it.
func ParseRelayedPacket(message []byte) (RelayedPacket, error) {
	const headerSize = 1 + RelayLegSize
	if len(message) < headerSize {
		return RelayedPacket{}, fmt.Errorf("%w: relay message length %d, expected at least %d", ErrMalformed, len(message), headerSize)
	}
	return RelayedPacket{OtherLeg: DecodeRelayLeg([RelayLegSize]byte(message[1:])), Packet: message[headerSize:]}, nil
}

// SignalDelivery carries a packet of a tunnel that a NAT blocks, over another path.
//
//	message type (1), endpoint, packet
//	endpoint: address length (1; 0, 4 or 16), address, port (2)
type SignalDelivery struct {
	Source netip.AddrPort // the public endpoint of the packet's sender as a relay saw it; invalid if unknown
	Packet []byte
}

// AppendSignalDelivery appends a MessageSignalDelivery to message.
func AppendSignalDelivery(message []byte, delivery SignalDelivery) []byte {
	return append(appendEndpoint(append(message, byte(MessageSignalDelivery)), delivery.Source), delivery.Packet...)
}

// ParseSignalDelivery decodes message. The result aliases it.
func ParseSignalDelivery(message []byte) (SignalDelivery, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	delivery := SignalDelivery{Source: readEndpoint(&reader)}
	delivery.Packet = reader.ReadBytes(reader.Len())
	return delivery, reader.Err()
}

// AppendEndpointChange appends a MessageEndpointChange to message.
func AppendEndpointChange(message []byte, endpoint netip.AddrPort) []byte {
	return appendEndpoint(append(message, byte(MessageEndpointChange)), endpoint)
}

// ParseEndpointChange decodes message.
func ParseEndpointChange(message []byte) (netip.AddrPort, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	endpoint := readEndpoint(&reader)
	return endpoint, reader.Err()
}

func appendEndpoint(message []byte, endpoint netip.AddrPort) []byte {
	address := endpoint.Addr().AsSlice()
	return binary.BigEndian.AppendUint16(append(append(message, byte(len(address))), address...), endpoint.Port())
}

// readEndpoint returns an invalid endpoint for an address that is neither IPv4 nor IPv6.
func readEndpoint(reader *Reader) netip.AddrPort {
	address, _ := netip.AddrFromSlice(reader.ReadBytes(int(reader.ReadUint8())))
	return netip.AddrPortFrom(address, reader.ReadUint16())
}

// Fragment is one part of a reliable message.
//
//	message type (1), message ID (varint), message size (varint), index (varint), data
type Fragment struct {
	MessageID   uint64
	MessageSize uint64
	Index       uint64 // Data starts at offset Index * FragmentSize
	Data        []byte
}

// AppendFragment appends a MessageFragment to message.
func AppendFragment(message []byte, fragment Fragment) []byte {
	message = binary.AppendUvarint(append(message, byte(MessageFragment)), fragment.MessageID)
	message = binary.AppendUvarint(binary.AppendUvarint(message, fragment.MessageSize), fragment.Index)
	return append(message, fragment.Data...)
}

// ParseFragment decodes message and checks that its data has the length that size and index imply. The result aliases message.
func ParseFragment(message []byte) (Fragment, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	fragment := Fragment{MessageID: reader.ReadUvarint(), MessageSize: reader.ReadUvarint(), Index: reader.ReadUvarint()}
	fragment.Data = reader.ReadBytes(reader.Len())
	if len(fragment.Data) == 0 || fragment.Index > fragment.MessageSize/FragmentSize ||
		uint64(len(fragment.Data)) != min(FragmentSize, fragment.MessageSize-fragment.Index*FragmentSize) {
		return Fragment{},
			fmt.Errorf("%w: fragment %d of a %d-byte message has %d bytes", ErrMalformed, fragment.Index, fragment.MessageSize, len(fragment.Data))
	}
	return fragment, nil
}

// FragmentAck states which fragments of a reliable message have arrived.
//
//	message type (1), message ID (varint), contiguous count (varint), bitmap
type FragmentAck struct {
	MessageID       uint64
	ContiguousCount uint64 // every fragment with a lower index has arrived
	Bitmap          []byte // bit i%8 of byte i/8 is set if fragment ContiguousCount+i has arrived
}

// Covers reports whether a acknowledges the fragment at index.
func (a FragmentAck) Covers(index uint64) bool {
	if index < a.ContiguousCount {
		return true
	}
	offset := index - a.ContiguousCount
	return offset/8 < uint64(len(a.Bitmap)) && a.Bitmap[offset/8]&(1<<(offset%8)) != 0
}

// AppendFragmentAck appends a MessageFragmentAck to message.
func AppendFragmentAck(message []byte, ack FragmentAck) []byte {
	message = binary.AppendUvarint(append(message, byte(MessageFragmentAck)), ack.MessageID)
	return append(binary.AppendUvarint(message, ack.ContiguousCount), ack.Bitmap...)
}

// ParseFragmentAck decodes message. The result aliases it.
func ParseFragmentAck(message []byte) (FragmentAck, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	ack := FragmentAck{MessageID: reader.ReadUvarint(), ContiguousCount: reader.ReadUvarint()}
	ack.Bitmap = reader.ReadBytes(reader.Len())
	return ack, reader.Err()
}
