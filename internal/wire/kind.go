package wire

// Kind groups the control datagrams that serve one purpose.
type Kind uint8

// The kinds.
const (
	KindProbe   Kind = iota // a scheduled probe, a notice or a reply
	KindRequest             // a probe that needs an immediate reply
	KindLegs
	KindCongestion
	KindFlow
	KindRelay     // a packet on one leg of a relayed path
	KindSetup     // a ping, a signal or a report of an endpoint
	KindHandshake // a setup packet, or a packet of an unknown session
	KindTransfer  // of the configuration or of a query
	// KindCount is the number of kinds.
	KindCount
)

func (k Kind) String() string {
	return [KindCount]string{"probe", "request", "legs", "congestion", "flow", "relay", "setup", "handshake", "transfer"}[k]
}

// Kind returns the kind of a datagram with a message of type t.
func (t MessageType) Kind() Kind {
	switch t {
	case MessageProbeRequest:
		return KindRequest
	case MessageRelayRequest, MessageRelayDelivery:
		return KindRelay
	case MessageFragment, MessageFragmentAck:
		return KindTransfer
	}
	switch t.Protocol() {
	case ProtocolTransport:
		return KindSetup
	case ProtocolProbe:
		return KindProbe
	case ProtocolLinkState:
		return KindLegs
	case ProtocolRate:
		return KindCongestion
	case ProtocolFlow, ProtocolPathGroup:
		return KindFlow
	}
	return KindTransfer
}
