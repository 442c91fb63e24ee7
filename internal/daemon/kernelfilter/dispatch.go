package kernelfilter

import (
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// This file has the chains and maps that send a packet to the rules of its interface.

func (b *rulesetBuilder) addNamedChain(name string) *nftables.Chain {
	return b.conn.AddChain(&nftables.Chain{Table: b.table, Name: name})
}

func jumpToChain(chain *nftables.Chain) clause {
	return clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain.Name}}
}

func (b *rulesetBuilder) addInterfaceRules(chain *nftables.Chain, key expr.MetaKey, names []string, clauses ...clause) {
	for _, name := range names {
		b.addRule(chain, append([]clause{matchInterface(key, name)}, clauses...)...)
	}
}

// addDispatch returns the statement that continues in a chain of the interface's segment, which addRules fills.
// It drops the packets of a closed interface, and passes over those of the default segment.
func (b *rulesetBuilder) addDispatch(name string, key expr.MetaKey, addRules func(*Segment, *nftables.Chain)) clause {
	return b.addInterfaceMap(name, key, func(segment *Segment) clause {
		chain := b.addNamedChain(fmt.Sprint(name, "_segment_", segment.ID))
		addRules(segment, chain)
		return goToChain(chain)
	})
}

// addInterfaceVerdicts is addDispatch with one verdict for all segments.
func (b *rulesetBuilder) addInterfaceVerdicts(name string, key expr.MetaKey, verdict clause) clause {
	return b.addInterfaceMap(name, key, func(*Segment) clause { return verdict })
}

func (b *rulesetBuilder) addInterfaceMap(name string, key expr.MetaKey, selectVerdict func(*Segment) clause) clause {
	var elements []nftables.SetElement
	addElements := func(interfaceNames []string, verdict clause) {
		for _, interfaceName := range interfaceNames {
			elements = append(elements, nftables.SetElement{Key: padInterfaceName(interfaceName), VerdictData: verdict[0].(*expr.Verdict)})
		}
	}
	addElements(b.spec.ClosedInterfaces, discardPacket)
	for index := range b.spec.Segments {
		addElements(b.spec.Segments[index].listInterfaces(), selectVerdict(&b.spec.Segments[index]))
	}
	set := &nftables.Set{
		Table: b.table, Name: name + "_by_interface", IsMap: true, Size: uint32(2 * len(elements)), // With a size, the kernel selects a faster hash table.
		KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian, DataType: nftables.TypeVerdict,
	}
	_ = b.conn.AddSet(set, elements)
	// A packet of the default segment meets ten such maps. A few comparisons cost it less than one lookup.
	const maxComparisonCount = 3
	statement, defaultNames := clause{&expr.Meta{Key: key, Register: register}}, append([]string{b.spec.DeviceName}, b.spec.LANs...)
	for _, defaultName := range defaultNames[:min(len(defaultNames), maxComparisonCount)] {
		padded := padInterfaceName(defaultName)
		if !slices.ContainsFunc(elements, func(element nftables.SetElement) bool { return slices.Equal(element.Key, padded) }) {
			statement = append(statement, &expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: padded}, statement[0])
		}
	}
	return append(statement,
		&expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID, IsDestRegSet: true, DestRegister: unix.NFT_REG_VERDICT})
}
