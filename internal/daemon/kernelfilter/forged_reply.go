package kernelfilter

import (
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// The replies of all masqueraded connections are in the default zone. So a host of any segment could send a packet that the kernel
// takes for one, such as a reset. The filter would drop it, but only after it has changed the connection's state.

var skipTracking = clause{&expr.Notrack{}}

// addForgedReplyRules keeps a packet untracked if it has the addresses of such a reply, and arrives by another interface than those do.
func (b *rulesetBuilder) addForgedReplyRules(tracking *nftables.Chain) {
	if len(b.spec.Breakout.Segments) > 0 {
		chain := b.addNamedChain("to_uplink_address")
		for f := range iterateFamilies {
			toUplink := f.matchAddress(f.destinationOffset, b.addSet(f, "masquerading", newMembers(b.spec.UplinkAddresses)))
			b.addRule(tracking, toUplink, f.matchAddress(f.sourceOffset, b.internetSets[f]), jumpToChain(chain))
		}
		b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, b.spec.LANs, skipTracking, acceptPacket)
		b.addRule(chain, b.addInterfaceVerdicts("forged", expr.MetaKeyIIFNAME, goToChain(b.addUntrackedChain())))
	}
	if len(b.spec.Exports) == 0 {
		return
	}
	chain := b.addNamedChain("from_shared_service")
	var exported []netip.Prefix
	for _, export := range b.spec.Exports {
		exported = append(exported, export.Prefixes...)
		for f := range iterateFamilies {
			fromService := f.matchAddress(f.sourceOffset, b.addSet(f, fmt.Sprint("replying_", export.Segment), newMembers(export.Prefixes)))
			b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, export.LANs, fromService, returnFromChain)
		}
	}
	b.addRule(chain, matchInterface(expr.MetaKeyIIFNAME, "lo"), returnFromChain)
	b.addRule(chain, skipTracking)
	for f := range iterateFamilies {
		b.addRule(tracking, f.matchAddress(f.sourceOffset, b.addSet(f, "replying", newMembers(exported))), matchLocalDestination, jumpToChain(chain))
	}
}

func (b *rulesetBuilder) addUntrackedChain() *nftables.Chain {
	chain := b.addNamedChain("untracked")
	b.addRule(chain, skipTracking, acceptPacket)
	return chain
}
