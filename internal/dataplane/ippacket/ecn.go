package ippacket

import (
	"encoding/binary"

	"golang.org/x/net/ipv4"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// TrafficClass is the IPv4 TOS or IPv6 traffic class byte: a DSCP and an ECN field.
type TrafficClass uint8

// ECN is a value of the explicit congestion notification field (RFC 3168).
type ECN uint8

// The ECN code points.
const (
	NotECT ECN = iota
	ECT1
	ECT0
	CE
)

// NewTrafficClass combines dscp and ecn.
func NewTrafficClass(dscp policy.DSCP, ecn ECN) TrafficClass {
	return TrafficClass(dscp<<2) | TrafficClass(ecn)
}

// DSCP returns the upper six bits.
func (c TrafficClass) DSCP() policy.DSCP { return policy.DSCP(c >> 2) }

// ECN returns the lower two bits.
func (c TrafficClass) ECN() ECN { return ECN(c) & CE }

// ReadTrafficClass takes a packet that Header.Parse accepts.
func ReadTrafficClass(packet []byte) TrafficClass {
	if packet[0]>>4 == ipv4.Version {
		return TrafficClass(packet[1])
	}
	return TrafficClass(binary.BigEndian.Uint16(packet) >> 4)
}

// SetECN changes the ECN field of a packet that Header.Parse accepts, and updates an IPv4 checksum (RFC 1624).
func SetECN(packet []byte, ecn ECN) {
	if packet[0]>>4 != ipv4.Version {
		packet[1] = packet[1]&^(byte(CE)<<4) | byte(ecn)<<4
		return
	}
	previous := [2]byte{^packet[0], ^packet[1]}
	packet[1] = packet[1]&^byte(CE) | byte(ecn)
	sum := sumWords(sumWords(^binary.BigEndian.Uint16(packet[ipv4ChecksumOffset:]), previous[:]), packet[:2])
	binary.BigEndian.PutUint16(packet[ipv4ChecksumOffset:], ^sum)
}

// DecapsulateECN applies the outer header's ECN field to a packet that Header.Parse accepts (RFC 6040, section 4.2).
// Unlike there, a mark on a Not-ECT packet is ignored: its outer header was sent as Not-ECT too, which no queue may mark.
func DecapsulateECN(packet []byte, outer ECN) {
	inner := ReadTrafficClass(packet).ECN()
	if outer == CE && inner != NotECT || outer == ECT1 && inner == ECT0 {
		SetECN(packet, outer)
	}
}
