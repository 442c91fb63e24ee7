package conntrack

import "pathmesh.example/pathmesh/internal/dataplane/ippacket"

// TCP is followed only as far as is needed to tell when a connection has ended. No segment is dropped for its state.

// tcpSequences holds the numbers of each sender's last segment.
type tcpSequences struct {
	next, acknowledged [2]uint32
	initial            uint32 // of the SYN that opened the connection
}

// tcpFlags holds, for each sender, the flags of all of its segments.
type tcpFlags [2]ippacket.TCPFlags

// hasEnded reports whether the connection was reset, or closed in both directions.
func (f tcpFlags) hasEnded() bool {
	return (f[senderLocal]|f[senderRemote])&ippacket.FlagRST != 0 || f[senderLocal]&f[senderRemote]&ippacket.FlagFIN != 0
}

// isRefused reports whether a reset has answered the SYN.
func (f tcpFlags) isRefused() bool {
	return f.hasEnded() && (f[senderLocal] == ippacket.FlagSYN || f[senderRemote] == ippacket.FlagSYN)
}

// isEstablished reports whether the client has completed the handshake, which one with a forged address cannot.
func (f tcpFlags) isEstablished(client sender) bool {
	return f[client]&ippacket.FlagACK != 0 && f[1-client]&ippacket.FlagACK != 0
}

func (c *connection) recordSegment(from sender, header *ippacket.Header) {
	if header.TCPFlags&ippacket.FlagRST != 0 {
		if !c.isResetAcceptable(from, header) {
			return
		}
	} else {
		c.tcp.next[from] = header.TCPNextSequence
		if header.TCPFlags&ippacket.FlagACK != 0 {
			c.tcp.acknowledged[from] = header.TCPAcknowledgment
		}
	}
	c.tcpFlags[from] |= header.TCPFlags
}

// isResetAcceptable reports whether the receiver would accept a RST. It ignores or challenges any other (RFC 9293, RFC 5961).
func (c *connection) isResetAcceptable(from sender, header *ippacket.Header) bool {
	to := 1 - from
	if c.tcpFlags[to] == ippacket.FlagSYN {
		return header.TCPFlags&ippacket.FlagACK != 0 && header.TCPAcknowledgment == c.tcp.next[to]
	}
	return c.tcpFlags[from] != 0 && header.TCPSequence == c.tcp.next[from] ||
		c.tcpFlags[to]&ippacket.FlagACK != 0 && header.TCPSequence == c.tcp.acknowledged[to]
}

// isReplacedBy reports whether a packet that is never a reply opens a new connection with the tuple of c.
// Otherwise it is a retransmission or a further echo request, or both hosts are opening the connection at once.
func (c *connection) isReplacedBy(from sender, header *ippacket.Header) bool {
	switch {
	case !c.isOpened:
		return true
	case from == c.getFirstSender():
		return c.isTCP() && (header.TCPSequence != c.tcp.initial || c.tcpFlags.hasEnded())
	}
	return c.hasFlags(flagDenied) || c.isTCP() && c.tcpFlags.hasEnded()
}
