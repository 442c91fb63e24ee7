package fleet

import (
	"cmp"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minWitnessCount sites must agree on a shared fault. For fewer, faults of their own are the simpler explanation.
	minWitnessCount = 3
	// A carrier is suspected if one in minDownShare of its uplinks in a region is down. Independent failures are far rarer.
	minDownShare = 5
	// A route that shares a fault shows it in at least one of minImpairedShare observations. Light loss
	// misses most of the few probes of an idle tunnel, and a healthy route shows some in under a tenth.
	minImpairedShare = 3
	// The asking gateway is cut off if under one in minReachedShare of all sites answer it, and under half of the hubs.
	// One fault near it then explains more than one in each other region. The halves of an even split are not cut off.
	minReachedShare = 3
)

// Scope is the part of the network that a Fault is in.
type Scope uint8

const (
	// ScopeCarrier is one carrier in one region: its trunk, or many of its access lines.
	ScopeCarrier Scope = iota
	// ScopeRoute lies between two groups, each of which reaches the others well.
	ScopeRoute
	// ScopeRegion is a region in which most sites did not answer.
	ScopeRegion
	// ScopeLocal is the gateway that asked, which is cut off from most of the mesh. It replaces every ScopeRegion.
	ScopeLocal
)

// Fault is a suspected fault that several sites share.
type Fault struct {
	Scope Scope
	// Group has no carrier for ScopeRegion, and is zero for ScopeLocal. Remote is set for ScopeRoute.
	Group, Remote Group
	Symptom       Symptom
	// Magnitude is a mean over the observations: a percentage for SymptomLoss, or milliseconds.
	Magnitude float64
	// AffectedCount of TotalCount uplinks show the fault, or sites for ScopeRegion and ScopeLocal.
	AffectedCount, TotalCount uint64
}

func (e Evidence) countAll() (count uint64) {
	for _, symptomCount := range e.Counts {
		count += uint64(symptomCount)
	}
	return count
}

func (e Evidence) countImpaired() uint64 { return e.countAll() - uint64(e.Counts[SymptomNone]) }

func (e Evidence) showsFault() bool {
	if symptom, magnitude := e.findSymptom(); symptom == SymptomLoss && magnitude < maxLossPercent {
		return false
	}
	return e.countImpaired() >= minWitnessCount && minImpairedShare*e.countImpaired() >= e.countAll()
}

// showsClearFault is the stricter test for a route. Routes are many and have few
// observations each, so some pass showsFault by chance.
func (e Evidence) showsClearFault() bool {
	return e.showsFault() && 3*e.countImpaired() >= 2*e.countAll()
}

// findSymptom returns the most frequent symptom and its mean magnitude, in the unit of Fault.Magnitude.
func (e Evidence) findSymptom() (Symptom, float64) {
	impairedCounts := e.Counts[SymptomDown:]
	symptom := SymptomDown + Symptom(slices.Index(impairedCounts, slices.Max(impairedCounts)))
	if symptom == SymptomLoss {
		// The observations that lost nothing are samples of the same rate.
		return symptom, float64(e.Magnitudes[symptom]) / 100 / max(float64(e.Counts[symptom])+float64(e.Counts[SymptomNone]), 1)
	}
	return symptom, float64(e.Magnitudes[symptom]) / float64(max(e.Counts[symptom], 1))
}

// FindFaults returns the smallest set of shared faults that explains s, the widest first. active has the inventory.
// The sites in unpolledSites were not asked, so they do not count as silent.
//
// A fault in one group also impairs every other group's observations of it. So the group that explains the most
// impaired observations is blamed first, and those are removed before the next is judged (a greedy set cover).
func (s *Summary) FindFaults(active *config.Config, unpolledSites mesh.SiteSet) []Fault {
	faults, unexplained := s.findSilentRegions(active, unpolledSites), maps.Clone(s.Routes)
	blameGroup := func(fault Fault) {
		faults = append(faults, fault)
		maps.DeleteFunc(unexplained, func(route Route, _ Evidence) bool {
			return route.Local == fault.Group || route.Remote == fault.Group
		})
	}
	groups := slices.SortedFunc(maps.Keys(s.Groups), compareGroups)
	for _, group := range groups {
		counts := s.Groups[group]
		if counts.Down >= minWitnessCount && minDownShare*counts.Down >= counts.Answered {
			blameGroup(Fault{Group: group, Symptom: SymptomDown, AffectedCount: counts.Down, TotalCount: counts.Answered})
		}
	}
	for {
		fault, isFound := s.findWorstGroup(groups, unexplained)
		if !isFound {
			return append(faults, findImpairedRoutes(unexplained)...)
		}
		blameGroup(fault)
	}
}

func (s *Summary) findSilentRegions(active *config.Config, unpolledSites mesh.SiteSet) (faults []Fault) {
	regions, local, hubBalance := map[config.RegionID]Fault{}, Fault{Scope: ScopeLocal, Symptom: SymptomDown}, 0
	for site := range active.InstalledSites() {
		region := regions[site.RegionID]
		region.TotalCount++
		local.TotalCount++
		vote := 1
		if !s.HasAnswered(site.ID) && !unpolledSites.Contains(site.ID) {
			region.AffectedCount++
			local.AffectedCount++
			vote = -1
		}
		if active.IsHub(site.ID) {
			hubBalance += vote
		}
		regions[site.RegionID] = region
	}
	if hubBalance < 0 && minReachedShare*(local.TotalCount-local.AffectedCount) < local.TotalCount {
		return []Fault{local}
	}
	for _, id := range slices.Sorted(maps.Keys(regions)) {
		if fault := regions[id]; fault.AffectedCount >= minWitnessCount && 2*fault.AffectedCount > fault.TotalCount {
			fault.Scope, fault.Group, fault.Symptom = ScopeRegion, Group{Region: id}, SymptomDown
			faults = append(faults, fault)
		}
	}
	return faults
}

// groupEvidence holds the observations that involve one group.
type groupEvidence struct {
	internal, outbound, inbound Evidence
	// remoteCount groups are observed from this one, and impairedRemoteCount of those routes show a fault.
	remoteCount, impairedRemoteCount int
}

// selectOwn returns the group's own observations that cross its trunk, or the others if it has no such tunnels.
func (g groupEvidence) selectOwn() Evidence {
	if g.remoteCount == 0 {
		return g.internal
	}
	return g.outbound
}

// findWorstGroup returns the group that explains the most of routes. Its own uplinks must see the fault,
// because what others see of a region is often its one hub, and they must see it toward more than one group.
func (s *Summary) findWorstGroup(groups []Group, routes map[Route]Evidence) (worst Fault, isFound bool) {
	evidence := map[Group]groupEvidence{}
	for route, observed := range routes {
		local := evidence[route.Local]
		if route.Local == route.Remote {
			local.internal = observed
		} else {
			remote := evidence[route.Remote]
			remote.inbound, local.outbound = remote.inbound.add(observed), local.outbound.add(observed)
			evidence[route.Remote] = remote
			local.remoteCount++
			if minImpairedShare*observed.countImpaired() >= observed.countAll() {
				local.impairedRemoteCount++
			}
		}
		evidence[route.Local] = local
	}
	var worstCount uint64
	for _, group := range groups {
		involved, counts := evidence[group], s.Groups[group]
		own := involved.selectOwn()
		isShared := counts.Affected >= minWitnessCount && involved.impairedRemoteCount >= min(2, involved.remoteCount)
		explainedCount := involved.internal.add(involved.outbound).add(involved.inbound).countImpaired()
		if isShared && own.showsFault() && explainedCount > worstCount {
			worst, worstCount = Fault{Group: group, AffectedCount: counts.Affected, TotalCount: counts.Answered}, explainedCount
			worst.Symptom, worst.Magnitude = own.findSymptom()
		}
	}
	return worst, worstCount > 0
}

// findImpairedRoutes returns the pairs of groups that both see a fault toward each other.
func findImpairedRoutes(routes map[Route]Evidence) (faults []Fault) {
	for route, forward := range routes {
		backward := routes[Route{Local: route.Remote, Remote: route.Local}]
		if compareGroups(route.Local, route.Remote) >= 0 || !forward.showsClearFault() || !backward.showsClearFault() {
			continue
		}
		both := forward.add(backward)
		fault := Fault{
			Scope: ScopeRoute, Group: route.Local, Remote: route.Remote, AffectedCount: both.countImpaired(), TotalCount: both.countAll(),
		}
		fault.Symptom, fault.Magnitude = both.findSymptom()
		faults = append(faults, fault)
	}
	slices.SortFunc(faults, func(a, b Fault) int {
		return cmp.Or(cmp.Compare(b.AffectedCount, a.AffectedCount), compareGroups(a.Group, b.Group), compareGroups(a.Remote, b.Remote))
	})
	return faults
}
