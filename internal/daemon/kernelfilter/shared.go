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
	dhcpv6ClientPort = 546

	tcpFlagsOffset         = 13
	tcpFlagSYN, tcpFlagACK = 0x02, 0x10
)

// matchTCPContinuation matches every TCP segment but the one that opens a connection.
var matchTCPContinuation = append(matchMeta(expr.MetaKeyL4PROTO, unix.IPPROTO_TCP),
	&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: tcpFlagsOffset, Len: 1},
	&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 1, Mask: []byte{tcpFlagSYN | tcpFlagACK}, Xor: []byte{0}},
	&expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: []byte{tcpFlagSYN}})

// addSharedRules drops the host's packets to a shared prefix, other than those to an endpoint, DHCP, DNS to a carrier's resolver, and replies.
// An uplink's address as the source shows nothing here: a rule that diverts a packet of the mesh also selects that address.
func (b *rulesetBuilder) addSharedRules(f *family, egress *nftables.Chain, toShared, fromOwn clause) {
	if toShared == nil {
		return
	}
	chain := b.conn.AddChain(&nftables.Chain{Table: ownTable, Name: "to_shared_" + f.name})
	resumeEgress := clause{&expr.Verdict{Kind: expr.VerdictReturn}}
	b.addRule(egress, toShared, clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain.Name}})
	b.addRule(chain, f.matchAddress(f.destinationOffset, b.addSet(f, "endpoints", newMembers(b.spec.SharedEndpoints))), resumeEgress)
	for _, port := range []uint16{dhcpClientPort, dhcpv6ClientPort} {
		b.addRule(chain, matchUDPSourcePort(port), resumeEgress)
	}
	toResolver := f.matchAddress(f.destinationOffset, b.addSet(f, "resolvers", newMembers(b.spec.SharedResolvers)))
	for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		b.addRule(chain, toResolver, matchPort(protocol, destinationPortOffset, dnsPort), resumeEgress)
	}
	b.addRule(chain, fromOwn, discardPacket) // Such a reply answers a packet from the mesh.
	b.addRule(chain, matchTCPContinuation, resumeEgress)
	b.addRule(chain, matchUDPSourcePort(snmpAgentPort), resumeEgress)
	for _, messageType := range slices.Concat(f.icmpErrorTypes, []byte{f.echoReplyType}) {
		b.addRule(chain, f.matchICMPType(messageType), resumeEgress)
	}
	b.addRule(chain, discardPacket)
}
