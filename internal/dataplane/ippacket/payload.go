package ippacket

import "pathmesh.example/pathmesh/internal/config/policy"

// GetTransportPayload returns what follows the UDP or TCP header of packet, which h describes, and nil for any other packet.
func (h *Header) GetTransportPayload(packet []byte) []byte {
	segment := packet[h.payloadOffset:]
	switch {
	case h.IsLaterFragment:
	case h.Tuple.Protocol == policy.ProtocolUDP && len(segment) >= udpHeaderSize:
		return segment[udpHeaderSize:]
	case h.Tuple.Protocol == policy.ProtocolTCP && len(segment) >= tcpHeaderSize:
		return segment[min(int(segment[12]>>4)*4, len(segment)):]
	}
	return nil
}
