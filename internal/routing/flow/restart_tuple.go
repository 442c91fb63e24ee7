package flow

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A client may send a tuple to a site that does not own its address. When that site returns the flow after a restart, its word
// is no proof: it could capture another site's traffic. So the binding carries a proof, a MAC by the owner's key.
// A tuple that returns without a valid one, as after a change of key, is unverified until a client opens it with that destination.

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// computeTupleProof returns the proof that the local site bound tuple at site, for the flow with id. It is never 0.
func (t *Table) computeTupleProof(site mesh.SiteID, id ID, tuple TupleKey) uint64 {
	message := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(site)), uint64(id))
	return max(binary.BigEndian.Uint64(computeMAC(t.proofKey, tuple.appendBytes(message))), 1)
}

// getTupleProof returns the proof for a record of flow that carries its tuple to peer, or 0 if there is none.
func (t *Table) getTupleProof(peer *peer, flow *Flow) (proof uint64) {
	if flow.state == stateInbound {
		proof = peer.tupleProofs[flow.id]
	} else if key := flow.tuple.key; !flow.tuple.isUnverified && t.isForeignAddress(peer.site, key.FiveTuple().Destination.Addr()) {
		proof = t.computeTupleProof(peer.site, flow.id, key)
	}
	return proof
}

func (p *peer) storeTupleProof(record *wire.FlowRecord) {
	if record.TupleProof == 0 {
		return
	}
	if p.tupleProofs == nil {
		p.tupleProofs = make(map[ID]uint64)
	}
	p.tupleProofs[ID(record.ID)] = record.TupleProof
}

// decodeRestoredTuple returns the tuple of a restore record in one of its results, or in neither.
func (t *Table) decodeRestoredTuple(peer *peer, record *wire.FlowRecord) (verified, unverified TupleKey) {
	if verified = t.decodeTuple(peer, record); !verified.IsZero() || TupleKey(record.Tuple).IsZero() {
		return verified, TupleKey{}
	}
	tuple := NewTupleKey(TupleKey(record.Tuple).FiveTuple().Reverse())
	if record.TupleProof == t.computeTupleProof(peer.site, ID(record.ID), tuple) || t.restart.foreignTuples[ID(record.ID)] == tuple {
		return tuple, TupleKey{}
	}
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
func (t *Table) verifyTuple(now mesh.Time, tuple TupleKey, destination mesh.Destination) {
	flow := t.tuples.findUnverified(tuple, func(flow *Flow) bool {
		return flow.Info().Service == destination.Service && t.isSiteOf(destination, flow.path.Site)
	})
	if flow != nil && t.tuples.find(tuple) == nil {
		flow.tuple.isUnverified = false
		t.logForeignTuple(now, flow, flow.path.Site)
		flow.flags &^= flagPeerHasTuple // The next record carries the proof.
		t.enqueueRecord(now, t.getRecordPeer(now, flow), flow, mesh.Routine)
	}
}
