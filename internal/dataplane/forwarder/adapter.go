package forwarder

import (
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

// PeerAdapter translates the payloads of the sites whose wire version precedes wire.GroupVersion. It must be safe for concurrent use.
type PeerAdapter interface {
	// AppendHeader appends what precedes a packet to site in place of header. isAdapted is false, and nothing is appended,
	// if site takes header itself. route is nil for a packet without a group.
	AppendHeader(
		buffer []byte, site mesh.SiteID, key *mesh.ConnectionKey, route *pathgroup.Route, header *wire.FlowHeader,
	) (_ []byte, isAdapted bool)
	// ParsePayload is wire.ParseFlowHeader for a data payload without that header. packet must be a suffix of payload.
	ParsePayload(path mesh.Path, payload []byte, header *wire.FlowHeader) (packet []byte, ok bool)
	// HandleProbe takes each payload of a datapath.Route with IsProbe whose kind the forwarder does not know. answer may be nil.
	HandleProbe(path mesh.Path, payload []byte) (answer []byte)
}

// appendHeader appends header in the format of site. A site without segments would deliver a packet
// of any segment to its default one, so such a packet keeps its header, for which that site drops it.
func (f *Forwarder) appendHeader(buffer []byte, site mesh.SiteID, key *mesh.ConnectionKey, route *pathgroup.Route, header *wire.FlowHeader) []byte {
	if adapter := f.options.Adapter; adapter != nil && header.Segment == mesh.DefaultSegment {
		if adapted, isAdapted := adapter.AppendHeader(buffer, site, key, route, header); isAdapted {
			return adapted
		}
	}
	return wire.AppendFlowHeader(buffer, header)
}

// parsePayload fills header from a data payload that arrived on path, and returns its IP packet.
func (f *Forwarder) parsePayload(path mesh.Path, payload []byte, header *wire.FlowHeader) (packet []byte, ok bool) {
	if adapter := f.options.Adapter; adapter != nil && !wire.HasFlowHeader(payload) {
		*header = wire.FlowHeader{}
		return adapter.ParsePayload(path, payload, header)
	}
	return wire.ParseFlowHeader(payload, path.Site, header)
}

func (w *ingress) handleAdapterProbe(route datapath.Route, payload []byte) {
	if adapter := w.options.Adapter; adapter != nil && len(payload) > 0 && payloadKind(payload[0]) > kindMarkAnswer {
		if answer := adapter.HandleProbe(route.Path, payload); answer != nil {
			w.answers.sendPayload(route, 0, answer)
		}
	}
}

// SendProbe sends a payload of the PeerAdapter on path. It must be called on the core's goroutine.
func (f *Forwarder) SendProbe(path mesh.Path, payload []byte) {
	f.core.probes.sendPayload(datapath.Route{Path: path, IsProbe: true}, 0, payload)
	f.core.probes.flush()
}
