package kernelfilter

import (
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// DNSTable passes the DNS answers for the LANs to the process, so that it knows their addresses before any client does.
// It is in the calling thread's network namespace, and is not safe for concurrent use.
type DNSTable struct{ processTable }

var dnsTable = newProcessTable("dns")

// Install selects the packets from port 53 of resolvers that leave by an interface with one of lanIndexes. It keeps the chain in its hook.
func (t *DNSTable) Install(resolvers []netip.Prefix, lanIndexes []int) error {
	return t.update(dnsTable, func(b *rulesetBuilder) {
		b.conn.AddTable(b.table)
		// The replies of a masqueraded connection have the resolver's address again by then.
		postrouting := b.addChain("answers", nftables.ChainHookPostrouting, priorityLast-1)
		sources, outputs := b.addNamedChain("resolvers"), b.addNamedChain("lans")
		b.conn.FlushTable(b.table)
		for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
			b.addRule(postrouting, matchPort(protocol, sourcePortOffset, dnsPort), goToChain(sources))
		}
		for f := range iterateFamilies {
			for _, prefix := range resolvers {
				b.addRule(sources, f.matchPrefix(f.sourceOffset, prefix), goToChain(outputs))
			}
		}
		for _, index := range lanIndexes {
			b.addRule(outputs, matchMeta(expr.MetaKeyOIF, encodeNative(uint32(index))...), queuePacket(DNSQueue))
		}
	})
}
