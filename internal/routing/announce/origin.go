package announce

import (
	"crypto/ed25519"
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

// origin is the state of the local site's announcement.
type origin struct {
	hasRoutes    bool    // SetLocalRoutes was called
	routes       rib.Set // as given
	counts       LocalCounts
	damper       damper
	lastSequence uint64 // the highest that the site is known to have signed
	pacer        pacer
	deadline     mesh.Time // when routes must be compared with the announcement again
}

// LocalCounts divides the routes that SetLocalRoutes was given.
type LocalCounts struct {
	Announced    int
	NotPermitted int // outside the site's permitted prefixes
	OverLimit    int // beyond MaxRouteCount
	Damped       int // withheld for flapping
}

// SetLocalRoutes replaces the routes that the local site reaches. Until the first call, the
// announcement of an earlier process stays in effect, so that a restart withdraws nothing.
func (s *Speaker) SetLocalRoutes(now mesh.Time, routes rib.Set) {
	o, local := &s.origin, s.config.Site(s.options.Site)
	for route, isAdded := range o.routes.Compare(routes) {
		if !isAdded && local != nil && rib.IsPermitted(local, route) {
			o.damper.recordWithdrawal(now, route)
		}
	}
	o.hasRoutes, o.routes, o.deadline = true, routes, now
}

// CountLocalRoutes returns what became of the routes of SetLocalRoutes.
func (s *Speaker) CountLocalRoutes() LocalCounts { return s.origin.counts }

// advanceOrigin signs a new announcement if the present one is out of date.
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
	local := s.config.Site(s.options.Site)
	if !o.hasRoutes || local == nil {
		return
	}
	announced := s.database.getRoutes(local.ID)
	o.counts = LocalCounts{}
	routes := o.routes.Filter(func(route rib.Route) bool {
		counter := &o.counts.Announced
		if !rib.IsPermitted(local, route) {
			counter = &o.counts.NotPermitted
		} else if o.damper.isSuppressed(now, route) {
			counter = &o.counts.Damped
		}
		*counter++
		return counter == &o.counts.Announced
	})
	if excessCount := o.counts.Announced - MaxRouteCount; excessCount > 0 {
		routes, o.counts.Announced, o.counts.OverLimit = removeNewRoutes(routes, announced, excessCount), MaxRouteCount, excessCount
	}
	// After an edit has replaced the site's key, no signature of this gateway is valid.
	if routes == announced || local.PublicKey != s.options.Key.Public() {
		return
	}
	o.lastSequence = s.nextSequence(now)
	signed := record{site: local.ID, sequence: o.lastSequence, form: formFull, routes: routes}
	copy(signed.signature[:], ed25519.Sign(s.options.Key.SigningKey(), encodeStatement(s.config.MeshID, local.ID, signed.sequence, routes)))
	s.installAnnouncement(&signed, 0)
	o.pacer.recordEvent(now, signingInterval)
}

// removeNewRoutes returns routes without count of those that announced lacks, so that the limit displaces no route in use.
func removeNewRoutes(routes, announced rib.Set, count int) rib.Set {
	var added []rib.Route
	for route, isAdded := range announced.Compare(routes) {
		if isAdded {
			added = append(added, route)
		}
	}
	slices.Reverse(added) // The longest prefixes yield.
	return routes.Toggle(rib.NewSet(added[:count]))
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
