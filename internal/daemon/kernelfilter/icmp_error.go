package kernelfilter

import (
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// matchQuotedDestination returns nil for a prefix of another family. It uses no set, because
// nft cannot load a saved rule that looks up a raw field in a set of addresses.
func (f *family) matchQuotedDestination(prefix netip.Prefix) clause {
	if prefix.Addr().BitLen() != 8*f.addressSize {
		return nil
	}
	size, mask := uint32(f.addressSize), net.CIDRMask(prefix.Bits(), 8*f.addressSize)
	return clause{
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: uint32(icmpHeaderSize + f.destinationOffset), Len: size},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: size, Mask: mask, Xor: make([]byte, size)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: prefix.Addr().AsSlice()},
	}
}

// addErrorRules drops the host's ICMP errors that quote the mesh's payload, which are no underlay traffic whatever their addresses:
// those about a packet from the mesh, and those to a LAN host that a route or a rule sends to an uplink.
func (b *rulesetBuilder) addErrorRules(f *family, egress *nftables.Chain, toShared, toDefault, toLocal clause) {
	errorChain := b.conn.AddChain(&nftables.Chain{Table: ownTable, Name: "errors_" + f.name})
	for _, messageType := range f.icmpErrorTypes {
		b.addRule(egress, f.matchICMPType(messageType), clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: errorChain.Name}})
	}
	for _, prefix := range b.spec.OwnPrefixes {
		b.addRule(errorChain, toShared, f.matchQuotedDestination(prefix), discardPacket)
		b.addRule(errorChain, toDefault, f.matchQuotedDestination(prefix), discardPacket)
	}
	for _, subnet := range b.spec.UplinkSubnets {
		b.addRule(errorChain, f.matchQuotedDestination(subnet), clause{&expr.Verdict{Kind: expr.VerdictReturn}})
	}
	for _, name := range b.spec.Uplinks {
		b.addRule(errorChain, matchInterface(expr.MetaKeyOIFNAME, name), toLocal, discardPacket)
	}
}
