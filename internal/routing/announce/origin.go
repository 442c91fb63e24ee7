package announce

import (
	"crypto/ed25519"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const (
	// signingInterval is the mean interval between a site's announcements while its routes keep changing. Each costs
	// every gateway about 220 bytes besides its routes, so this keeps one busy site under 5 kbit/s of overhead.
	signingInterval = 400 * time.Millisecond
	// maxSequenceStep bounds the random step of a sequence number.
	maxSequenceStep = 1 << 16
)

// origin is the state of the local site's announcements.
type origin struct {
	segments     map[mesh.SegmentID]*localSegment // those for which SetLocalRoutes was called
	damper       damper
	lastSequence uint64 // the highest that the site is known to have signed, in any segment
	pacer        pacer
	deadline     mesh.Time // when the routes must be compared with the announcements again
}

type localSegment struct {
	routes rib.Set // as given
	counts LocalCounts
	// isSettled is false while a peer may be waiting for the next announcement to end a withdrawal notice.
	// An earlier process may have sent one, so the first comparison signs even an unchanged set.
	isSettled bool
}

// LocalCounts divides the routes that SetLocalRoutes was given.
type LocalCounts struct {
	Announced    int
	NotPermitted int // outside the site's permitted prefixes
	OverLimit    int // beyond MaxRouteCount
	Damped       int // withheld for flapping
}

// SetLocalRoutes replaces the routes that the local site reaches in segment. Until the first call for
// a segment, the announcement of an earlier process stays in effect, so that a restart withdraws nothing.
func (s *Speaker) SetLocalRoutes(now mesh.Time, segment mesh.SegmentID, routes rib.Set) {
	o, id := &s.origin, rib.Origin{Site: s.options.Site, Segment: segment}
	local := o.segments[segment]
	if local == nil {
		local = new(localSegment)
		o.segments[segment] = local
	} else if local.routes == routes {
		return
	}
	for prefix, isAdded := range local.routes.Compare(routes) {
		if !isAdded && id.IsPermitted(s.config, prefix) {
			o.damper.recordWithdrawal(now, rib.Route{Prefix: prefix, Segment: segment})
		}
	}
	previous := local.routes
	local.routes, o.deadline = routes, now
	// The local table does not wait for the signature, so that the data plane finds the packets that still arrive.
	if entry := s.database.entries[id]; entry != nil && now < o.pacer.allowedTime {
		// A damped route must not return for the rest of the batch, because the next announcement lacks it.
		damped := entry.withdrawn.Filter(func(prefix netip.Prefix) bool {
			return o.damper.isSuppressed(now, rib.Route{Prefix: prefix, Segment: segment})
		})
		entry.withdrawn, entry.withdrawalSequence = entry.routes.Subtract(routes.Subtract(damped)), entry.sequence+1
		s.updateRIB(entry)
		s.notifyUsers(now, segment, previous.Subtract(routes))
	}
}

// CountLocalRoutes returns what became of the routes of SetLocalRoutes, in all segments.
func (s *Speaker) CountLocalRoutes() (total LocalCounts) {
	for _, local := range s.origin.segments {
		total.Announced += local.counts.Announced
		total.NotPermitted += local.counts.NotPermitted
		total.OverLimit += local.counts.OverLimit
		total.Damped += local.counts.Damped
	}
	return total
}

// advanceOrigin signs a new announcement for each segment whose present one is out of date.
func (s *Speaker) advanceOrigin(now mesh.Time) {
	o := &s.origin
	switch {
	case now < o.deadline:
		return
	case now < o.pacer.allowedTime:
		o.deadline = o.pacer.allowedTime
		return
	}
	o.deadline = o.damper.expirePenalties(now)
	// After an edit has replaced the site's key, no signature of this gateway is valid.
	if site := s.config.Site(s.options.Site); site == nil || site.PublicKey != s.options.Key.Public() {
		return
	}
	segments := slices.Sorted(maps.Keys(o.segments))
	selected := s.selectLocalRoutes(now, segments)
	previousSequence := o.lastSequence
	for index, segment := range segments {
		id, local := rib.Origin{Site: s.options.Site, Segment: segment}, o.segments[segment]
		if announced := s.database.getRoutes(id); mayAnnounce(s.config, id) && (selected[index] != announced || !local.isSettled && announced != "") {
			s.signAnnouncement(now, id, selected[index])
		} else if entry := s.database.entries[id]; entry != nil && entry.withdrawn != "" {
			entry.withdrawn = "" // Its routes have returned within the batch.
			s.updateRIB(entry)
		}
		local.isSettled = true
	}
	if o.lastSequence != previousSequence {
		o.pacer.recordEvent(now, signingInterval)
	}
}

// selectLocalRoutes returns the routes to announce in each of segments, and sets their counts.
func (s *Speaker) selectLocalRoutes(now mesh.Time, segments []mesh.SegmentID) (selected []rib.Set) {
	excessCount := -MaxRouteCount
	for _, segment := range segments {
		id, local := rib.Origin{Site: s.options.Site, Segment: segment}, s.origin.segments[segment]
		local.counts = LocalCounts{}
		selected = append(selected, local.routes.Filter(func(prefix netip.Prefix) bool {
			counter := &local.counts.Announced
			if !id.IsPermitted(s.config, prefix) {
				counter = &local.counts.NotPermitted
			} else if s.origin.damper.isSuppressed(now, rib.Route{Prefix: prefix, Segment: segment}) {
				counter = &local.counts.Damped
			}
			*counter++
			return counter == &local.counts.Announced
		}))
		excessCount += local.counts.Announced
	}
	// Only new routes yield to the limit, so that it displaces none in use. The longest prefixes yield first.
	for index := len(segments) - 1; index >= 0 && excessCount > 0; index-- {
		announced := s.database.getRoutes(rib.Origin{Site: s.options.Site, Segment: segments[index]})
		added, counts := slices.Collect(selected[index].Subtract(announced).All()), &s.origin.segments[segments[index]].counts
		counts.OverLimit = min(len(added), excessCount)
		selected[index] = selected[index].Subtract(rib.NewSet(added[len(added)-counts.OverLimit:]...))
		counts.Announced, excessCount = counts.Announced-counts.OverLimit, excessCount-counts.OverLimit
	}
	return selected
}

func (s *Speaker) signAnnouncement(now mesh.Time, id rib.Origin, routes rib.Set) {
	s.origin.lastSequence = s.nextSequence(now)
	signed := record{origin: id, sequence: s.origin.lastSequence, form: formFull, routes: routes}
	copy(signed.signature[:], ed25519.Sign(s.options.Key.SigningKey(), encodeStatement(s.config.MeshID, id, signed.sequence, routes)))
	s.installAnnouncement(&signed, 0)
}

// nextSequence returns a sequence number above all that the site is known to have used.
//
// The wall clock in microseconds is its floor, so a gateway that has lost its disk outranks its former announcements at once,
// even those beyond a split. No other gateway compares it with a clock. If the clock is wrong too, the site learns its highest
// number from its neighbors and passes it. The random step keeps two processes from signing different sets with one number.
func (s *Speaker) nextSequence(now mesh.Time) uint64 {
	floor := s.origin.lastSequence
	if date := s.options.StartDate; !date.IsZero() {
		floor = max(floor, uint64(max(date.Add(now.Sub(s.startTime)).UnixMicro(), 0)))
	}
	return floor + 1 + s.options.Random.Uint64N(maxSequenceStep)
}
