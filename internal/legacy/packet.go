package legacy

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// The first byte of a payload of wire version 3 that is not an IP packet, and that later versions lack.
//
//	original, copy:                       kind | sequence number (4) | IP packet
//	announcing original, announcing copy: kind | sequence number (4) | the other one's relay (4) and uplinks (4) | IP packet
//	origin query, origin answer:          kind | the tuple as the asker sends it (37) | policy (4) | origin (1)
//
// The kind 14 is a notice of a denied flow. It is ignored, because conntrack asks about each flow of a shared address.
const (
	kindOriginal           = 6
	kindCopy               = 7
	kindAnnouncingOriginal = 10
	kindAnnouncingCopy     = 11
	kindOriginQuery        = 12
	kindOriginAnswer       = 13

	numberedHeaderSize   = 5
	announcingHeaderSize = 13
)

// originProbe is an origin query or its answer.
type originProbe struct {
	Kind   uint8
	Tuple  wire.FlowTuple
	Policy policy.ID      // of the flow at the site that answers
	Origin mesh.Initiator // as the asker sees it
}

func (p originProbe) encode() []byte {
	payload, _ := binary.Append(nil, binary.BigEndian, p) // fails only for a type without a fixed size
	return payload
}

// Forwarder is the built-in forwarder.
type Forwarder interface {
	// Connections and DefaultRoutes are safe for concurrent use. The second returns the routes of the default segment.
	// Both return nil until the forwarder has the routing core.
	Connections() *conntrack.Table
	DefaultRoutes() *rib.Table
	// SendProbe is called on the core's goroutine.
	SendProbe(path mesh.Path, payload []byte)
}

// PacketAdapter is the forwarder.PeerAdapter for wire version 3. It is safe for concurrent use.
type PacketAdapter struct {
	readClock func() mesh.Time
	wakeCore  func()
	forwarder atomic.Pointer[Forwarder]

	sitesMutex sync.Mutex                           // serializes the writers of sites
	sites      atomic.Pointer[map[mesh.SiteID]bool] // those with wire version 3; immutable

	reports reportQueue
}

// NewPacketAdapter returns an adapter that translates nothing until Adapter.SetForwarder. wakeCore makes the core call Adapter.Advance.
func NewPacketAdapter(readClock func() mesh.Time, wakeCore func()) *PacketAdapter {
	a := &PacketAdapter{readClock: readClock, wakeCore: wakeCore}
	a.sites.Store(&map[mesh.SiteID]bool{})
	return a
}

// SetForwarder connects a to the built-in forwarder, which has packets as its forwarder.PeerAdapter.
func (a *Adapter) SetForwarder(packets *PacketAdapter, forwarder Forwarder) {
	a.packets = packets
	packets.forwarder.Store(&forwarder)
}

// SetPeerState is a transport.PeerObserver.
func (a *PacketAdapter) SetPeerState(site mesh.SiteID, state *transport.PeerState) {
	if state == nil || len(state.Sessions) == 0 {
		return
	}
	isLegacy := cmp.Or(state.Current, state.Sessions[0]).WireVersion < wire.GroupVersion
	a.sitesMutex.Lock()
	defer a.sitesMutex.Unlock()
	if isLegacy == a.isLegacy(site) {
		return
	}
	sites := maps.Clone(*a.sites.Load())
	if sites[site] = true; !isLegacy {
		delete(sites, site)
	}
	a.sites.Store(&sites)
}

func (a *PacketAdapter) isLegacy(site mesh.SiteID) bool { return (*a.sites.Load())[site] }

// getTables returns nil for both until the forwarder has the routing core. a may be nil.
func (a *PacketAdapter) getTables() (*conntrack.Table, *rib.Table) {
	if a != nil {
		if forwarder := a.forwarder.Load(); forwarder != nil && (*forwarder).Connections() != nil && (*forwarder).DefaultRoutes() != nil {
			return (*forwarder).Connections(), (*forwarder).DefaultRoutes()
		}
	}
	return nil, nil
}

// AppendHeader implements forwarder.PeerAdapter.
func (a *PacketAdapter) AppendHeader(
	buffer []byte, site mesh.SiteID, key *mesh.ConnectionKey, route *pathgroup.Route, header *wire.FlowHeader,
) (_ []byte, isAdapted bool) {
	if !a.isLegacy(site) {
		return buffer, false
	}
	if route != nil && route.IsOwned && a.reports.addConnection(key, route.Handle) {
		a.wakeCore()
	}
	if !header.HasSequence {
		return buffer, true
	}
	// The two packets of a pair name each other's path, because they can overtake the binding, and their replies need copies too.
	kind, other := byte(kindCopy), mesh.Path{}
	switch {
	case header.Role == wire.RoleSecondCopy:
		kind, other = kindAnnouncingCopy, route.Paths.Primary
	case header.Role == wire.RoleOriginal && route.Paths.Second.IsActive():
		kind, other = kindAnnouncingOriginal, route.Paths.Second.Path
	case header.Role == wire.RoleOriginal:
		kind = kindOriginal
	}
	if buffer = binary.BigEndian.AppendUint32(append(buffer, kind), header.Sequence); other.Site != 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(other.Relay))
		buffer = append(buffer, byte(other.Local), byte(other.Remote), byte(other.RelayIn), byte(other.RelayOut))
	}
	return buffer, true
}

// ParsePayload implements forwarder.PeerAdapter. header must be zero.
func (a *PacketAdapter) ParsePayload(path mesh.Path, payload []byte, header *wire.FlowHeader) (packet []byte, ok bool) {
	var inner ippacket.Header
	connections, routes := a.getTables()
	packet, paths, ok := parseNumberedPayload(path, payload, header)
	if !ok || connections == nil || !a.isLegacy(path.Site) || !inner.Parse(packet) {
		return nil, false
	}
	key, isTCP := conntrack.NewKey(mesh.DefaultSegment, inner.Tuple.Reverse()), inner.Tuple.Protocol == policy.ProtocolTCP
	known := connections.DescribeConnection(key)
	isBound := known.MemberRoute != nil && !known.MemberRoute.IsOwned && known.MemberRoute.Site() == path.Site

	header.Initiator = mesh.InitiatorRemote
	if !known.Exists && !inner.IsOpening && (isTCP || !isBound && connections.MayLackConnection(a.readClock(), routes, key)) {
		header.Initiator = mesh.InitiatorLocal // Without a cookie, that claim makes the connection ask the site.
	}
	switch isNew := !known.Exists || inner.IsOpening && isTCP; {
	case !isNew && known.Route != nil && known.Route.IsOwned && known.Route.Site() == path.Site,
		!isNew && !isBound && known.Initiator == mesh.InitiatorLocal,
		known.MemberRoute != nil && known.MemberRoute.IsOwned && known.MemberRoute.Site() == path.Site:
		header.IsOwned = true // The connection keeps its group, or takes one with its next outbound packet.
	case isBound:
		header.Label = known.MemberRoute.Label
	default:
		header.Label, header.Paths = computeArrivalLabel(a.readClock(), paths), paths
	}
	return packet, true
}

// parseNumberedPayload removes the header of a packet that was sent twice, if payload has one, and returns the paths for its replies.
func parseNumberedPayload(path mesh.Path, payload []byte, header *wire.FlowHeader) (packet []byte, paths mesh.PathSet, ok bool) {
	paths.Primary = path
	if len(payload) < announcingHeaderSize { // No IP packet is that short.
		return nil, paths, false
	}
	kind := payload[0]
	if !slices.Contains([]byte{kindOriginal, kindCopy, kindAnnouncingOriginal, kindAnnouncingCopy}, kind) {
		return payload, paths, true
	}
	if header.HasSequence, header.Sequence = true, binary.BigEndian.Uint32(payload[1:]); kind == kindCopy || kind == kindAnnouncingCopy {
		header.Role = wire.RoleSecondCopy
	}
	if kind <= kindCopy {
		return payload[numberedHeaderSize:], paths, true
	}
	other := mesh.Path{
		Relay: mesh.SiteID(binary.BigEndian.Uint32(payload[5:])), Local: mesh.UplinkIndex(payload[9]), Remote: mesh.UplinkIndex(payload[10]),
		RelayIn: mesh.UplinkIndex(payload[11]), RelayOut: mesh.UplinkIndex(payload[12]),
	}.Reverse(path.Site)
	if paths.Second.Path = other; kind == kindAnnouncingCopy {
		paths.Primary, paths.Second.Path = other, path
	}
	isValid := slices.Max(payload[9:announcingHeaderSize]) < mesh.MaxUplinks && other != path && (other.IsRelayed() || other.RelayIn|other.RelayOut == 0)
	return payload[announcingHeaderSize:], paths, isValid
}

// HandleProbe implements forwarder.PeerAdapter.
func (a *PacketAdapter) HandleProbe(path mesh.Path, payload []byte) (answer []byte) {
	var probe originProbe
	connections, routes := a.getTables()
	size, err := binary.Decode(payload, binary.BigEndian, &probe)
	if err != nil || size != len(payload) || connections == nil || !a.isLegacy(path.Site) {
		return nil
	}
	switch probe.Kind {
	case kindOriginQuery:
		key := decodeTuple(probe.Tuple).Reverse()
		known, group := connections.AnswerQuery(a.readClock(), routes, path.Site, key)
		probe.Kind, probe.Origin, probe.Policy = kindOriginAnswer, known.Initiator.Reverse(), policy.DefaultID
		if route := connections.DescribeConnection(key).Route; group != 0 && route != nil && route.HasRecord() {
			probe.Policy = route.PolicyID()
		}
		return probe.encode()
	case kindOriginAnswer:
		if probe.Origin > mesh.InitiatorRemote {
			probe.Origin = mesh.InitiatorUnknown
		}
		if a.reports.addOrigin(originReport{path.Site, decodeTuple(probe.Tuple), probe.Origin}) {
			a.wakeCore()
		}
	}
	return nil
}
