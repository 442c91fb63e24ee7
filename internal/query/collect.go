package query

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
)

// A fleet query has two steps. A survey shows which hubs answer and which sites each one hears. Then every site is
// assigned to exactly one of those, its collector, which polls its sites and returns their merged reports.

const (
	// hubTimeout is how long the survey waits for further hubs. It covers a handshake and a request across an ocean.
	hubTimeout = 500 * time.Millisecond
	// pollTimeout is how long a collector waits for its sites. It covers the batches, a handshake and a retransmission.
	pollTimeout = time.Second
	// collectTimeout is how long a query waits for its collectors. It elapses only if one fails after the survey.
	collectTimeout = pollTimeout + time.Second

	// A site that no hub hears needs a handshake, and may be beyond a split, where the attempts last for seconds.
	// These limit such sites for each hub, and for a local site that is no hub and reaches none.
	maxUnheardPerHub    = 512
	maxUnheardPerBranch = 64
	// A site probes its home relays all the time. If one of those answers and does not hear it, the site is almost certainly
	// absent, as thousands are while their machines are shipped. This limits such sites in the whole query:
	// each costs about 50 kB of handshakes.
	maxAbsentCount = 8

	// maxFleetAge is how long a result is reused, which bounds the load that any number of clients can cause.
	maxFleetAge = time.Second
	// maxReportAge is how long a site reuses its report for other collectors.
	maxReportAge = 250 * time.Millisecond

	maxReportSize  = 64 << 10
	maxSummarySize = 1 << 20
)

// Fleet is the result of a fleet query. It is immutable.
type Fleet struct {
	Config  *config.Config // of the local site at StartTime
	Summary *fleet.Summary
	// HeardSites holds the sites that a hub or the local site hears, whether or not they answered.
	HeardSites mesh.SiteSet
	// FailedCollectors answered the survey, but returned no summary. Their sites are missing from Summary.
	FailedCollectors []mesh.SiteID
	// UnpolledSites holds those of their sites that are among HeardSites. Their silence shows no fault.
	UnpolledSites mesh.SiteSet
	// Refusal is set if a hub's rate limit refused a step of the query. The other fields then say nothing about that hub's sites.
	Refusal            *RefusalError
	StartTime, EndTime mesh.Time
}

type fleetState struct {
	callbacks []func(result *Fleet) // not empty while a query runs
	result    *Fleet                // the latest

	report     []byte // the latest of the local site
	reportTime mesh.Time

	unappliedSettings []string
}

// CollectFleet calls onResult with the state of all sites that answer, usually within 2 s. Concurrent callers share one query.
func (s *Service) CollectFleet(now mesh.Time, onResult func(result *Fleet)) {
	if latest := s.fleet.result; latest != nil && now.Sub(latest.EndTime) < maxFleetAge {
		onResult(latest)
		return
	}
	s.fleet.callbacks = append(s.fleet.callbacks, onResult)
	if len(s.fleet.callbacks) > 1 {
		return
	}
	result := &Fleet{Config: s.gateway.Config(), Summary: &fleet.Summary{}, StartTime: now}
	s.startSurvey(now, hubTimeout, func(now mesh.Time, surveyed *survey) {
		for site := range surveyed.states {
			result.HeardSites.Add(site)
		}
		result.Refusal = surveyed.refusal
		s.askCollectors(now, result, assignSites(result.Config, s.site, surveyed.hubs))
	})
}

func (s *Service) askCollectors(now mesh.Time, result *Fleet, assignments map[mesh.SiteID]mesh.SiteSet) {
	collectors := slices.Sorted(maps.Keys(assignments))
	result.FailedCollectors = slices.Clone(collectors)
	s.startFanOut(now, &fanOut{
		kind: kindCollect, sites: collectors, deadline: now.Add(collectTimeout),
		getPayload: func(collector mesh.SiteID) []byte { return assignments[collector] },
		onReply: func(_ mesh.Time, collector mesh.SiteID, payload []byte) {
			if summary, err := decodePayload[fleet.Summary](payload, maxSummarySize); err == nil {
				result.Summary.Merge(&summary, assignments[collector])
				result.FailedCollectors = slices.DeleteFunc(result.FailedCollectors, func(site mesh.SiteID) bool { return site == collector })
			}
		},
		onRefusal: func(refusal *RefusalError) {
			if refusal.Code == RefusedOverLimit {
				result.Refusal = refusal
			}
		},
		onDone: func(now mesh.Time) {
			for _, collector := range result.FailedCollectors {
				result.addUnpolledSites(assignments[collector])
			}
			callbacks := s.fleet.callbacks
			result.EndTime, s.fleet.result, s.fleet.callbacks = now, result, nil
			for _, onResult := range callbacks {
				onResult(result)
			}
		},
	})
}

func (f *Fleet) addUnpolledSites(assigned mesh.SiteSet) {
	for site := range assigned.UpTo(f.Config.MaxSiteID()) {
		if f.HeardSites.Contains(site) {
			f.UnpolledSites.Add(site)
		}
	}
}

// collector is a hub with the number of sites that are assigned to it so far.
type collector struct {
	surveyedHub
	regionID                config.RegionID
	siteCount, unheardQuota int
}

// assignSites returns the sites of each collector. It omits the unheard sites that exceed every quota.
func assignSites(active *config.Config, local mesh.SiteID, hubs []surveyedHub) map[mesh.SiteID]mesh.SiteSet {
	var collectors []*collector
	for _, hub := range hubs {
		candidate := &collector{surveyedHub: hub, unheardQuota: maxUnheardPerHub}
		if site := active.Site(hub.site); site != nil {
			candidate.regionID = site.RegionID
		}
		if !active.IsHub(hub.site) {
			candidate.unheardQuota = maxUnheardPerBranch
		}
		if active.IsHub(hub.site) || len(hubs) == 1 {
			collectors = append(collectors, candidate)
		}
	}
	if len(collectors) == 0 { // Rate limits have refused the survey everywhere, also at the local site.
		return nil
	}
	// A split usually follows regions, so the local region is the first to use the quotas.
	sites := slices.Collect(active.InstalledSites())
	if localSite := active.Site(local); localSite != nil {
		slices.SortStableFunc(sites, func(a, b *config.Site) int {
			return compareFlags(a.RegionID == localSite.RegionID, b.RegionID == localSite.RegionID)
		})
	}
	var localHeard mesh.SiteSet
	if index := slices.IndexFunc(hubs, func(hub surveyedHub) bool { return hub.site == local }); index >= 0 {
		localHeard = hubs[index].heardSites
	}
	var answeringHubs mesh.SiteSet
	for _, hub := range hubs {
		answeringHubs.Add(hub.site)
	}
	assignments, absentCount := map[mesh.SiteID]mesh.SiteSet{}, 0
	for _, site := range sites {
		selected := slices.MinFunc(collectors, func(a, b *collector) int { return compareCollectors(site, a, b) })
		collectorSite, isHeard := selected.site, selected.heardSites.Contains(site.ID)
		switch {
		case site.ID == local || !isHeard && localHeard.Contains(site.ID):
			collectorSite = local
		case isHeard:
			selected.siteCount++
		case selected.unheardQuota > 0:
			if slices.ContainsFunc(active.HomeRelays(site.ID), answeringHubs.Contains) {
				if absentCount++; absentCount > maxAbsentCount {
					continue
				}
			}
			selected.siteCount++
			selected.unheardQuota--
		default:
			continue
		}
		assigned := assignments[collectorSite]
		assigned.Add(site.ID)
		assignments[collectorSite] = assigned
	}
	return assignments
}

// compareCollectors orders two collectors for site, the better first.
func compareCollectors(site *config.Site, a, b *collector) int {
	isHeard := a.heardSites.Contains(site.ID)
	return cmp.Or(
		compareFlags(a.site == site.ID, b.site == site.ID),
		compareFlags(isHeard, b.heardSites.Contains(site.ID)),
		compareFlags(isHeard || a.unheardQuota > 0, isHeard || b.unheardQuota > 0),
		compareFlags(a.regionID == site.RegionID, b.regionID == site.RegionID),
		cmp.Compare(a.siteCount, b.siteCount),
	)
}

// compareFlags orders true before false.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// listPolledSites returns those of the sites that sender has assigned to the local one that it polls, in order.
func (s *Service) listPolledSites(now mesh.Time, sender mesh.SiteID, assigned mesh.SiteSet) ([]mesh.SiteID, *RefusalError) {
	active := s.gateway.Config()
	if sender != s.site && !active.IsHub(s.site) {
		return nil, newRefusal(RefusedInvalid, "this site is neither a relay nor a replica")
	}
	var heard mesh.SiteSet
	for _, site := range s.gateway.ListHeardSites(now) {
		heard.Add(site.Site)
	}
	heard.Add(s.site)
	var heardSites, unheardSites []mesh.SiteID
	for site := range assigned.UpTo(active.MaxSiteID()) {
		if heard.Contains(site) {
			heardSites = append(heardSites, site)
		} else if len(unheardSites) < maxUnheardPerHub && active.Site(site).IsInstalled() {
			unheardSites = append(unheardSites, site)
		}
	}
	// The sites that need a handshake take longest, so they are first.
	return append(unheardSites, heardSites...), nil
}

func (s *Service) answerCollect(now mesh.Time, incoming request) *RefusalError {
	sites, refusal := s.listPolledSites(now, incoming.sender, incoming.payload)
	if refusal != nil {
		return refusal
	}
	active, summary := s.gateway.Config(), &fleet.Summary{}
	s.startFanOut(now, &fanOut{
		kind: kindReport, sites: sites, deadline: now.Add(pollTimeout),
		onReply: func(_ mesh.Time, site mesh.SiteID, payload []byte) {
			if report, err := decodePayload[fleet.Report](payload, maxReportSize); err == nil && active.Site(site) != nil {
				summary.AddReport(active.Site(site), &report)
			}
		},
		onDone: func(now mesh.Time) { incoming.reply(now, encodePayload(summary)) },
	})
	return nil
}

// BuildLocalReport returns what the local site would answer a fleet query now.
func (s *Service) BuildLocalReport(now mesh.Time) fleet.Report {
	report := s.gateway.BuildReport(now)
	report.UnappliedSettings = s.fleet.unappliedSettings
	return report
}

// SetUnappliedSettings sets that field of the local site's reports.
func (s *Service) SetUnappliedSettings(names []string) { s.fleet.unappliedSettings = names }

func (s *Service) answerReport(now mesh.Time, incoming request) *RefusalError {
	if s.fleet.report == nil || now.Sub(s.fleet.reportTime) >= maxReportAge {
		s.fleet.report, s.fleet.reportTime = encodePayload(s.BuildLocalReport(now)), now
	}
	incoming.reply(now, s.fleet.report)
	return nil
}
