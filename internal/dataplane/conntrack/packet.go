package conntrack

import (
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// splitRate is the rate in either direction above which a flow gets a group of its own. Such a flow also loses its second path.
	splitRate = mesh.MaxCopiedRate
	// maxReorderTime is the number of seconds for which a packet can be overtaken.
	maxReorderTime = 10
)

// Packet describes one packet, or several consecutive ones of a flow. The caller has checked that each address belongs to its site.
type Packet struct {
	Time    mesh.Time
	Segment mesh.SegmentID
	Routes  *rib.Table // of Segment, under the active version
	// Header has the tuple of the first fragment for a later one that the local host sends. See FragmentTracker.
	Header *ippacket.Header
	Data   []byte // the packet; only an ICMP error needs it
	Size   int    // in bytes
	// ExtraPacketCount is the number of packets beyond the first, and ExtraHeaderSize that of their headers' bytes which Size omits.
	ExtraPacketCount, ExtraHeaderSize int
}

// Verdict is what the forwarder must do with a packet.
type Verdict uint8

const (
	// VerdictForward sends the packet on Result.Route, or delivers it.
	VerdictForward Verdict = iota
	// VerdictHold keeps the packet, to be tracked again after AssignGroup or ApplyAnswer.
	VerdictHold
	// VerdictDeny drops the packet, because Result.Policy denies its flow.
	VerdictDeny
	// VerdictReset is VerdictDeny for a TCP connection whose initiator nobody knows. Its sender gets a reset instead of a stall.
	VerdictReset
	// VerdictSuspended drops the packet, because the policy forbids the path of its group.
	VerdictSuspended
	// VerdictTableFull drops the first packet of a flow whose host or site has used its share of the table.
	VerdictTableFull
)

// Request is work for the routing core. It may accompany any verdict, and is repeated until it has been done.
type Request uint8

const (
	// RequestNone is the usual case.
	RequestNone Request = iota
	// RequestPlacement asks for pathgroup.Table.OpenGroup with Result.Class, and then for AssignGroup.
	RequestPlacement
	// RequestQuery asks for pathgroup.Table.QueryTuple with the result of ListQuerySites, and then for ApplyAnswer.
	RequestQuery
	// RequestSplit asks for pathgroup.Table.SplitConnection with Result.Rate.
	RequestSplit
)

// Result is the outcome of tracking a packet.
type Result struct {
	Verdict Verdict
	Request Request
	Key     mesh.ConnectionKey
	// Policy is that of the group's owner where known, and otherwise the local classification.
	Policy policy.ID
	Route  *pathgroup.Route // nil if the connection has no group
	Class  pathgroup.Class  // RequestPlacement only
	Rate   units.Rate       // RequestSplit only
	// IsRefusal marks a VerdictDeny of a flow that has never passed a packet. Otherwise an edit has cut the flow off.
	IsRefusal bool
	// IsCutOff marks the first VerdictDeny of such a flow, and IsPlaced the packet with which a flow joins an open group.
	IsCutOff, IsPlaced bool
}

// TrackOutbound judges a packet from the LAN. With VerdictForward it fills the connection's fields of header, and the caller
// completes it with Route.FillHeader. It allocates nothing.
func (t *Table) TrackOutbound(packet *Packet, header *wire.FlowHeader) (result Result) {
	result.Key = NewKey(packet.Segment, packet.Header.Tuple)
	isRelated := t.findRelatedKey(packet, 0, &result.Key)
	s, hash := t.lockShard(&result.Key)
	defer s.mutex.Unlock()
	c, slot := s.findConnection(&result.Key, hash)
	if c == nil || packet.Header.IsOpening {
		if c, slot = s.openConnection(packet, hash, slot, t.describeOutbound(packet, &result.Key), &result); c == nil {
			return result
		}
	}
	if c.hasFlags(flagClaimedLocal) && !isRelated {
		c.initiator, c.cookie, c.version, c.flags = mesh.InitiatorLocal, s.computeCookie(&c.key), 0, c.flags&^flagClaimedLocal
		c.commitIdentity()
	}
	if !t.admitPacket(packet, c, &result) {
		return result
	}
	if result.Route != nil && t.serviceSites.hasDepartedSite.Load() {
		t.leaveDepartedSite(packet, c, &result)
	}
	if result.Route == nil && !t.joinGroup(packet, c, &result) {
		result.Verdict = VerdictHold
		return result
	}
	s.recordPacket(packet, slot, senderLocal, isRelated, result.Route)
	if result.Route.CountSent(packet.Size); result.Route.IsSuspended {
		result.Verdict = VerdictSuspended
	}
	*header = wire.FlowHeader{Segment: packet.Segment, Initiator: c.initiator, NeedsCookie: c.initiator == mesh.InitiatorRemote && c.cookie == 0}
	if c.initiator == mesh.InitiatorLocal && !c.hasFlags(flagPeerHasCookie) {
		header.Cookie = c.cookie
	}
	return result
}

// TrackInbound judges a packet that arrived on path with header. It allocates only for a new mirror or epoch.
func (t *Table) TrackInbound(packet *Packet, path mesh.Path, header *wire.FlowHeader) (result Result) {
	if packet.Header.IsLaterFragment { // No host reassembles a datagram whose first fragment was denied.
		return Result{Policy: policy.DefaultID}
	}
	result.Key = NewKey(packet.Segment, packet.Header.Tuple.Reverse())
	isRelated := t.findRelatedKey(packet, path.Site, &result.Key)
	s, hash := t.lockShard(&result.Key)
	defer s.mutex.Unlock()
	c, slot := s.findConnection(&result.Key, hash)
	if c == nil || packet.Header.IsOpening {
		if c, slot = s.openConnection(packet, hash, slot, s.describeInbound(packet, path.Site, header, &result.Key), &result); c == nil {
			return result
		}
	}
	if !isRelated {
		t.followHeader(packet, c, path, header)
	}
	if !t.admitPacket(packet, c, &result) {
		return result
	}
	if s.recordPacket(packet, slot, senderRemote, isRelated, result.Route); result.Route != nil {
		result.Route.CountReceived(packet.Size)
	}
	return result
}

// findRelatedKey replaces key for an ICMP error that reports on a known connection, whose verdict and group it then shares.
// site is the one that sent the error, or 0 for the LAN.
func (t *Table) findRelatedKey(packet *Packet, site mesh.SiteID, key *mesh.ConnectionKey) bool {
	if !packet.Header.IsICMPError {
		return false
	}
	quoted, ok := packet.Header.ParseQuotedTuple(packet.Data)
	if site == 0 {
		quoted = quoted.Reverse()
	} else if ok {
		ok = packet.Routes.OwnsAddress(site, quoted.Destination.Addr())
	}
	related := NewKey(packet.Segment, quoted)
	if ok && t.visitConnection(&related, func(*shard, *connection) {}) {
		*key = related
		return true
	}
	return false
}

// describeOutbound returns the connection that a packet from the LAN would create.
func (t *Table) describeOutbound(packet *Packet, key *mesh.ConnectionKey) (c connection) {
	c.identity = identity{key: *key, originSite: t.options.Site, isLocalFirst: true, isOpened: packet.Header.IsOpening}
	// Without an opening packet, a flow may be older than this gateway's state, or have begun at another gateway of its LAN.
	c.setFlag(flagInDoubt, t.hasLostState(packet.Time))
	c.isQuerying = !c.isOpened && (c.isTCP() || c.hasFlags(flagInDoubt) || toSecond(packet.Time) < t.takeoverEndSecond.Load() ||
		isMultiSiteAddress(packet.Routes, packet.Header.Tuple.Source.Addr()))
	// A service of another segment opens no flow. The query then only finds the group.
	if !c.isQuerying || packet.Routes.IsSharedAddress(packet.Segment, packet.Header.Tuple.Destination.Addr()) {
		c.initiator = mesh.InitiatorLocal
	}
	return c
}

// describeInbound returns the connection that a packet of site would create.
func (s *shard) describeInbound(packet *Packet, site mesh.SiteID, header *wire.FlowHeader, key *mesh.ConnectionKey) (c connection) {
	c.identity, c.remoteSite = identity{key: *key, originSite: site, isOpened: packet.Header.IsOpening}, site
	switch {
	case c.isOpened || header.Initiator == mesh.InitiatorRemote:
		c.initiator = mesh.InitiatorRemote
	case header.Initiator == mesh.InitiatorLocal && header.Cookie == s.computeCookie(key):
		c.initiator = mesh.InitiatorLocal
	}
	// The answer has the cookie that the header lacks, and the group if it is one of the local site.
	c.isQuerying = !c.isOpened && (header.IsOwned || c.initiator == mesh.InitiatorUnknown && header.Initiator == mesh.InitiatorLocal)
	return c
}

// openConnection takes a packet without a connection, or one that is never a reply. slot is that of the connection with its key, or 0.
// It returns the connection of the packet, or nil with the verdict in result.
func (s *shard) openConnection(packet *Packet, hash, slot uint32, opened connection, result *Result) (*connection, uint32) {
	selected, isHopeless := s.table.judgeConnection(packet.Routes, &opened, packet.Header.DSCP)
	result.Policy = selected.ID
	if isHopeless { // No packet of the flow has passed, so it needs no state, and a denied flood costs none.
		result.Verdict, result.IsRefusal = opened.getDenialVerdict(), true
		return nil, 0
	}
	if slot != 0 {
		existing, _ := s.table.slots.getSlot(slot)
		if existing.version != opened.version {
			s.table.judgeConnection(packet.Routes, existing, packet.Header.DSCP)
		}
		if !existing.isReplacedBy(opened.getFirstSender(), packet.Header) {
			return existing, slot
		}
		s.removeConnection(slot)
	}
	result.Verdict = VerdictTableFull
	if !s.makeRoom(&opened, selected.IsCritical()) {
		return nil, 0
	}
	if opened.initiator == mesh.InitiatorLocal {
		opened.cookie = s.computeCookie(&opened.key)
	}
	// The previous second makes admitPacket count the flow and issue its query.
	opened.tcp.initial, opened.lastSecond = packet.Header.TCPSequence, toSecond(packet.Time)-1
	c, slot := s.addConnection(&opened, hash)
	if c != nil {
		result.Verdict = VerdictForward
	}
	return c, slot
}

func (c *connection) getDenialVerdict() Verdict {
	if c.isTCP() && c.initiator == mesh.InitiatorUnknown {
		return VerdictReset
	}
	return VerdictDeny
}

// admitPacket reports whether a packet of c may pass. It sets all of result but Class.
func (t *Table) admitPacket(packet *Packet, c *connection, result *Result) bool {
	if wasDenied := c.hasFlags(flagDenied); c.version != uint32(packet.Routes.Version) {
		t.judgeConnection(packet.Routes, c, packet.Header.DSCP)
		result.IsCutOff = !wasDenied && c.hasFlags(flagDenied) && c.flags&flagsAnswered != 0
	}
	result.Policy, result.Route = c.policy, t.options.Groups.FindRoute(c.group)
	if second := toSecond(packet.Time); second > c.lastSecond {
		t.reviewConnection(packet, c, second, result)
	} else if second <= t.routeChangeSecond.Load() {
		c.leaveMisroutedGroup(packet.Routes, result)
	}
	if c.hasFlags(flagDenied) {
		result.IsRefusal = c.flags&flagsAnswered == 0
		if result.Verdict = c.getDenialVerdict(); c.isQuerying && c.initiator == mesh.InitiatorUnknown {
			result.Verdict = VerdictHold
		}
		return false
	}
	result.adoptGroupPolicy()
	return true
}

// recordPacket takes a packet that passes. One that is held counts when it is tracked again.
func (s *shard) recordPacket(packet *Packet, slot uint32, from sender, isRelated bool, route *pathgroup.Route) {
	c, l := s.table.slots.getSlot(slot)
	s.countPacket(c, l, packet, from, route)
	c.byteCounts[from] = uint32(min(uint64(c.byteCounts[from])+uint64(packet.Size), math.MaxUint32))
	if !isRelated {
		previousFlags, previousCount := c.tcpFlags, c.dnsQueryCount
		if c.updateProtocolState(from, packet.Header); c.tcpFlags != previousFlags || c.dnsQueryCount < previousCount {
			s.updateTimer(slot)
		}
	}
}

// reviewConnection does the work that a connection needs at most once a second, at its first packet in that second.
func (t *Table) reviewConnection(packet *Packet, c *connection, second uint32, result *Result) {
	rate := 8 * units.Rate(max(c.byteCounts[senderLocal], c.byteCounts[senderRemote]))
	if second != c.lastSecond+1 {
		rate = 0
	}
	c.lastSecond, c.byteCounts = second, [2]uint32{}
	if c.leaveMisroutedGroup(packet.Routes, result); result.Route != nil {
		result.Route.CountFlow()
		if c.remoteSite = result.Route.Site(); isTiedToSite(packet, c, result.Route) {
			t.serviceSites.trackSite(packet, c, c.remoteSite)
		}
	}
	switch {
	case c.isQuerying:
		result.Request = RequestQuery
	case result.Route != nil && result.Route.IsOwned && (result.Route.ClaimSplit(rate) || rate > splitRate):
		result.Request, result.Rate = RequestSplit, rate
	}
}

// leaveMisroutedGroup takes c out of its group if an edit or a withdrawal has moved its remote address. That site drops the packets.
func (c *connection) leaveMisroutedGroup(routes *rib.Table, result *Result) {
	if result.Route != nil && !routes.OwnsAddress(result.Route.Site(), c.key.RemoteEndpoint().Addr()) {
		c.group, c.remoteSite, result.Route = 0, 0, nil
	}
}

// joinGroup gives c, which has no group, that of its member or an open one, and reports whether there was one.
func (t *Table) joinGroup(packet *Packet, c *connection, result *Result) bool {
	result.Route = t.options.Groups.FindRoute(t.members.findGroup(&c.key))
	if c.hasFlags(flagRedirected) || result.Route != nil && !packet.Routes.OwnsAddress(result.Route.Site(), c.key.RemoteEndpoint().Addr()) {
		result.Route = nil
	}
	// While the query runs, the remote site may still have the connection in a group.
	if result.Route == nil && (c.isQuerying || !t.findOpenGroup(packet, c, result)) {
		return false
	}
	c.group, c.remoteSite = result.Route.Handle, result.Route.Site()
	result.Route.CountFlow()
	result.adoptGroupPolicy()
	return true
}

// adoptGroupPolicy replaces the local classification with the owner's, if result.Route has it.
func (r *Result) adoptGroupPolicy() {
	if r.Route != nil && r.Route.HasRecord() {
		r.Policy = r.Route.PolicyID()
	}
}

// findOpenGroup sets result.Route to the open group of the class of c, and reports whether there is one.
func (t *Table) findOpenGroup(packet *Packet, c *connection, result *Result) bool {
	class := pathgroup.Class{Segment: packet.Segment, Policy: c.policy, MayHaveSecondPath: true}
	address := c.key.RemoteEndpoint().Addr()
	class.Destination, _ = packet.Routes.LookupDestination(address)
	if class.Destination.Service != 0 && c.remoteSite != 0 && packet.Routes.OwnsAddress(c.remoteSite, address) {
		class.FormerSite = c.remoteSite
	}
	if result.Route = t.options.Groups.JoinGroup(packet.Time, class, packet.Routes.Version); result.Route == nil {
		result.Request, result.Class = RequestPlacement, class
	}
	result.IsPlaced = result.Route != nil
	return result.IsPlaced
}

// followHeader applies what the header of an inbound packet says about c and its group.
func (t *Table) followHeader(packet *Packet, c *connection, path mesh.Path, header *wire.FlowHeader) {
	c.setFlag(flagPeerHasCookie, !header.NeedsCookie)
	if c.initiator == mesh.InitiatorRemote && header.Cookie != 0 && header.Cookie != c.cookie {
		c.cookie = header.Cookie
		c.commitIdentity()
	}
	if header.IsOwned {
		return
	}
	now, current := packet.Time, t.options.Groups.FindRoute(c.group)
	mirror := t.options.Groups.ObservePacket(path, header, current)
	switch {
	case mirror == nil || mirror.Handle == c.group || mirror.Handle == c.previousGroup && toSecond(now) < c.previousEndSecond:
	case current != nil && t.serviceSites.hasDeparted(packet, c, path.Site):
	case current != nil && current.IsOwned && (current.Site() == path.Site && t.options.Site < path.Site ||
		current.Site() != path.Site && !c.hasFlags(flagRedirected) && !yieldsToMember(packet.Routes, current, path.Site)):
		// Both ends have given the connection a group. That of the lower site ID stays, and the other end follows it.
	default:
		c.previousGroup, c.previousEndSecond = c.group, toSecond(now)+maxReorderTime
		if current != nil && current.Site() != path.Site { // The host's packets may return to that site at any time.
			c.previousEndSecond = 0
		}
		c.setFlag(flagRedirected, false)
		t.serviceSites.trackSite(packet, c, path.Site)
		if c.group = mirror.Handle; c.remoteSite != path.Site {
			c.remoteSite, c.version = path.Site, 0 // A denial may apply to some sites of a service only.
		}
	}
}
