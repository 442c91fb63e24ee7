package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A client may send a tuple to a site that does not own its address. When that site returns the flow after a restart, its word
// is no proof: it could capture another site's traffic. So the tuple is unverified until a client opens it with that destination.

// decodeRestoredTuple returns the tuple of a restore record in one of its results, or in neither.
func (t *Table) decodeRestoredTuple(peer *peer, record *wire.FlowRecord) (verified, unverified TupleKey) {
	if verified = t.decodeTuple(peer, record); !verified.IsZero() || TupleKey(record.Tuple).IsZero() {
		return verified, TupleKey{}
	}
	tuple := NewTupleKey(TupleKey(record.Tuple).FiveTuple().Reverse())
	if reopened := t.tuples.find(tuple); reopened != nil && reopened.state != stateInbound {
		isRequested := reopened.path.Site == peer.site
		if classify := t.classifiers[reopened]; classify != nil {
			destination, _ := classify(t.config)
			isRequested = t.isSiteOf(destination, peer.site)
		}
		if isRequested {
			return tuple, TupleKey{}
		}
	}
	if t.tuples.findUnverified(tuple, func(other *Flow) bool { return other.path.Site == peer.site }) != nil {
		return TupleKey{}, TupleKey{}
	}
	return TupleKey{}, tuple
}

func (t *Table) isSiteOf(destination mesh.Destination, site mesh.SiteID) bool {
	service := t.config.Service(destination.Service)
	return destination.Site == site || service != nil && slices.Contains(service.Sites, site)
}

// verifyTuple gives tuple to the flow that was restored with it for destination, unless another flow has it.
func (t *Table) verifyTuple(tuple TupleKey, destination mesh.Destination) {
	flow := t.tuples.findUnverified(tuple, func(flow *Flow) bool {
		return flow.service == destination.Service && t.isSiteOf(destination, flow.path.Site)
	})
	if flow != nil && t.tuples.find(tuple) == nil {
		flow.tuple.isUnverified = false
	}
}
