package fleet

import (
	"fmt"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A Summary takes no more than this from one site's report, so that one site cannot make its collector's reply too large.
const (
	maxProblemCount = 16
	maxTextLength   = 64
	// maxUnappliedCount bounds the distinct names in Summary.UnappliedSettings, each of which has a bitmap of sites.
	maxUnappliedCount = 64
	// maxObservationCount covers 64 regions with 4 carriers each.
	maxObservationCount = 256
)

// Summary is the sum of the reports of many sites. It holds counts for the healthy ones, and details only for the others.
// The zero value is empty.
type Summary struct {
	// Software holds every site that answered.
	Software       []SoftwareSites          `cbor:"1,keyasint,omitempty"`
	Groups         map[Group]UplinkCounts   `cbor:"2,keyasint,omitempty"`
	Routes         map[Route]Evidence       `cbor:"3,keyasint,omitempty"`
	Flows          map[policy.ID]FlowCounts `cbor:"4,keyasint,omitempty"`
	UnhealthySites []SiteDetail             `cbor:"5,keyasint,omitempty"`
	// MeteredSites holds the sites with flows on a metered uplink.
	MeteredSites []MeteredUse `cbor:"6,keyasint,omitempty"`
	// UnappliedSettings holds the sites that report each setting in Report.UnappliedSettings.
	UnappliedSettings map[string]mesh.SiteSet `cbor:"7,keyasint,omitempty"`
}

// SoftwareSites holds the sites that run one release and version.
type SoftwareSites struct {
	Software Software     `cbor:"1,keyasint"`
	Sites    mesh.SiteSet `cbor:"2,keyasint"`
}

// UplinkCounts counts the uplinks of one group.
type UplinkCounts struct {
	Answered uint64 `cbor:"1,keyasint,omitempty"`
	Down     uint64 `cbor:"2,keyasint,omitempty"`
	Degraded uint64 `cbor:"3,keyasint,omitempty"`
	Drained  uint64 `cbor:"4,keyasint,omitempty"`
	// Affected uplinks have at least one impaired observation.
	Affected  uint64 `cbor:"5,keyasint,omitempty"`
	FlowCount uint64 `cbor:"6,keyasint,omitempty"`
	Rate      uint64 `cbor:"7,keyasint,omitempty"`
	Unknown   uint64 `cbor:"8,keyasint,omitempty"`
}

func (c UplinkCounts) add(other UplinkCounts) UplinkCounts {
	return UplinkCounts{
		c.Answered + other.Answered, c.Down + other.Down, c.Degraded + other.Degraded, c.Drained + other.Drained,
		c.Affected + other.Affected, c.FlowCount + other.FlowCount, c.Rate + other.Rate, c.Unknown + other.Unknown,
	}
}

// Route identifies the observations that the uplinks of Local make of Remote.
type Route struct {
	_             struct{} `cbor:",toarray"`
	Local, Remote Group
}

// Evidence sums observations by their symptoms.
type Evidence struct {
	_                  struct{} `cbor:",toarray"`
	Counts, Magnitudes [symptomCount]uint32
}

func (e Evidence) add(other Evidence) Evidence {
	for symptom := range symptomCount {
		e.Counts[symptom] += other.Counts[symptom]
		e.Magnitudes[symptom] += other.Magnitudes[symptom]
	}
	return e
}

// MeteredUse is the load on the metered uplinks of one site.
type MeteredUse struct {
	_               struct{} `cbor:",toarray"`
	Site            mesh.SiteID
	FlowCount, Rate uint64
}

// addEntry adds value to the entry of key in the map at entries, which may be nil.
func addEntry[Key comparable, Value any](entries *map[Key]Value, key Key, value Value, add func(a, b Value) Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = add((*entries)[key], value)
}

func truncateText(text string) string { return fmt.Sprintf("%.*s", maxTextLength, text) }

// AddReport adds the report of site, which it must not hold yet. It ignores uplinks that site does not have.
func (s *Summary) AddReport(site *config.Site, report *Report) {
	s.ensureSoftware(Software{Version: report.Software.Version, Release: truncateText(report.Software.Release)}).Add(site.ID)
	metered := MeteredUse{Site: site.ID}
	for _, uplink := range report.ListUplinks(site) {
		entry := site.Uplink(uplink.Index)
		s.addUplink(GetGroup(site, entry), &uplink)
		if entry.Metered {
			metered.FlowCount, metered.Rate = metered.FlowCount+uplink.FlowCount, metered.Rate+uplink.Rate
		}
	}
	for policyID, counts := range report.Flows {
		addEntry(&s.Flows, policyID, counts, FlowCounts.Add)
	}
	if detail := report.EvaluateHealth(site); !detail.IsHealthy() {
		s.UnhealthySites = append(s.UnhealthySites, detail)
	}
	for _, name := range report.UnappliedSettings[:min(len(report.UnappliedSettings), maxProblemCount)] {
		s.addUnappliedSetting(name, site.ID)
	}
	if metered.FlowCount > 0 {
		s.MeteredSites = append(s.MeteredSites, metered)
	}
}

func (s *Summary) addUnappliedSetting(name string, site mesh.SiteID) {
	name = truncateText(name)
	if s.UnappliedSettings[name] == nil && len(s.UnappliedSettings) == maxUnappliedCount {
		return
	}
	addEntry(&s.UnappliedSettings, name, nil, func(sites, _ mesh.SiteSet) mesh.SiteSet {
		sites.Add(site)
		return sites
	})
}

func (s *Summary) addUplink(group Group, uplink *UplinkReport) {
	counts := UplinkCounts{Answered: 1, FlowCount: uplink.FlowCount, Rate: uplink.Rate}
	switch {
	case uplink.IsDown:
		counts.Down = 1
	case uplink.IsUnknown:
		counts.Unknown = 1
	case uplink.Symptom != SymptomNone:
		counts.Degraded = 1
	}
	if uplink.IsDrained {
		counts.Drained = 1
	}
	for _, observation := range uplink.Observations[:min(len(uplink.Observations), maxObservationCount)] {
		if observation.Symptom >= symptomCount {
			continue
		}
		var evidence Evidence
		evidence.Counts[observation.Symptom], evidence.Magnitudes[observation.Symptom] = 1, uint32(observation.Magnitude)
		addEntry(&s.Routes, Route{Local: group, Remote: observation.Remote}, evidence, Evidence.add)
		if observation.Symptom != SymptomNone {
			counts.Affected = 1
		}
	}
	addEntry(&s.Groups, group, counts, UplinkCounts.add)
}

func (s *Summary) ensureSoftware(software Software) *mesh.SiteSet {
	index := slices.IndexFunc(s.Software, func(entry SoftwareSites) bool { return entry.Software == software })
	if index < 0 {
		index, s.Software = len(s.Software), append(s.Software, SoftwareSites{Software: software})
	}
	return &s.Software[index].Sites
}

// Merge adds other, the summary of a collector that was assigned sites. It ignores what other says about any other site.
func (s *Summary) Merge(other *Summary, sites mesh.SiteSet) {
	var answered mesh.SiteSet
	for _, entry := range other.Software {
		for site := range entry.Sites.UpTo(mesh.SiteID(8 * len(sites))) {
			if sites.Contains(site) && !answered.Contains(site) {
				answered.Add(site)
				s.ensureSoftware(entry.Software).Add(site)
			}
		}
	}
	for group, counts := range other.Groups {
		addEntry(&s.Groups, group, counts, UplinkCounts.add)
	}
	for route, evidence := range other.Routes {
		addEntry(&s.Routes, route, evidence, Evidence.add)
	}
	for policyID, counts := range other.Flows {
		addEntry(&s.Flows, policyID, counts, FlowCounts.Add)
	}
	for _, detail := range other.UnhealthySites {
		if answered.Contains(detail.Site) {
			s.UnhealthySites = append(s.UnhealthySites, detail)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(other.UnappliedSettings)) {
		for site := range other.UnappliedSettings[name].UpTo(mesh.SiteID(8 * len(answered))) {
			if answered.Contains(site) {
				s.addUnappliedSetting(name, site)
			}
		}
	}
	for _, use := range other.MeteredSites {
		if answered.Contains(use.Site) {
			s.MeteredSites = append(s.MeteredSites, use)
		}
	}
}

// HasAnswered reports whether s includes the report of site.
func (s *Summary) HasAnswered(site mesh.SiteID) bool {
	return slices.ContainsFunc(s.Software, func(entry SoftwareSites) bool { return entry.Sites.Contains(site) })
}
