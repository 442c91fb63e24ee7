package kernelfilter

import (
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// matchQuotedDestination returns nil for a prefix of another family. It uses no named set, because
// nft cannot load a saved rule that looks up a raw field in one.
func (f *family) matchQuotedDestination(prefix netip.Prefix) clause {
	if prefix.Addr().BitLen() != 8*f.addressSize {
		return nil
	}
	size, mask := uint32(f.addressSize), net.CIDRMask(prefix.Bits(), 8*f.addressSize)
	return clause{
		f.loadQuotedDestination(),
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: size, Mask: mask, Xor: make([]byte, size)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: prefix.Addr().AsSlice()},
	}
}

// addErrorRules drops the host's ICMP errors that quote the mesh's payload, which are no underlay traffic whatever their addresses:
// those about a packet from the mesh, and those on an uplink that are for a LAN host or quote a packet to another site.
func (b *rulesetBuilder) addErrorRules(f *family, egress *nftables.Chain, toShared, toDefault, toLocal clause) {
	errorChain := b.conn.AddChain(&nftables.Chain{Table: ownTable, Name: "errors_" + f.name})
	for _, messageType := range f.icmpErrorTypes {
		b.addRule(egress, f.matchICMPType(messageType), clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: errorChain.Name}})
	}
	for _, prefix := range b.spec.OwnPrefixes {
		b.addRule(errorChain, toShared, f.matchQuotedDestination(prefix), discardPacket)
		b.addRule(errorChain, toDefault, f.matchQuotedDestination(prefix), discardPacket)
	}
	resumeEgress := clause{&expr.Verdict{Kind: expr.VerdictReturn}}
	for _, address := range b.spec.UplinkAddresses {
		b.addRule(errorChain, f.matchQuotedDestination(address), resumeEgress)
	}
	uplinkChain := b.conn.AddChain(&nftables.Chain{Table: ownTable, Name: "uplink_errors_" + f.name})
	for _, name := range b.spec.Uplinks {
		b.addRule(errorChain, matchInterface(expr.MetaKeyOIFNAME, name), clause{&expr.Verdict{Kind: expr.VerdictGoto, Chain: uplinkChain.Name}})
	}
	b.addRule(uplinkChain, toLocal, discardPacket)
	// The mesh's exit to the Internet needs its errors for path MTU discovery.
	b.addRule(uplinkChain, f.matchAddress(f.destinationOffset, b.addSet(f, "exit", newMembers(b.spec.ExitPrefixes))), resumeEgress)
	b.addRule(uplinkChain, b.matchQuotedRemote(f), discardPacket)
}

// matchQuotedRemote matches an error about a packet to another site. The set is anonymous, so that nft can load the saved rule.
func (b *rulesetBuilder) matchQuotedRemote(f *family) clause {
	members := make(map[netip.Prefix]bool, len(b.spec.Classes))
	for prefix, class := range b.spec.Classes {
		members[prefix] = class == ClassExclusive || class == ClassShared || class == ClassDefault
	}
	for _, prefixes := range b.spec.Exceptions {
		for _, prefix := range prefixes {
			members[prefix] = false
		}
	}
	keyType := nftables.TypeInteger
	keyType.Bytes = uint32(f.addressSize)
	set := b.addIntervals(f, &nftables.Set{Anonymous: true, Constant: true, KeyType: keyType}, members)
	if set == nil {
		return nil
	}
	return clause{f.loadQuotedDestination(), &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}}
}

func (f *family) loadQuotedDestination() expr.Any {
	offset := uint32(icmpHeaderSize + f.destinationOffset)
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(f.addressSize)}
}
