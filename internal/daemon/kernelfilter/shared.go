package kernelfilter

import (
	"slices"
	"time"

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

	// clientTimeout exceeds the default interval of TCP's keepalive. The client's next packet restores a forgotten entry.
	clientTimeout = 3 * time.Hour
	// maxClientCount bounds the kernel's memory. Further clients get no reply.
	maxClientCount = 1 << 16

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
	if toSharedLocal != nil || slices.ContainsFunc(b.spec.ExitPrefixes, f.includesPrefix) {
		toClient := b.addClientSet(f, to)
		for index := range replies {
			replies[index] = slices.Concat(replies[index], toClient)
		}
	}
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

// addClientSet returns a match for the guarded addresses that have recently sent the host a request from outside the mesh.
// It is for a site whose prefixes contain an uplink's address: the mesh reaches that address too, and its replies must not leave by an uplink.
func (b *rulesetBuilder) addClientSet(f *family, to destinations) clause {
	set := &nftables.Set{
		Table: b.table, Name: "clients_" + f.name, KeyType: f.addressType, Dynamic: true, HasTimeout: true, Timeout: clientTimeout, Size: maxClientCount,
	}
	_ = b.conn.AddSet(set, nil)
	input, record := b.addChain("input_"+f.name, nftables.ChainHookInput, priorityLast), b.addRegularChain(f, "record_client")
	b.addRule(input, b.fromDevice, acceptPacket)
	for _, request := range []clause{
		matchMeta(expr.MetaKeyL4PROTO, unix.IPPROTO_TCP), matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol),
		matchPort(unix.IPPROTO_UDP, destinationPortOffset, snmpAgentPort),
	} {
		b.addRule(input, f.matchVersion(), request, goToChain(record))
	}
	for _, sourceSet := range []*nftables.Set{to.sharedSet, to.localSet} {
		b.addRule(record, f.matchAddress(f.sourceOffset, sourceSet), clause{
			f.loadAddress(f.sourceOffset), &expr.Dynset{SrcRegKey: register, SetName: set.Name, SetID: set.ID, Operation: unix.NFT_DYNSET_OP_UPDATE},
		})
	}
	return f.matchAddress(f.destinationOffset, set)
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
