package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// TupleKey is a comparable 5-tuple with its segment. Its source is the local host. The zero value means "no tuple".
type TupleKey mesh.ConnectionKey

// NewTupleKey returns the key of tuple in the default segment. It drops IPv6 zones.
func NewTupleKey(tuple policy.FiveTuple) TupleKey {
	return TupleKey(mesh.NewConnectionKey(mesh.DefaultSegment, uint8(tuple.Protocol), tuple.Source, tuple.Destination))
}

// InSegment returns k in segment, unless it is zero.
func (k TupleKey) InSegment(segment mesh.SegmentID) TupleKey {
	if !k.IsZero() {
		k.Segment = segment
	}
	return k
}

// IsZero reports whether k means "no tuple".
func (k TupleKey) IsZero() bool { return k == TupleKey{} }

// FiveTuple returns the tuple that k denotes.
func (k TupleKey) FiveTuple() policy.FiveTuple {
	key := mesh.ConnectionKey(k)
	return policy.FiveTuple{Source: key.LocalEndpoint(), Destination: key.RemoteEndpoint(), Protocol: policy.Protocol(k.Protocol)}
}

// isForeignTuple reports whether the remote address of key belongs to the mesh, but not to site.
func (t *Table) isForeignTuple(site mesh.SiteID, key mesh.ConnectionKey) bool {
	routes, address := t.options.GetRoutes(key.Segment), key.RemoteEndpoint().Addr()
	if routes.OwnsAddress(site, address) {
		return false
	}
	_, isRouted := routes.LookupDestination(address)
	return isRouted
}
