package kernelfilter

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// digest identifies what the kernel reports for a part of the ruleset, without the values of its counters.
// An error is a part of that report, so a deleted table has another digest too.
type digest [sha256.Size]byte

// maxDigestedPrefixCount limits the sets that are read back, because the time of a dump grows with the square of their size: 5 s for 100,000.
const maxDigestedPrefixCount = 4096

// digestTable covers the flags and the chains of ownTable. It covers the elements of the sets too, unless spec is large.
func digestTable(conn *nftables.Conn, spec Spec) digest {
	table, hasher := ownTable, sha256.New()
	installed, err := conn.ListTableOfFamily(table.Name, table.Family)
	if fmt.Fprintln(hasher, err); err == nil {
		fmt.Fprintln(hasher, installed.Flags)
	}
	chains, err := conn.ListChainsOfTableFamily(table.Family)
	fmt.Fprintln(hasher, err)
	for _, chain := range chains {
		if chain.Table.Name == table.Name {
			hashChain(conn, hasher, chain)
		}
	}
	if len(spec.Classes)+len(spec.SharedEndpoints) > maxDigestedPrefixCount {
		return digest(hasher.Sum(nil))
	}
	sets, err := conn.GetSets(table)
	fmt.Fprintln(hasher, err)
	for _, set := range sets {
		if set.HasTimeout { // Packets change it.
			continue
		}
		elements, err := conn.GetSetElements(set)
		fmt.Fprintln(hasher, set.Name, err)
		slices.SortFunc(elements, func(a, b nftables.SetElement) int { return bytes.Compare(a.Key, b.Key) })
		for _, element := range elements {
			hasher.Write(element.Key)
		}
	}
	return digest(hasher.Sum(nil))
}

// digestChains covers baseChains and the chains that their rules lead to, but not the elements of sets.
func digestChains(conn *nftables.Conn, baseChains []*nftables.Chain) digest {
	hasher := sha256.New()
	for _, base := range baseChains {
		names := hashChain(conn, hasher, base)
		for index := 0; index < len(names); index++ {
			if slices.Index(names, names[index]) == index {
				names = append(names, hashChain(conn, hasher, &nftables.Chain{Table: base.Table, Name: names[index]})...)
			}
		}
	}
	return digest(hasher.Sum(nil))
}

// hashChain returns the names of the chains to which the rules of chain jump.
func hashChain(conn *nftables.Conn, hasher hash.Hash, chain *nftables.Chain) (targetNames []string) {
	rules, err := conn.GetRules(chain.Table, chain)
	fmt.Fprintln(hasher, chain.Table.Name, chain.Name, dropsByDefault(chain), len(rules), err)
	for _, rule := range rules {
		for _, expression := range rule.Exprs {
			switch expression := expression.(type) {
			case *expr.Counter, *expr.Quota:
				continue
			case *expr.Verdict:
				if expression.Chain != "" {
					targetNames = append(targetNames, expression.Chain)
				}
			}
			encoded, _ := expr.Marshal(byte(chain.Table.Family), expression)
			hasher.Write(encoded)
		}
	}
	return targetNames
}
