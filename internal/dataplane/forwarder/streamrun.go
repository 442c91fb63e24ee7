package forwarder

import (
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

// streamRun is the consecutive data segments of one TCP connection within a batch. They share the verdict of the first,
// and the others are tracked as one packet afterwards, because a transfer would otherwise spend a tenth of its time on that.
type streamRun struct {
	routes      *rib.Table // nil without a run
	path        mesh.Path
	flowHeader  wire.FlowHeader
	header      ippacket.Header // of the last segment
	isCritical  bool
	size, count int // of the segments that have not been tracked
}

func isDataSegment(header *ippacket.Header) bool {
	return header.TCPFlags&^ippacket.FlagPSH == ippacket.FlagACK
}

// start takes a packet with VerdictForward.
func (r *streamRun) start(path mesh.Path, routes *rib.Table, header *ippacket.Header, flowHeader *wire.FlowHeader, isCritical bool) {
	if isDataSegment(header) {
		*r = streamRun{routes: routes, path: path, flowHeader: *flowHeader, header: *header, isCritical: isCritical}
	}
}

// addSegment reports whether a packet continues the run, and then counts it.
func (r *streamRun) addSegment(path mesh.Path, routes *rib.Table, header *ippacket.Header, flowHeader *wire.FlowHeader, size int) bool {
	r.flowHeader.Sequence = flowHeader.Sequence
	if routes != r.routes || !isDataSegment(header) || header.Tuple != r.header.Tuple || path != r.path || *flowHeader != r.flowHeader {
		return false
	}
	r.header.TCPNextSequence, r.header.TCPAcknowledgment, r.size = header.TCPNextSequence, header.TCPAcknowledgment, r.size+size
	r.count++
	return true
}

// endStream tracks the segments of the current run, if there is one.
func (w *ingress) endStream() {
	r := &w.stream
	if r.size > 0 {
		tracked := conntrack.Packet{Time: w.coreTime, Segment: r.flowHeader.Segment, Routes: r.routes, Header: &r.header, Size: r.size}
		tracked.ExtraPacketCount = r.count - 1
		w.Connections().TrackInbound(&tracked, r.path, &r.flowHeader) // The first segment has had this second's request.
	}
	r.routes, r.size, r.count = nil, 0, 0
}
