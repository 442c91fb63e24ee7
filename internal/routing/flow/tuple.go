package flow

import (
	"hash/maphash"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// TupleKey is a comparable 5-tuple of half the size of policy.FiveTuple. The zero value means "no tuple".
type TupleKey wire.FlowTuple

// NewTupleKey returns the key of tuple. It drops IPv6 zones.
func NewTupleKey(tuple policy.FiveTuple) TupleKey {
	return TupleKey{
		Source: tuple.Source.Addr().As16(), SourcePort: tuple.Source.Port(),
		Destination: tuple.Destination.Addr().As16(), DestinationPort: tuple.Destination.Port(),
		Protocol: uint8(tuple.Protocol),
	}
}

// IsZero reports whether k means "no tuple".
func (k TupleKey) IsZero() bool { return k == TupleKey{} }

// FiveTuple returns the tuple that k denotes.
func (k TupleKey) FiveTuple() policy.FiveTuple {
	return policy.FiveTuple{
		Source:      netip.AddrPortFrom(netip.AddrFrom16(k.Source).Unmap(), k.SourcePort),
		Destination: netip.AddrPortFrom(netip.AddrFrom16(k.Destination).Unmap(), k.DestinationPort),
		Protocol:    policy.Protocol(k.Protocol),
	}
}

// maxChainLength bounds the cost of a look-up if a peer binds one tuple many times.
const maxChainLength = 16

// tupleIndex finds flows by tuple. Several flows share a tuple while the close
// of one is in flight, so flows of equal hash form a chain, newest first.
type tupleIndex struct {
	seed   maphash.Seed
	chains map[uint64]*Flow
}

type tupleEntry struct {
	next *Flow
	key  TupleKey
	// isUnverified hides the tuple from find and from Info. See restart_tuple.go.
	isUnverified bool
}

func newTupleIndex() tupleIndex {
	return tupleIndex{seed: maphash.MakeSeed(), chains: make(map[uint64]*Flow)}
}

// find returns the owned flow with key or, without one, the inbound binding that was updated last
// among those of the site that comes first in the chain. The sequence numbers of two sites cannot be compared.
func (x *tupleIndex) find(key TupleKey) *Flow {
	var newest *Flow
	for flow := x.chains[maphash.Comparable(x.seed, key)]; flow != nil; flow = flow.tuple.next {
		if flow.tuple.key != key || flow.tuple.isUnverified {
			continue
		}
		switch {
		case flow.state != stateInbound:
			return flow
		case newest == nil || flow.path.Site == newest.path.Site && flow.sequence > newest.sequence:
			newest = flow
		}
	}
	return newest
}

// findUnverified returns a flow that has key as its unverified tuple and satisfies isMatch, or nil.
func (x *tupleIndex) findUnverified(key TupleKey, isMatch func(*Flow) bool) *Flow {
	for flow := x.chains[maphash.Comparable(x.seed, key)]; flow != nil; flow = flow.tuple.next {
		if flow.tuple.isUnverified && flow.tuple.key == key && isMatch(flow) {
			return flow
		}
	}
	return nil
}

// PreferSender makes FindByTuple prefer the inbound binding of site for tuple, if there is one, until a newer one arrives.
// Two gateways on one LAN can each own a flow with the tuple, and only its packets tell which of them the LAN uses now.
func (t *Table) PreferSender(tuple policy.FiveTuple, site mesh.SiteID) {
	key := NewTupleKey(tuple)
	for flow := t.tuples.chains[maphash.Comparable(t.tuples.seed, key)]; flow != nil; flow = flow.tuple.next {
		if flow.tuple.key == key && flow.state == stateInbound && flow.path.Site == site {
			t.tuples.remove(flow)
			t.tuples.add(flow, key)
			return
		}
	}
}

// add sets the tuple of flow, which must have none.
func (x *tupleIndex) add(flow *Flow, key TupleKey) {
	hash := maphash.Comparable(x.seed, key)
	flow.tuple = &tupleEntry{key: key, next: x.chains[hash]}
	x.chains[hash] = flow
	for length, entry := 1, flow.tuple; entry.next != nil; length, entry = length+1, entry.next.tuple {
		if excess := entry.next; length >= maxChainLength && excess.state == stateInbound {
			entry.next, excess.tuple.next = excess.tuple.next, nil
			return
		}
	}
}

// remove unlinks flow if it is linked. The flow keeps its tuple.
func (x *tupleIndex) remove(flow *Flow) {
	if flow.tuple == nil {
		return
	}
	hash := maphash.Comparable(x.seed, flow.tuple.key)
	head := x.chains[hash]
	for link := &head; *link != nil; link = &(*link).tuple.next {
		if *link == flow {
			*link, flow.tuple.next = flow.tuple.next, nil
			break
		}
	}
	if head == nil {
		delete(x.chains, hash)
	} else {
		x.chains[hash] = head
	}
}
