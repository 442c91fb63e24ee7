// Package fleetview gives the result of a fleet query the names, the order and the wording that the command and the page share.
package fleetview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/units"
)

// encoder resolves the IDs of a summary. Its collectors may run other versions, so any ID may be unknown.
type encoder struct {
	active       *config.Config
	summary      *fleet.Summary
	carrierNames map[config.CarrierID]string
}

// Encode returns the API form of result, which localSite collected.
func Encode(localSite mesh.SiteID, result *query.Fleet) *pathmeshv1.GetFleetResponse {
	e := encoder{active: result.Config, summary: result.Summary, carrierNames: map[config.CarrierID]string{}}
	response := &pathmeshv1.GetFleetResponse{
		Site: e.getSiteName(localSite), DurationMs: units.ToMilliseconds(result.EndTime.Sub(result.StartTime)),
		SiteCount: uint32(e.active.InstalledSiteCount()),
	}
	for site := range e.active.Sites() {
		if site.IsPlanned() {
			response.PlannedSites = append(response.PlannedSites, site.Name)
			continue
		}
		for _, uplink := range site.Uplinks {
			e.carrierNames[uplink.CarrierID] = uplink.Carrier
		}
		if !e.summary.HasAnswered(site.ID) {
			unanswered := &pathmeshv1.UnansweredSite{Site: site.Name, Region: site.Region, Heard: result.HeardSites.Contains(site.ID)}
			response.UnansweredSites = append(response.UnansweredSites, unanswered)
		}
	}
	response.AnsweredSiteCount = response.SiteCount - uint32(len(response.UnansweredSites))
	for _, collector := range result.FailedCollectors {
		response.FailedCollectors = append(response.FailedCollectors, e.getSiteName(collector))
	}
	faults := e.summary.FindFaults(e.active, result.UnpolledSites)
	for _, fault := range faults {
		response.Faults = append(response.Faults, e.encodeFault(fault))
	}
	response.UnhealthySites, response.MeteredSites = e.encodeUnhealthySites(), e.encodeMeteredSites()
	response.Regions, response.Carriers = e.encodeRegions(response.UnhealthySites), e.encodeCarriers(faults)
	response.Clusters = e.encodeClusters(response.UnhealthySites)
	response.Policies, response.Software = e.encodePolicies(), e.encodeSoftware()
	for _, name := range slices.Sorted(maps.Keys(e.summary.UnappliedSettings)) {
		setting := &pathmeshv1.UnappliedSetting{Name: name, Sites: e.listSiteNames(e.summary.UnappliedSettings[name])}
		response.UnappliedSettings = append(response.UnappliedSettings, setting)
	}
	return response
}

func formatUnknownID[ID ~uint16 | ~uint32](id ID) string { return fmt.Sprintf("#%d", id) }

func (e *encoder) getSiteName(id mesh.SiteID) string {
	if site := e.active.Site(id); site != nil {
		return site.Name
	}
	return formatUnknownID(id)
}

func (e *encoder) listSiteNames(sites mesh.SiteSet) (names []string) {
	for site := range sites.UpTo(e.active.MaxSiteID()) {
		names = append(names, e.getSiteName(site))
	}
	return names
}

func (e *encoder) getGroupNames(group fleet.Group) (region, carrier string) {
	return cmp.Or(e.active.RegionName(group.Region), formatUnknownID(group.Region)),
		cmp.Or(e.carrierNames[group.Carrier], formatUnknownID(group.Carrier))
}

func (e *encoder) encodeFault(fault fleet.Fault) *pathmeshv1.SuspectedFault {
	message := &pathmeshv1.SuspectedFault{
		Symptom: fault.Symptom.String(), Magnitude: fault.Magnitude,
		AffectedCount: uint32(fault.AffectedCount), TotalCount: uint32(fault.TotalCount),
	}
	message.Region, message.Carrier = e.getGroupNames(fault.Group)
	share := fmt.Sprintf("%d of %d", fault.AffectedCount, fault.TotalCount)
	switch fault.Scope {
	case fleet.ScopeCarrier:
		message.Scope = "carrier"
		message.Summary = fmt.Sprintf("Carrier %s in region %s: %s on %s uplinks",
			message.Carrier, message.Region, describeSymptom(fault), share)
	case fleet.ScopeRoute:
		message.Scope = "route"
		message.RemoteRegion, message.RemoteCarrier = e.getGroupNames(fault.Remote)
		message.Summary = fmt.Sprintf("Between %s in %s and %s in %s: %s on %s uplinks",
			message.Carrier, message.Region, message.RemoteCarrier, message.RemoteRegion, describeSymptom(fault), share)
	case fleet.ScopeRegion:
		message.Scope, message.Carrier = "region", ""
		message.Summary = fmt.Sprintf("Region %s: no answer from %s sites, which are down or cut off from this one", message.Region, share)
	case fleet.ScopeLocal:
		message.Scope, message.Region, message.Carrier = "local", "", ""
		message.Summary = fmt.Sprintf("This gateway is cut off: no answer from %s sites, whose state is unknown. Ask at another site", share)
	}
	return message
}

func describeSymptom(fault fleet.Fault) string {
	switch fault.Symptom {
	case fleet.SymptomLoss:
		return fmt.Sprintf("about %.0f%% loss", fault.Magnitude)
	case fleet.SymptomDelay:
		return fmt.Sprintf("about %.0f ms more delay than other carriers", fault.Magnitude)
	case fleet.SymptomJitter:
		return fmt.Sprintf("about %.0f ms jitter", fault.Magnitude)
	}
	return "tunnels down"
}

func (e *encoder) encodeRegions(unhealthySites []*pathmeshv1.UnhealthySite) []*pathmeshv1.RegionSummary {
	regions, isUnhealthy := map[string]*pathmeshv1.RegionSummary{}, map[string]bool{}
	for _, site := range unhealthySites {
		isUnhealthy[site.Site] = true
	}
	for site := range e.active.InstalledSites() {
		if regions[site.Region] == nil {
			regions[site.Region] = &pathmeshv1.RegionSummary{Region: site.Region}
		}
		region := regions[site.Region]
		region.SiteCount++
		if !e.summary.HasAnswered(site.ID) {
			continue
		}
		region.AnsweredSiteCount++
		if isUnhealthy[site.Name] {
			region.UnhealthySiteCount++
		} else {
			region.HealthySites = append(region.HealthySites, site.Name)
		}
	}
	return slices.SortedFunc(maps.Values(regions), func(a, b *pathmeshv1.RegionSummary) int { return cmp.Compare(a.Region, b.Region) })
}

func (e *encoder) encodeCarriers(faults []fleet.Fault) (messages []*pathmeshv1.CarrierSummary) {
	uplinkCounts := map[fleet.Group]uint32{}
	for site := range e.active.InstalledSites() {
		for _, uplink := range site.Uplinks {
			if !uplink.IsVacant() {
				uplinkCounts[fleet.GetGroup(site, &uplink)]++
			}
		}
	}
	for group, uplinkCount := range uplinkCounts {
		counts := e.summary.Groups[group]
		message := &pathmeshv1.CarrierSummary{
			UplinkCount: uplinkCount, UpCount: uint32(counts.Answered - counts.Down - counts.Degraded - counts.Unknown),
			DegradedCount: uint32(counts.Degraded), DownCount: uint32(counts.Down), DrainedCount: uint32(counts.Drained),
			UnknownCount: uint32(counts.Unknown), FlowCount: uint32(counts.FlowCount), FlowRateBps: counts.Rate,
		}
		message.Region, message.Carrier = e.getGroupNames(group)
		isSuspected := func(fault fleet.Fault) bool { return fault.Scope == fleet.ScopeCarrier && fault.Group == group }
		if index := slices.IndexFunc(faults, isSuspected); index >= 0 {
			message.SuspectedSymptom = faults[index].Symptom.String()
		}
		messages = append(messages, message)
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.CarrierSummary) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Carrier, b.Carrier))
	})
	return messages
}

func (e *encoder) encodePolicies() (messages []*pathmeshv1.PolicySummary) {
	for id, counts := range e.summary.Flows {
		message := &pathmeshv1.PolicySummary{
			Policy: formatUnknownID(id), FlowCount: uint32(counts.Total), OutOfSlaFlowCount: uint32(counts.OutOfSLA),
		}
		if known := e.active.Policies.ByID(id); known != nil {
			message.Policy = known.Name
		}
		messages = append(messages, message)
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.PolicySummary) int {
		return cmp.Or(cmp.Compare(b.OutOfSlaFlowCount, a.OutOfSlaFlowCount),
			cmp.Compare(b.FlowCount, a.FlowCount), cmp.Compare(a.Policy, b.Policy))
	})
	return messages
}

func (e *encoder) encodeSoftware() (messages []*pathmeshv1.SoftwareSummary) {
	for _, entry := range e.summary.Software {
		messages = append(messages,
			&pathmeshv1.SoftwareSummary{Version: entry.Software.Version, Release: entry.Software.Release, Sites: e.listSiteNames(entry.Sites)})
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.SoftwareSummary) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Release, a.Release))
	})
	return messages
}
