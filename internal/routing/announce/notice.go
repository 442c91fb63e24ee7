package announce

import (
	"iter"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// A site whose routes keep changing signs them in batches, which delay a withdrawal. A peer that has flows to the withdrawn prefix
// shows that by its next packet, and gets a withdrawal notice directly. So only those peers pay for a quick withdrawal.
//
// A notice has no signature. The session authenticates it, it concerns only its sender's routes, and no gateway
// stores it or passes it on. It holds until the receiver has the announcement that it anticipates.
const (
	// noticeInterval is the time after which further packets show that a notice was lost, or are still in flight.
	noticeInterval = 100 * time.Millisecond
	// maxNoticeCount bounds the notices of one interval. The peers beyond it wait for the announcement.
	maxNoticeCount = 1024
)

// noticeLimiter remembers the notices of the current interval. The zero value has none.
type noticeLimiter struct {
	sent    map[noticeKey]bool
	endTime mesh.Time
}

type noticeKey struct {
	peer  mesh.SiteID
	route rib.Route
}

func (l *noticeLimiter) admitNotice(now mesh.Time, key noticeKey) bool {
	if now >= l.endTime {
		l.sent, l.endTime = map[noticeKey]bool{}, now.Add(noticeInterval)
	}
	if l.sent[key] || len(l.sent) == maxNoticeCount {
		return false
	}
	l.sent[key] = true
	return true
}

// HandleStrayPacket takes the destination of a packet from peer that the data plane has dropped, because
// the local site does not have that address in segment. If the site has lately withdrawn it, peer gets a notice.
func (s *Speaker) HandleStrayPacket(now mesh.Time, peer mesh.SiteID, segment mesh.SegmentID, destination netip.Addr) {
	s.sendNotice(now, peer, segment, s.origin.damper.iterateWithdrawals(segment, destination.Unmap()))
}

// sendNotice tells peer which of routes, all in segment, the local site has withdrawn.
func (s *Speaker) sendNotice(now mesh.Time, peer mesh.SiteID, segment mesh.SegmentID, routes iter.Seq[rib.Route]) {
	entry, local := s.database.entries[rib.Origin{Site: s.options.Site, Segment: segment}], s.origin.segments[segment]
	if entry == nil || local == nil {
		return
	}
	var prefixes []netip.Prefix
	for route := range routes {
		if s.notices.admitNotice(now, noticeKey{peer, route}) {
			prefixes = append(prefixes, route.Prefix)
		}
	}
	if len(prefixes) == 0 || !s.speaksProtocol(peer) {
		return
	}
	notice := message{messageType: messageNotice, segments: []mesh.SegmentID{segment}, sequence: entry.sequence}
	if notice.withdrawn = rib.NewSet(prefixes...).Subtract(local.routes); notice.withdrawn == "" {
		return
	}
	if notice.withdrawn.Subtract(entry.routes) != notice.withdrawn {
		notice.sequence, local.isSettled = entry.sequence+1, false
	}
	s.sendAnswer(now, peer, &notice)
}

func (s *Speaker) handleNotice(site mesh.SiteID, notice *message) {
	entry := s.database.entries[rib.Origin{Site: site, Segment: notice.segments[0]}]
	if entry == nil || entry.sequence >= notice.sequence {
		return
	}
	// Only routes of the announcement are kept, which bounds the memory that a peer can take.
	announced := notice.withdrawn.Subtract(notice.withdrawn.Subtract(entry.routes))
	entry.withdrawn, entry.withdrawalSequence = entry.withdrawn.Union(announced), max(entry.withdrawalSequence, notice.sequence)
	s.updateRIB(entry)
}

// updateRIB installs the routes of entry, without those that were withdrawn ahead of its successor.
func (s *Speaker) updateRIB(entry *announcement) {
	if entry.sequence >= entry.withdrawalSequence {
		entry.withdrawn = ""
	}
	s.options.RIB.SetAnnouncement(entry.origin, entry.routes.Subtract(entry.withdrawn))
}
