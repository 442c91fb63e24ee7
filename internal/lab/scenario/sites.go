package scenario

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// defaultNamedSiteCoreCount is the size of a small server. A branch has one core.
const defaultNamedSiteCoreCount = 4

// profile is a resolved profileSpec.
type profile struct {
	name    string
	weight  float64
	uplinks []Uplink
}

// addSites adds the named sites, then each region's branches, and assigns their peers.
func (s *Scenario) addSites() error {
	var profiles []profile
	err := addEach("profiles", s.file.Profiles, func(spec *profileSpec) error {
		resolved, err := s.resolveProfile(spec)
		profiles = append(profiles, resolved)
		return err
	})
	if err != nil {
		return err
	}
	if err := addEach("sites", s.file.Sites, func(spec *siteSpec) error { return s.addNamedSite(spec, profiles) }); err != nil {
		return err
	}
	referencedNames := s.file.listSiteReferences()
	err = addEach("regions", s.file.Regions, func(spec *regionSpec) error { return s.addBranches(spec, profiles, referencedNames) })
	if err != nil {
		return err
	}
	meanPeerCount := min(s.file.Peers.Count, max(len(s.Topology.Sites)-1, 0))
	if err := checkRange("peers.count", meanPeerCount, 0, maxMeanPeerCount); err != nil {
		return err
	}
	assignPeers(s.Topology, s.file.Peers, s.NewRandom("peers", 0))
	return s.addFurtherGateways(profiles)
}

func (s *Scenario) resolveProfile(spec *profileSpec) (profile, error) {
	resolved := profile{name: spec.Name, weight: yamlfile.GetOrDefault(spec.Weight, 1)}
	uplinksError := addEach("uplinks", spec.Uplinks, func(uplink *uplinkSpec) error {
		carrier, err := s.names.carriers.findIndex("carrier", uplink.Carrier)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(resolved.uplinks, func(other Uplink) bool { return other.Carrier == carrier }) {
			return yamlfile.Errorf("carrier", "the profile already has an uplink of carrier %q", uplink.Carrier)
		}
		next, err := s.resolveUplink(uplink, carrier)
		resolved.uplinks = append(resolved.uplinks, next)
		return err
	})
	return resolved, cmp.Or(
		s.names.profiles.addName("name", spec.Name),
		checkRange("weight", resolved.weight, 0, math.MaxInt32),
		checkLength("uplinks", len(spec.Uplinks), 1, mesh.MaxUplinks),
		uplinksError,
	)
}

func (s *Scenario) resolveUplink(spec *uplinkSpec, carrier int) (Uplink, error) {
	queue, queueError := spec.resolveQueue()
	uplink := Uplink{
		Carrier: carrier, Capacity: spec.Capacity,
		OutCapacity: yamlfile.GetOrDefault(spec.TrueCapacity.Out, spec.Capacity),
		InCapacity:  yamlfile.GetOrDefault(spec.TrueCapacity.In, spec.Capacity),
		Delay:       spec.Delay.Duration(), Jitter: spec.Jitter.Duration(), JitterTail: spec.JitterTail,
		Loss: spec.Loss.Fraction(), Metered: spec.Metered, NAT: spec.NAT, Conduit: spec.Conduit, Queue: queue,
	}
	var conduitError error
	if spec.Conduit != "" && s.names.conduits.getIndex(spec.Conduit) < 0 {
		conduitError = s.names.conduits.addName("conduit", spec.Conduit)
	}
	return uplink, cmp.Or(
		checkCapacity("capacity", spec.Capacity),
		checkCapacity("true_capacity.out", uplink.OutCapacity),
		checkCapacity("true_capacity.in", uplink.InCapacity),
		checkRange("delay", spec.Delay, 0, maxDuration),
		checkRange("jitter", spec.Jitter, 0, maxDuration),
		checkRange("jitter_tail", spec.JitterTail, 0, maxJitterTail),
		conduitError,
		queueError,
	)
}

func (s *Scenario) addNamedSite(spec *siteSpec, profiles []profile) error {
	region, regionError := s.names.regions.findIndex("region", spec.Region)
	profileIndex, profileError := s.names.profiles.findIndex("profile", spec.Profile)
	coreCount := yamlfile.GetOrDefault(spec.Cores, defaultNamedSiteCoreCount)
	if err := cmp.Or(regionError, profileError, checkRange("cores", coreCount, 1, maxCoreCount)); err != nil {
		return err
	}
	uplinks := slices.Clone(profiles[profileIndex].uplinks)
	for index := range uplinks {
		uplink := &uplinks[index]
		uplink.Capacity = s.scaleCapacity(uplink.Capacity)
		uplink.OutCapacity, uplink.InCapacity = s.scaleCapacity(uplink.OutCapacity), s.scaleCapacity(uplink.InCapacity)
	}
	return s.addSite(Site{
		Name: spec.Name, Region: region, Profile: spec.Profile, Named: true, Relay: spec.Relay, CoreCount: coreCount, Uplinks: uplinks,
	})
}

func (s *Scenario) addSite(site Site) error {
	site.ID = mesh.SiteID(len(s.Topology.Sites) + 1)
	s.Topology.Sites = append(s.Topology.Sites, site)
	return s.names.sites.addName("name", site.Name)
}

// addBranches adds a region's branches. A branch's profile depends only on the seed and its name, not on the scale.
func (s *Scenario) addBranches(spec *regionSpec, profiles []profile, referencedNames []string) error {
	branchCount := roundShare(spec.BranchCount, s.Scale)
	if branchCount > MaxSiteCount-len(s.Topology.Sites) {
		return yamlfile.Errorf("branch_count", "at scale %v the scenario exceeds the maximum of %d sites", s.Scale, MaxSiteCount)
	}
	for _, number := range listBranchNumbers(spec, branchCount, referencedNames) {
		drawn := drawProfile(profiles, s.NewRandom("profile in "+spec.Name, number).Float64())
		if drawn == nil {
			return yamlfile.Errorf("branch_count", "branches need a profile whose weight is above 0")
		}
		branch := Site{
			Name: formatBranchName(spec.Name, number), Region: s.names.regions.getIndex(spec.Name),
			Profile: drawn.name, CoreCount: 1, Uplinks: drawn.uplinks,
		}
		if err := s.addSite(branch); err != nil {
			return err
		}
	}
	return nil
}

func formatBranchName(region string, number int) string { return region + "-" + strconv.Itoa(number) }

// roundShare returns count times factor, rounded, but not 0 if both are positive.
func roundShare(count int, factor float64) int {
	if count == 0 || factor == 0 {
		return 0
	}
	return max(int(math.Round(float64(count)*factor)), 1)
}

// listBranchNumbers returns the sorted numbers of a region's branches: those that
// the file refers to by name, so that it runs at every scale, and then the lowest ones.
func listBranchNumbers(spec *regionSpec, branchCount int, referencedNames []string) []int {
	var numbers []int
	isReferenced := map[int]bool{}
	for _, name := range referencedNames {
		number, err := strconv.Atoi(name[strings.LastIndexByte(name, '-')+1:])
		isBranch := err == nil && strings.EqualFold(name, formatBranchName(spec.Name, number)) && number >= 1 && number <= spec.BranchCount
		if isBranch && !isReferenced[number] {
			isReferenced[number] = true
			numbers = append(numbers, number)
		}
	}
	for number := 1; len(numbers) < branchCount; number++ {
		if !isReferenced[number] {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// drawProfile maps a uniform value in [0, 1) to a profile by weight. It returns nil if all weights are 0.
func drawProfile(profiles []profile, uniformValue float64) *profile {
	totalWeight := 0.0
	for _, candidate := range profiles {
		totalWeight += candidate.weight
	}
	var drawn *profile
	remainingWeight := uniformValue * totalWeight
	for index := 0; index < len(profiles) && remainingWeight >= 0; index++ {
		if profiles[index].weight > 0 {
			drawn = &profiles[index]
			remainingWeight -= drawn.weight
		}
	}
	return drawn
}

// listSiteReferences returns every site name that f uses, with duplicates and empty strings.
func (f *fileSpec) listSiteReferences() []string {
	names := slices.Clone(f.Replicas)
	addSelector := func(selector *siteSelector) {
		if selector != nil {
			names = append(append(names, selector.Name), selector.Names...)
		}
	}
	for _, service := range f.Services {
		names = append(names, service.Sites...)
	}
	for _, class := range f.Traffic {
		names = append(names, class.To.Site)
		addSelector(&class.From)
	}
	for _, event := range f.Events {
		names = append(names, event.Via)
		addSelector(event.Side)
		addSelector(event.Sites)
		if event.Inventory != nil {
			addSelector(&event.Inventory.Sites)
		}
		if event.Uplinks != nil {
			addSelector(&event.Uplinks.siteSelector)
		}
	}
	return names
}

// findSites resolves the list of site names at path, which must be distinct.
func (s *Scenario) findSites(path string, names []string) ([]mesh.SiteID, error) {
	indexes, err := s.names.sites.findIndexes(path, names)
	sites := make([]mesh.SiteID, len(indexes))
	for listIndex, index := range indexes {
		if slices.Contains(indexes[:listIndex], index) {
			return nil, yamlfile.Errorf(yamlfile.IndexPath(path, listIndex), "site %q is listed twice", names[listIndex])
		}
		sites[listIndex] = s.Topology.Sites[index].ID
	}
	return sites, err
}

// findSite resolves the site name at path.
func (s *Scenario) findSite(path, name string) (mesh.SiteID, error) {
	index, err := s.names.sites.findIndex(path, name)
	return mesh.SiteID(index + 1), err
}

func (s *Scenario) addService(spec *serviceSpec) error {
	sites, sitesError := s.findSites("sites", spec.Sites)
	id := mesh.ServiceID(len(s.Topology.Services) + 1)
	service := Service{ID: id, Name: spec.Name, Sites: sites, FailoverDelay: spec.toInventorySpec().ResolveFailoverDelay()}
	s.Topology.Services = append(s.Topology.Services, service)
	return cmp.Or(s.names.services.addName("name", spec.Name), sitesError, checkPresent("sites", len(sites) > 0))
}
