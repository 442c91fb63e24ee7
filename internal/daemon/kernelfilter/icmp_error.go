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
	if !f.includesPrefix(prefix) {
		return nil
	}
	size, mask := uint32(f.addressSize), net.CIDRMask(prefix.Bits(), 8*f.addressSize)
	return clause{
		f.loadQuotedDestination(),
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: size, Mask: mask, Xor: make([]byte, size)},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: prefix.Addr().AsSlice()},
	}
}

// addErrorRules keeps the host's ICMP errors that quote the mesh's payload off the uplinks, whatever their addresses:
// those about a packet from the mesh, those for a LAN host, and those that quote a packet to another site.
func (b *rulesetBuilder) addErrorRules(f *family, egress *nftables.Chain, to destinations, classes []boundary[Class]) {
	chain := b.addRegularChain(f, "errors")
	for _, messageType := range f.icmpErrorTypes {
		b.addRule(egress, f.matchICMPType(messageType), clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain.Name}})
	}
	for _, toRemote := range []clause{to.shared, to.defaultRoute} {
		if toRemote != nil { // An anonymous set must be used by exactly one rule.
			b.addRule(chain, toRemote, b.matchQuotedRanges(f, listBoundaries(newMembers(b.spec.OwnPrefixes), f.addressSize)), discardPacket)
		}
	}
	resumeEgress := clause{&expr.Verdict{Kind: expr.VerdictReturn}}
	for _, address := range b.spec.UplinkAddresses {
		b.addRule(chain, f.matchQuotedDestination(address), resumeEgress)
	}
	b.addRule(chain, to.local, discardPacket)
	// The mesh's exit to the Internet needs its errors for path MTU discovery.
	b.addRule(chain, f.matchAddress(f.destinationOffset, b.addSet(f, "exit", newMembers(b.spec.ExitPrefixes))), resumeEgress)
	isRemote := func(class Class) bool { return class != ClassUnrestricted && class != ClassLocal }
	b.addRule(chain, b.matchQuotedRanges(f, selectBoundaries(classes, isRemote)), discardPacket)
}

// matchQuotedRanges uses an anonymous set, so that nft can load the saved rule. It returns nil if the set would be empty.
func (b *rulesetBuilder) matchQuotedRanges(f *family, boundaries []boundary[bool]) clause {
	keyType := nftables.TypeInteger
	keyType.Bytes = uint32(f.addressSize)
	set := b.addIntervals(&nftables.Set{Anonymous: true, Constant: true, KeyType: keyType}, boundaries)
	if set == nil {
		return nil
	}
	return clause{f.loadQuotedDestination(), &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}}
}

func (f *family) loadQuotedDestination() expr.Any {
	offset := uint32(icmpHeaderSize + f.destinationOffset)
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(f.addressSize)}
}
