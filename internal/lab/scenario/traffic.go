package scenario

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func (s *Scenario) addTrafficClass(spec *trafficSpec) error {
	if err := checkTrafficSpec(spec); err != nil {
		return err
	}
	random := s.NewRandom("traffic sources", len(s.Traffic))
	policies, policiesError := s.matchPolicies(spec.Policy)
	sites, sitesError := s.selectSites(&spec.From, random)
	target, targetError := s.resolveTarget(&spec.To)
	if err := cmp.Or(policiesError, yamlfile.PrefixPath("from", sitesError), yamlfile.PrefixPath("to", targetError)); err != nil {
		return err
	}
	pattern, err := s.addPattern(spec, policies)
	if err != nil {
		return err
	}
	class := TrafficClass{
		Policies: policies, Target: target, FlowDuration: spec.FlowDuration.Duration(),
		FlowRate: spec.getFlowRate(), Elastic: spec.Elastic, Pattern: pattern, Stop: Forever,
	}
	if spec.Start != nil {
		class.Start = s.Warmup + spec.Start.Duration()
	}
	if spec.Stop != nil {
		class.Stop = s.Warmup + spec.Stop.Duration()
	}
	sites = slices.DeleteFunc(sites, func(site mesh.SiteID) bool {
		return s.Topology.Site(site).IsFurtherGateway() || !s.hasDestination(site, target)
	})
	for index, weight := range drawZipfWeights(random, len(sites), spec.SourceZipf) {
		class.Sources = append(class.Sources, TrafficSource{Site: sites[index], FlowsPerSecond: *spec.FlowsPerSecond * weight})
	}
	s.Traffic = append(s.Traffic, class)
	return nil
}

func checkTrafficSpec(spec *trafficSpec) error {
	if spec.From.Role == roleLeader {
		return yamlfile.Errorf("from.role", "the leader is resolved when an event fires, so traffic cannot select it")
	}
	if spec.Transaction && spec.FlowRate != nil {
		return yamlfile.Errorf("flow_rate", "a transaction has a fixed size, so it takes no rate")
	}
	start := yamlfile.GetOrDefault(spec.Start, 0)
	return cmp.Or(
		checkPresent("flows_per_second", spec.FlowsPerSecond != nil),
		checkRange("flows_per_second", yamlfile.GetOrDefault(spec.FlowsPerSecond, 0), 0, maxFlowCount),
		checkRange("source_zipf", spec.SourceZipf, 0, maxZipfExponent),
		checkRange("flow_duration", spec.FlowDuration, minDuration, maxDuration),
		checkPresent("flow_rate", spec.FlowRate != nil || spec.Transaction),
		checkRange("flow_rate", yamlfile.GetOrDefault(spec.FlowRate, 0), 0, units.Tbit),
		checkRange("start", start, 0, maxDuration),
		checkRange("stop", yamlfile.GetOrDefault(spec.Stop, start), start, maxDuration),
	)
}

// matchPolicies returns the names of the policies that a name or a glob selects.
// A glob matches the built-in default policy only if the file redefines it.
func (s *Scenario) matchPolicies(pattern string) ([]string, error) {
	if named := s.PolicySet.ByName(pattern); named != nil {
		return []string{named.Name}, nil
	}
	if _, err := path.Match(pattern, ""); err != nil {
		return nil, yamlfile.Errorf("policy", "invalid glob %q: %w", pattern, err)
	}
	var names []string
	for _, spec := range s.Policies {
		if isMatch, _ := path.Match(strings.ToLower(pattern), strings.ToLower(spec.Name)); isMatch {
			names = append(names, spec.Name)
		}
	}
	if len(names) == 0 {
		return nil, s.checkPolicyName("policy", pattern)
	}
	return names, nil
}

func (s *Scenario) resolveTarget(spec *targetSpec) (TrafficTarget, error) {
	target := TrafficTarget{Peers: spec.Peers, Any: spec.Any}
	var err error
	switch {
	case countTrue(spec.Service != "", spec.Site != "", spec.Region != "", spec.Peers, spec.Any) != 1:
		err = yamlfile.Errorf("", "expected exactly one of service, site, region, peers and any")
	case spec.Peers && s.file.Peers.Count == 0:
		err = yamlfile.Errorf("peers", "sites have no peers, because the top-level peers.count is missing or 0")
	case spec.Service != "":
		var index int
		index, err = s.names.services.findIndex("service", spec.Service)
		target.Destination.Service = mesh.ServiceID(index + 1)
	case spec.Site != "":
		if target.Destination.Site, err = s.findSite("site", spec.Site); err == nil {
			target.Destination = s.Topology.GetSiteDestination(target.Destination.Site)
		}
	case spec.Region != "":
		target.RegionSites, err = s.filterSites(&siteSelector{Region: spec.Region})
		target.RegionSites = slices.DeleteFunc(target.RegionSites, func(site mesh.SiteID) bool { return s.Topology.Site(site).IsFurtherGateway() })
	}
	return target, err
}

// hasDestination reports whether target has a destination that source does not serve itself.
func (s *Scenario) hasDestination(source mesh.SiteID, target TrafficTarget) bool {
	switch {
	case target.Any:
		return true
	case target.Peers:
		return len(s.Topology.Site(source).Peers) > 0
	case target.Destination.Service != 0:
		return !slices.Contains(s.Topology.Service(target.Destination.Service).Sites, source)
	case target.Destination.Site != 0:
		return target.Destination.Site != source
	}
	return slices.ContainsFunc(target.RegionSites, func(site mesh.SiteID) bool { return site != source })
}

// checkFlowCount refuses a scenario whose history would not fit in memory.
func (s *Scenario) checkFlowCount() error {
	flowCount := 0.0
	for _, class := range s.Traffic {
		period := max(min(class.Stop, s.EndTime())-class.Start, 0)
		if class.Start == 0 {
			period += class.FlowDuration // the initial steady state
		}
		for _, source := range class.Sources {
			flowCount += source.FlowsPerSecond * period.Seconds()
		}
	}
	if flowCount > maxFlowCount {
		return yamlfile.Errorf("traffic", "the run would open about %.3g flows, expected at most %d", flowCount, maxFlowCount)
	}
	return nil
}
