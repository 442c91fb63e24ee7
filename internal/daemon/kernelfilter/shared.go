package kernelfilter

import (
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const (
	dnsPort          = 53
	dhcpClientPort   = 68
	snmpAgentPort    = 161
	bgpPort          = 179
	dhcpv6ClientPort = 546

	tcpFlagsOffset         = 13
	tcpFlagSYN, tcpFlagACK = 0x02, 0x10
)

// matchTCPContinuation matches every TCP segment but the one that opens a connection.
var matchTCPContinuation = append(matchMeta(expr.MetaKeyL4PROTO, unix.IPPROTO_TCP),
	&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: tcpFlagsOffset, Len: 1},
	&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 1, Mask: []byte{tcpFlagSYN | tcpFlagACK}, Xor: []byte{0}},
	&expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: []byte{tcpFlagSYN}})

// addSharedRules drops the host's packets to a shared or a local prefix. Where the prefix may contain underlay
// addresses, it passes those to an endpoint, DHCP, DNS and BGP to Spec.SharedResolvers, and replies, if they come from an uplink's address.
// That source alone shows nothing here: a rule that diverts a packet of the mesh also selects that address.
func (b *rulesetBuilder) addSharedRules(f *family, egress *nftables.Chain, to destinations, fromOwn, fromUplink clause) {
	toSharedLocal := f.matchAddress(f.destinationOffset, b.addSet(f, "shared_local", newMembers(b.spec.SharedLocalPrefixes)))
	requests, replies := b.listUnderlayRequests(f), f.listReplies()
	shared, local, underlay := b.addRegularChain(f, "to_shared"), b.addRegularChain(f, "to_local"), b.addRegularChain(f, "underlay")
	b.addRule(egress, to.shared, goToChain(shared))
	b.addRule(egress, to.local, goToChain(local))
	for _, request := range requests {
		b.addRule(shared, request, goToChain(underlay))
		b.addRule(local, toSharedLocal, request, goToChain(underlay))
	}
	b.addRule(shared, fromOwn, discardPacket) // Such a reply answers a packet from the mesh.
	for _, reply := range replies {
		b.addRule(shared, reply, goToChain(underlay))
		b.addRule(local, toSharedLocal, reply, goToChain(underlay))
	}
	b.addRule(shared, discardPacket)
	b.addRule(local, discardPacket)
	b.addRule(underlay, fromUplink, acceptPacket)
	b.addRule(underlay, matchForeignSource, discardPacket)
}

// listUnderlayRequests may return nil clauses.
func (b *rulesetBuilder) listUnderlayRequests(f *family) []clause {
	requests := []clause{
		f.matchAddress(f.destinationOffset, b.addSet(f, "endpoints", newMembers(b.spec.SharedEndpoints))),
		matchUDPSourcePort(dhcpClientPort), matchUDPSourcePort(dhcpv6ClientPort),
	}
	if toResolver := f.matchAddress(f.destinationOffset, b.addSet(f, "resolvers", newMembers(b.spec.SharedResolvers))); toResolver != nil {
		for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
			requests = append(requests, slices.Concat(toResolver, matchPort(protocol, destinationPortOffset, dnsPort)))
		}
		// A gateway that is catching up may need its router's routes to reach the replicas.
		requests = append(requests, slices.Concat(toResolver, matchPort(unix.IPPROTO_TCP, destinationPortOffset, bgpPort)))
	}
	return requests
}

func (f *family) listReplies() []clause {
	replies := []clause{matchTCPContinuation, matchUDPSourcePort(snmpAgentPort)}
	for _, messageType := range slices.Concat(f.icmpErrorTypes, []byte{f.echoReplyType}) {
		replies = append(replies, f.matchICMPType(messageType))
	}
	return replies
}
