// Package announce spreads the routes that sites announce, without the replicas, and installs them in a rib.RIB.
//
// Each site signs its whole set of routes in each segment with a sequence number (origin.go), and every gateway keeps the newest sets
// (database.go), also on disk (storage.go). Any gateway may pass a set on, because none can forge one. Gateways synchronize
// over a few links (topology.go). A link has one update in flight, which holds the difference between what the neighbor last
// acknowledged and the present (link.go, update.go). So nothing queues during a split, and a link without changes is silent.
// A withdrawal also goes directly to the peers that still use the route (notice.go).
//
// A mesh in which no site has permitted prefixes has no links. The package does no I/O and is not safe for concurrent use.
package announce

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// MaxRouteCount is the number of routes that one site may announce, in all segments together.
const MaxRouteCount = 100_000

// Network reaches other gateways. See package transport for the methods that send.
type Network interface {
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
	SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte)
	SendReliable(now mesh.Time, site mesh.SiteID, message []byte)
	SendBulk(now mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer)
	// SelectControlPath returns a live path to site, and another for each attempt if there are several.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, isLive bool)
	// ProbePeer has the paths to site measured until endTime.
	ProbePeer(now, endTime mesh.Time, site mesh.SiteID)
	AppendLivePeers(now mesh.Time, sites []mesh.SiteID) []mesh.SiteID
	GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel
	CountArrivedFragments(site mesh.SiteID) int
}

// Options configures a Speaker.
type Options struct {
	Site    mesh.SiteID
	Key     config.PrivateKey
	Config  *config.Config
	RIB     *rib.RIB
	Network Network
	Random  *rand.Rand
	// StartDate is the wall clock at the start, or zero. See nextSequence.
	StartDate time.Time
	Storage   Storage
	Executor  mesh.Executor
	Logger    *slog.Logger // may be nil
}

// Counters are totals since the start.
type Counters struct {
	// SentBytes and ReceivedBytes count the messages, without the headers of their packets.
	SentBytes, ReceivedBytes uint64
	// RejectedAnnouncements had an invalid signature or more than MaxRouteCount routes, or were malformed.
	RejectedAnnouncements uint64
}

// Speaker is one gateway's end of the protocol.
type Speaker struct {
	options   Options
	config    *config.Config
	startTime mesh.Time
	// hasGaps is set if an announcement was ignored or dropped that another version of the configuration may accept.
	hasGaps bool

	database database
	origin   origin
	topology topology
	copies   [2]storedCopy
	notices  noticeLimiter
	users    routeUsers
	counters Counters

	links        []*link
	linkBySite   map[mesh.SiteID]*link
	linkDeadline mesh.Time // the earliest time at which any link has work
	lastSerial   uint64
}

// New returns a Speaker that has installed the announcements in options.Storage.
func New(now mesh.Time, options Options) *Speaker {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Speaker{
		options: options, config: options.Config, startTime: now,
		database: database{entries: map[rib.Origin]*announcement{}, digests: map[mesh.SegmentID]uint64{}, cursor: 1},
		origin:   origin{segments: map[mesh.SegmentID]*localSegment{}, deadline: mesh.Never},
		topology: topology{upstreamTime: now, linkedTime: now, origins: listAnnouncingSites(options.Config)}, copies: newStoredCopies(options.Storage),
		linkBySite: map[mesh.SiteID]*link{}, linkDeadline: mesh.Never,
		lastSerial: options.Random.Uint64N(1 << 20), // so that an answer to the previous process matches nothing
	}
	s.selectSegments(now)
	s.loadAnnouncements()
	options.RIB.Commit()
	return s
}

func mayAnnounce(active *config.Config, id rib.Origin) bool {
	site := active.Site(id.Site)
	return site.IsInstalled() && len(site.GetPermittedPrefixes(id.Segment)) > 0
}

func listAnnouncingSites(active *config.Config) (sites []mesh.SiteID) {
	for site := range active.InstalledSites() {
		if site.MayAnnounce() {
			sites = append(sites, site.ID)
		}
	}
	slices.Sort(sites)
	return sites
}

func (s *Speaker) isEnabled() bool { return len(s.topology.origins) > 0 }

// SetConfig activates next. It must precede the RIB's SetConfig.
//
// It drops the announcement of a site that may no longer announce or has another key. That may leave a gap which no neighbor
// would fill, as does an announcement that arrives before the version that permits it. So the links then compare their databases again.
func (s *Speaker) SetConfig(now mesh.Time, next *config.Config) {
	previous := s.config
	if s.config = next; next.SharesInventory(previous) {
		return
	}
	hasNewSigner := false
	keepsSigner := func(id rib.Origin) bool {
		return mayAnnounce(previous, id) && mayAnnounce(next, id) && previous.Site(id.Site).PublicKey == next.Site(id.Site).PublicKey
	}
	for site := range next.InstalledSites() {
		if site != previous.Site(site.ID) {
			hasNewSigner = hasNewSigner || slices.ContainsFunc(next.ListSiteSegments(site.ID), func(segment mesh.SegmentID) bool {
				id := rib.Origin{Site: site.ID, Segment: segment}
				return mayAnnounce(next, id) && !keepsSigner(id)
			})
		}
	}
	hasDropped := s.dropAnnouncements(func(id rib.Origin) bool { return !keepsSigner(id) })
	if s.hasGaps = s.hasGaps || hasDropped; s.hasGaps && hasNewSigner {
		for _, l := range s.links {
			s.restartLink(now, l)
		}
		s.hasGaps = hasDropped
	}
	if !s.isEnabled() {
		s.topology.upstreamTime = now
	}
	s.topology.origins, s.topology.nextReviewTime, s.origin.deadline = listAnnouncingSites(next), now, now
}

// dropAnnouncements deletes those that isDropped selects, and reports whether there were any.
func (s *Speaker) dropAnnouncements(isDropped func(rib.Origin) bool) (hasDropped bool) {
	for entry := range s.database.iterateChangesSince(0) {
		if isDropped(entry.origin) {
			s.database.delete(entry)
			s.options.RIB.SetAnnouncement(entry.origin, "")
			s.markCopiesModified()
			hasDropped = true
		}
	}
	return hasDropped
}

// Advance does the work that is due, and commits all changes to the RIB. Besides at NextDeadline, it must be called at every tick.
func (s *Speaker) Advance(now mesh.Time) {
	s.users.expireUsers(now)
	s.advanceOrigin(now)
	s.options.RIB.Commit()
	if s.isEnabled() || len(s.links) > 0 {
		s.reviewTopology(now)
		s.advanceLinks(now)
	}
	s.storeAnnouncements(now)
}

// NextDeadline returns the latest time at which Advance must be called.
func (s *Speaker) NextDeadline() mesh.Time { return min(s.origin.deadline, s.linkDeadline) }

// Counters returns the totals since the start.
func (s *Speaker) Counters() Counters { return s.counters }

// applyRecord installs the announcement of received if it is newer and valid. If it is newer and the record
// does not suffice, the result is the request for one that does. source is the neighbor that sent it, or 0.
func (s *Speaker) applyRecord(received record, source mesh.SiteID) (needed request, isNeeded bool) {
	site, current := s.config.Site(received.origin.Site), s.database.entries[received.origin]
	needed = request{received.origin, s.database.getSequence(received.origin)}
	switch {
	case !mayAnnounce(s.config, received.origin):
		s.hasGaps = true
		return needed, false
	case received.sequence <= needed.sequence:
		return needed, false
	case received.form == formSummary, received.form == formDelta && current == nil:
		return needed, true
	case received.form == formDelta:
		toBase, isKnown := current.findDeltaFrom(received.baseSequence)
		if !isKnown {
			return needed, true
		}
		received.routes = current.routes.Toggle(toBase.Toggle(received.routes))
	}
	statement := encodeStatement(s.config.MeshID, received.origin, received.sequence, received.routes)
	if s.exceedsRouteLimit(&received) || !site.PublicKey.Verify(statement, received.signature[:]) {
		// The sender may know another key of the site. If a delta failed, only the whole set shows that its base was not the cause.
		s.counters.RejectedAnnouncements++
		s.hasGaps = true
		return request{origin: received.origin}, received.form == formDelta
	}
	s.installAnnouncement(&received, source)
	if site.ID == s.options.Site { // An earlier process signed it.
		s.origin.lastSequence, s.origin.deadline = max(s.origin.lastSequence, received.sequence), s.startTime
	}
	return needed, false
}

// exceedsRouteLimit takes a record with the whole set. It allows a site twice the limit in
// total, because the announcement of a segment that has lost routes may follow that of one that has gained them.
func (s *Speaker) exceedsRouteLimit(received *record) bool {
	routeCount, otherCount := received.routes.Len(), 0
	for _, segment := range rib.ListSegments(s.config, received.origin.Site) {
		if segment != received.origin.Segment {
			otherCount += s.database.getRoutes(rib.Origin{Site: received.origin.Site, Segment: segment}).Len()
		}
	}
	return routeCount > MaxRouteCount || routeCount+otherCount > 2*MaxRouteCount
}

// installAnnouncement takes a verified record with the whole set.
func (s *Speaker) installAnnouncement(verified *record, source mesh.SiteID) {
	s.updateRIB(s.database.put(verified, source))
	s.markCopiesModified()
	if len(s.links) > 0 {
		s.linkDeadline = s.startTime
	}
}
