// Package breakout measures a site's uplinks against targets on the Internet, and selects the uplink for each policy's new connections.
//
// The kernel keeps a connection on its first uplink, so a selection moves no flow. The package does no I/O and is not safe for concurrent use.
package breakout

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// TickInterval is how often Selector.Advance must be called.
const TickInterval = 25 * time.Millisecond

// MaxSelectionAge is how long after Selector.Advance its selection may place a connection.
const MaxSelectionAge = 2 * TickInterval

// hysteresisRatio is the share of its cost by which another uplink must be better than the selected one.
const hysteresisRatio = 0.1

// Family is an IP version.
type Family uint8

// The families.
const (
	IPv4 Family = iota
	IPv6
	FamilyCount
)

func (f Family) String() string { return [...]string{"IPv4", "IPv6"}[f] }

// GetFamily returns the family of address.
func GetFamily(address netip.Addr) Family {
	if address.Is4() {
		return IPv4
	}
	return IPv6
}

// Link is one IP version on one uplink.
type Link struct {
	Uplink mesh.UplinkIndex
	Family Family
}

// Uplink describes one uplink of the site. The zero value is unusable.
type Uplink struct {
	Interface string
	// HasRoute tells for each family whether the interface has a carrier and a default route.
	HasRoute  [FamilyCount]bool
	Transport policy.Transport
	Metered   bool
}

// Plan is the input of a Selector.
type Plan struct {
	Policies []*policy.Policy // those that break out
	Uplinks  [mesh.MaxUplinks]Uplink
	// HasHub is set if another site has a default route in a segment that breaks out.
	HasHub bool
}

// Probe is an echo request to send.
type Probe struct {
	Link
	Target   netip.Addr
	Sequence uint16
}

// Choice is a policy with an IP version.
type Choice struct {
	Policy policy.ID
	Family Family
}

// LinkState is the verdict on a Link.
type LinkState uint8

// The states.
const (
	LinkUp      LinkState = iota
	LinkSuspect           // takes no new connections
	LinkFailed            // its connections must be reset, because they have somewhere else to go
)

// Selection is the result of a Selector. The zero value selects nothing.
type Selection struct {
	// Decisions lacks a Choice that has no uplink.
	Decisions map[Choice]mesh.Decision
	States    [mesh.MaxUplinks][FamilyCount]LinkState
}

// Decide returns the decision for a new connection of entry. It has ReasonPending if the connection must follow the ordinary routes.
func (s *Selection) Decide(entry *policy.Policy, family Family) mesh.Decision {
	switch decision, isSelected := s.Decisions[Choice{entry.ID, family}]; {
	case entry.Denies:
		return mesh.Decision{Reason: mesh.ReasonDenied}
	case isSelected:
		return decision
	case entry.BreaksOut() && !entry.AllowRelay:
		return mesh.Decision{Reason: mesh.ReasonUnreachable}
	}
	return mesh.Decision{}
}

// Selector decides from probes. The zero value has an empty Plan.
type Selector struct {
	plan      Plan
	targets   [mesh.MaxUplinks][FamilyCount][]netip.Addr // of the policies that permit the uplink
	links     [mesh.MaxUplinks][FamilyCount]link
	selection Selection
}

// IterateLinks yields every Link.
func IterateLinks(yield func(Link) bool) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		for family := range FamilyCount {
			if !yield(Link{index, family}) {
				return
			}
		}
	}
}

func (s *Selector) getLink(key Link) *link { return &s.links[key.Uplink][key.Family] }

// SetPlan forgets the measurements of an uplink whose interface has changed or has lost its route.
func (s *Selector) SetPlan(plan Plan) {
	for key := range IterateLinks {
		uplink := plan.Uplinks[key.Uplink]
		permitting := slices.DeleteFunc(slices.Clone(plan.Policies), func(entry *policy.Policy) bool {
			return !entry.Transports.Contains(uplink.Transport)
		})
		s.targets[key.Uplink][key.Family] = slices.DeleteFunc(policy.ListBreakoutTargets(permitting), func(target netip.Addr) bool {
			return GetFamily(target) != key.Family || !uplink.HasRoute[key.Family]
		})
		if uplink.Interface != s.plan.Uplinks[key.Uplink].Interface || len(s.targets[key.Uplink][key.Family]) == 0 {
			*s.getLink(key) = link{}
		}
	}
	s.plan = plan
}

// HandleAnswer takes an echo reply that arrived at now. It returns when the request was sent, or 0 if
// the reply is unexpected, and by how much its round trip exceeded the shortest to the same target.
func (s *Selector) HandleAnswer(now mesh.Time, answer Probe) (sendTime mesh.Time, delay time.Duration) {
	return s.getLink(answer.Link).recordAnswer(now, answer.Target, answer.Sequence)
}

// Advance returns the current selection, which the caller must not modify, and the probes to send now.
func (s *Selector) Advance(now mesh.Time) (_ Selection, probes []Probe) {
	for key := range IterateLinks {
		s.getLink(key).reviewProbes(now)
	}
	next := Selection{Decisions: make(map[Choice]mesh.Decision)}
	var isInDoubt [FamilyCount]bool // a policy may need another uplink soon
	for _, entry := range s.plan.Policies {
		for family := range FamilyCount {
			decision, isSelected := s.selectUplink(now, entry, family)
			if selected := s.getLink(Link{decision.Path.Local, family}); isSelected {
				next.Decisions[Choice{entry.ID, family}], selected.selectedTime = decision, now
				isInDoubt[family] = isInDoubt[family] || selected.lossCount >= suspectLossCount-1
			} else {
				isInDoubt[family] = isInDoubt[family] || slices.ContainsFunc(entry.Spec().BreakoutTargets, family.hasAddress)
			}
		}
	}
	for key := range IterateLinks {
		next.States[key.Uplink][key.Family] = s.judgeLink(now, key)
		probes = s.appendProbes(probes, now, key, isInDoubt[key.Family])
	}
	s.selection = next
	return next, probes
}

func (f Family) hasAddress(address netip.Addr) bool { return GetFamily(address) == f }

// judgeLink resets no connection while nothing else answers either, because the targets may be at fault.
func (s *Selector) judgeLink(now mesh.Time, key Link) LinkState {
	judged := s.getLink(key)
	if !judged.isSuspect() || judged.selectedTime == now {
		return LinkUp
	}
	hasAlternative := s.plan.HasHub
	for other := range IterateLinks {
		hasAlternative = hasAlternative || other.Family == key.Family && s.getLink(other).selectedTime == now && !s.getLink(other).isSuspect()
	}
	if judged.isFailed && hasAlternative {
		return LinkFailed
	}
	return LinkSuspect
}

func (s *Selector) appendProbes(probes []Probe, now mesh.Time, key Link, isInDoubt bool) []Probe {
	probed, targets, isMetered := s.getLink(key), s.targets[key.Uplink][key.Family], s.plan.Uplinks[key.Uplink].Metered
	if len(targets) == 0 {
		return probes
	}
	interval := roundInterval
	if isMetered && !isInDoubt && (probed.selectedTime == 0 || now.Sub(probed.selectedTime) > recentUseDuration) {
		interval = idleMeteredInterval
	}
	isFast := !probed.isFailed && (probed.selectedTime == now && !isMetered || probed.lossCount > 0 || !probed.isMeasured)
	for _, target := range probed.listDueTargets(now, targets, interval, isFast) {
		probes = append(probes, Probe{key, target, probed.addProbe(now, target)})
	}
	return probes
}

// rank orders the uplinks of one policy. Lower is better.
type rank struct {
	breachCount, preference int
	cost                    float64
	measurement             Measurement
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.breachCount, other.breachCount), cmp.Compare(r.preference, other.preference), cmp.Compare(r.cost, other.cost))
}

// rankLink judges a link by the best of the policy's targets, because one that is slow or down says nothing about the uplink.
func (s *Selector) rankLink(now mesh.Time, entry *policy.Policy, key Link) (best rank, isUsable bool) {
	uplink, measured := s.plan.Uplinks[key.Uplink], s.getLink(key)
	if measured.isSuspect() || !entry.Transports.Contains(uplink.Transport) {
		return rank{}, false
	}
	for _, target := range entry.Spec().BreakoutTargets {
		measurement, isFresh := measured.measureTarget(now, target)
		metrics := measurement.Metrics
		if !isFresh {
			continue
		}
		if uplink.Metered {
			metrics.MeteredCount = 1
		}
		candidate := rank{breachCount: 1, cost: entry.Cost(&metrics), measurement: measurement}
		if entry.SLA.IsMetBy(&metrics) {
			candidate.breachCount, candidate.preference = 0, entry.GetPreference(policy.NewTransportSet(uplink.Transport), int(metrics.MeteredCount), false)
		}
		if !isUsable || candidate.compare(best) < 0 {
			best, isUsable = candidate, true
		}
	}
	return best, isUsable
}

func (s *Selector) selectUplink(now mesh.Time, entry *policy.Policy, family Family) (selected mesh.Decision, isSelected bool) {
	current, hasCurrent := s.selection.Decisions[Choice{entry.ID, family}]
	var best rank
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		candidate, isUsable := s.rankLink(now, entry, Link{index, family})
		if hasCurrent && index == current.Path.Local {
			candidate.cost -= hysteresisRatio * math.Abs(candidate.cost)
		}
		if isUsable && (!isSelected || candidate.compare(best) < 0) {
			selected.Path, best, isSelected = mesh.NewBreakoutPath(index), candidate, true
		}
	}
	if selected.Reason, selected.MeasurementAge = mesh.ReasonWithinSLA, best.measurement.Age; best.breachCount > 0 {
		selected.Reason = mesh.ReasonBestEffort
	}
	if isSelected || s.plan.HasHub && entry.AllowRelay {
		return selected, isSelected
	}
	index, isSelected := s.selectDefaultUplink(now, entry, family)
	return mesh.Decision{Path: mesh.NewBreakoutPath(index), Reason: mesh.ReasonDefaultPath}, isSelected
}

// selectDefaultUplink returns the first uplink of the policy's default path, once all that it permits have been silent for 10 s (P4).
func (s *Selector) selectDefaultUplink(now mesh.Time, entry *policy.Policy, family Family) (selected mesh.UplinkIndex, isSelected bool) {
	if !slices.ContainsFunc(entry.Spec().BreakoutTargets, family.hasAddress) {
		return 0, false
	}
	for _, transport := range entry.DefaultPath {
		for index, uplink := range s.plan.Uplinks {
			if uplink.Transport != transport || !uplink.HasRoute[family] {
				continue
			}
			if !s.links[index][family].isSilent(now) {
				return 0, false
			}
			if !isSelected {
				selected, isSelected = mesh.UplinkIndex(index), true
			}
		}
	}
	return selected, isSelected
}
