package wire

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The parsers in this file read unauthenticated input. They report failure with
// a boolean, so that rejecting a packet allocates nothing.

const (
	// MaxPacketSize is the maximum UDP payload of a packet that is not a data
	// packet. With IPv6 and UDP headers it fills the minimum IPv6 MTU of 1,280 bytes.
	MaxPacketSize = 1232
	// MaxSetupPacketSize is the maximum length of a setup packet.
	MaxSetupPacketSize = 256
	// SessionHeaderSize is the length of an encoded SessionHeader.
	SessionHeaderSize = packetHeaderSize + 5
	// TagSize is the length of the authentication tag that ends every packet.
	TagSize = 16
	// MaxPacketSiteID is the highest site ID that a packet header can hold.
	MaxPacketSiteID = 1<<(8*packetSiteIDSize) - 1
	// UrgentFlag is the bit of a packet's first byte that asks the receiver to wake on arrival.
	UrgentFlag = 0x80

	packetSiteIDSize = 3
	packetHeaderSize = 1 + packetSiteIDSize
	setupHeaderSize  = packetHeaderSize + 2
)

// PacketType identifies the layout of a packet after its PacketHeader.
type PacketType uint8

// The first three types are setup packets, which need no session. The others start with a SessionHeader.
const (
	PacketInitiation    PacketType = iota // the first Noise message
	PacketResponse                        // the second Noise message
	PacketEnvelope                        // one unencrypted message to or from a relay
	PacketControl                         // one encrypted message
	PacketData                            // one encrypted IP packet
	PacketDataToRelay                     // a data packet on the first leg of a relayed path
	PacketDataFromRelay                   // a data packet on the second leg of a relayed path
	PacketPathProbe                       // a data packet of path MTU discovery, which is not a loss or delay sample
)

// IsHandshake reports whether t carries a Noise message.
func (t PacketType) IsHandshake() bool { return t == PacketInitiation || t == PacketResponse }

func decodePacketType(firstByte byte) PacketType { return PacketType(firstByte >> 4 & 7) }

// IsUrgent reports whether packet asks the receiver to wake on arrival. It reads only the first byte.
func IsUrgent(packet []byte) bool { return len(packet) > 0 && packet[0]&UrgentFlag != 0 }

// GetUrgency is IsUrgent as a mesh.Urgency.
func GetUrgency(packet []byte) mesh.Urgency {
	if IsUrgent(packet) {
		return mesh.Urgent
	}
	return mesh.Routine
}

// IsData reports whether packet belongs to the data plane. It reads only the first byte.
func IsData(packet []byte) bool { return len(packet) > 0 && decodePacketType(packet[0]) >= PacketData }

// PacketHeader starts every packet.
//
//	byte 0:    urgent (1 bit), type (3 bits), sender's uplink (2 bits), receiver's uplink (2 bits)
//	bytes 1-3: sender's site ID
type PacketHeader struct {
	Sender         mesh.SiteID
	Type           PacketType
	Urgency        mesh.Urgency
	SenderUplink   mesh.UplinkIndex
	ReceiverUplink mesh.UplinkIndex
}

// NewPacketHeader returns the header of a packet that sender sends on path.
func NewPacketHeader(packetType PacketType, sender mesh.SiteID, path mesh.Path, urgency mesh.Urgency) PacketHeader {
	return PacketHeader{Sender: sender, Type: packetType, Urgency: urgency, SenderUplink: path.Local, ReceiverUplink: path.Remote}
}

// ParsePacketHeader decodes the start of packet.
func ParsePacketHeader(packet []byte) (header PacketHeader, ok bool) {
	if len(packet) < packetHeaderSize {
		return PacketHeader{}, false
	}
	header = PacketHeader{Sender: decodePacketSiteID(packet[1:]), Type: decodePacketType(packet[0])}
	header.SenderUplink, header.ReceiverUplink = decodeUplinkPair(packet[0])
	header.Urgency = GetUrgency(packet)
	return header, true
}

// Tunnel returns the direct path between the header's uplinks, as the receiver sees it.
func (h PacketHeader) Tunnel() mesh.Path {
	return mesh.Path{Site: h.Sender, Local: h.ReceiverUplink, Remote: h.SenderUplink}
}

func appendPacketHeader(packet []byte, header PacketHeader) []byte {
	firstByte := byte(header.Type)<<4 | encodeUplinkPair(header.SenderUplink, header.ReceiverUplink)
	if header.Urgency == mesh.Urgent {
		firstByte |= UrgentFlag
	}
	return appendPacketSiteID(append(packet, firstByte), header.Sender)
}

// SessionHeader starts a packet that a session's keys protect.
//
//	PacketHeader (4), key ID (1), counter (4)
type SessionHeader struct {
	PacketHeader
	KeyID   uint8  // chosen by the receiver; distinguishes its sessions with the sender
	Counter uint32 // counts the session's packets of this type on this path, from 0
}

// AppendSessionHeader appends the encoding of header to packet.
func AppendSessionHeader(packet []byte, header SessionHeader) []byte {
	return binary.BigEndian.AppendUint32(append(appendPacketHeader(packet, header.PacketHeader), header.KeyID), header.Counter)
}

// ParseSessionHeader decodes the start of packet, which must also have room for a tag.
func ParseSessionHeader(packet []byte) (header SessionHeader, ok bool) {
	if len(packet) < SessionHeaderSize+TagSize {
		return SessionHeader{}, false
	}
	header.PacketHeader, _ = ParsePacketHeader(packet)
	header.KeyID = packet[packetHeaderSize]
	header.Counter = binary.BigEndian.Uint32(packet[packetHeaderSize+1:])
	return header, true
}

// Nonce is the AEAD nonce of a session packet. It is not transmitted.
type Nonce [12]byte

// NewNonce returns the nonce of a packet on path, as the sender sees it. Each
// packet type and path has its own nonce space, so each can have its own
// counter, and a packet fails authentication on any other path than its own.
func NewNonce(packetType PacketType, path mesh.Path, counter uint32) Nonce {
	nonce := Nonce{byte(packetType), encodeUplinkPair(path.Local, path.Remote), encodeUplinkPair(path.RelayIn, path.RelayOut)}
	binary.BigEndian.PutUint32(nonce[4:], uint32(path.Relay))
	binary.BigEndian.PutUint32(nonce[8:], counter)
	return nonce
}

// SetupPacket is a packet that a key derived from the two sites' static keys authenticates.
//
//	PacketHeader (4), lowest version (1), highest version (1), body, tag (16)
type SetupPacket struct {
	PacketHeader
	Versions      VersionRange // of the sender
	Body          []byte
	Authenticated []byte // everything before the tag
	Tag           []byte
}

// AppendSetupPacket appends a setup packet without its tag to packet.
func AppendSetupPacket(packet []byte, header PacketHeader, versions VersionRange, body []byte) []byte {
	return append(append(appendPacketHeader(packet, header), versions.Lowest, versions.Highest), body...)
}

// ParseSetupPacket splits packet into its parts, which alias it.
func ParseSetupPacket(packet []byte) (setup SetupPacket, ok bool) {
	if len(packet) <= setupHeaderSize+TagSize || len(packet) > MaxSetupPacketSize {
		return SetupPacket{}, false
	}
	setup.PacketHeader, _ = ParsePacketHeader(packet)
	setup.Versions = VersionRange{Lowest: packet[packetHeaderSize], Highest: packet[packetHeaderSize+1]}
	if setup.Versions.Lowest < FirstNegotiatedVersion {
		setup.Versions.Highest = setup.Versions.Lowest
	}
	setup.Authenticated, setup.Tag = packet[:len(packet)-TagSize], packet[len(packet)-TagSize:]
	setup.Body = setup.Authenticated[setupHeaderSize:]
	return setup, true
}

func encodeUplinkPair(first, second mesh.UplinkIndex) byte { return byte(first&3)<<2 | byte(second&3) }

func decodeUplinkPair(value byte) (first, second mesh.UplinkIndex) {
	return mesh.UplinkIndex(value >> 2 & 3), mesh.UplinkIndex(value & 3)
}

func appendPacketSiteID(packet []byte, site mesh.SiteID) []byte {
	return append(packet, byte(site>>16), byte(site>>8), byte(site))
}

func decodePacketSiteID(data []byte) mesh.SiteID {
	return mesh.SiteID(data[0])<<16 | mesh.SiteID(data[1])<<8 | mesh.SiteID(data[2])
}
