// Package routetrie is a persistent longest-prefix-match table from prefixes to destinations.
//
// It hides bart's generic types behind interfaces. With a field of such a type, every package
// that imports this one would compile all of its methods again; see journal/build-time.md.
package routetrie

import (
	"iter"
	"net/netip"

	"github.com/gaissmai/bart"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Reader is the read-only part of a bart.Table.
type Reader interface {
	OverlapsPrefix(netip.Prefix) bool
	Get(netip.Prefix) (mesh.Destination, bool)
	Lookup(netip.Addr) (mesh.Destination, bool)
	LookupPrefixLPM(netip.Prefix) (netip.Prefix, mesh.Destination, bool)
	Subnets(netip.Prefix) iter.Seq2[netip.Prefix, mesh.Destination]
	Supernets(netip.Prefix) iter.Seq2[netip.Prefix, mesh.Destination]
	AllSorted() iter.Seq2[netip.Prefix, mesh.Destination]
}

// Transaction is the part of a bart.Txn that modifies routes. Get sees the earlier modifications.
type Transaction interface {
	Get(netip.Prefix) (mesh.Destination, bool)
	Insert(netip.Prefix, mesh.Destination)
	Delete(netip.Prefix)
}

// Trie is immutable and safe for concurrent use. The zero value supports only Update, for which it is empty.
type Trie struct{ Reader }

// Update returns t with the modifications that modify makes. The result shares all
// unmodified nodes with t, so its cost depends on the modifications and not on the size of t.
func (t Trie) Update(modify func(Transaction)) Trie {
	table, isInitialized := t.Reader.(*bart.Table[mesh.Destination])
	if !isInitialized {
		table = new(bart.Table[mesh.Destination])
	}
	transaction := table.Txn()
	modify(transaction)
	return Trie{transaction.Commit()}
}
