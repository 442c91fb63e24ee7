package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// regionTargetCount is the number of fixed destinations that a source has in a target region.
const regionTargetCount = 4

// classSource is the Poisson process of one traffic class at one site.
type classSource struct {
	class          *scenario.TrafficClass
	random         *rand.Rand
	site           mesh.SiteID
	topology       *scenario.Topology
	isTransaction  bool
	flowsPerSecond float64
	targetSites    []mesh.SiteID // the destinations of a peers or region target
	nextStart      time.Duration
}

// newClassSource returns nil if site opens no flows of the class.
func newClassSource(s *scenario.Scenario, classIndex int, site mesh.SiteID, siteStartTime time.Duration) *classSource {
	class := &s.Traffic[classIndex]
	sourceIndex, isSource := slices.BinarySearchFunc(class.Sources, site,
		func(source scenario.TrafficSource, site mesh.SiteID) int { return cmp.Compare(source.Site, site) })
	if !isSource {
		return nil
	}
	source := &classSource{
		class:          class,
		random:         s.NewRandom("flows of class "+strconv.Itoa(classIndex), int(site)),
		site:           site,
		isTransaction:  s.GetPattern(class.Pattern).IsTransaction,
		topology:       s.Topology,
		flowsPerSecond: class.Sources[sourceIndex].FlowsPerSecond,
	}
	switch {
	case class.Target.Peers:
		source.targetSites = s.Topology.Site(site).Peers
	case class.Target.RegionSites != nil:
		source.targetSites = source.drawRegionTargets()
	}
	source.scheduleNextStart(max(class.Start, siteStartTime))
	return source
}

// drawRegionTargets returns up to regionTargetCount distinct sites of the target region, never the source itself.
func (c *classSource) drawRegionTargets() []mesh.SiteID {
	candidates := c.class.Target.RegionSites
	candidateCount := len(candidates)
	if _, containsSource := slices.BinarySearch(candidates, c.site); containsSource {
		candidateCount--
	}
	var targets []mesh.SiteID
	for len(targets) < min(regionTargetCount, candidateCount) {
		if site := candidates[c.random.IntN(len(candidates))]; site != c.site && !slices.Contains(targets, site) {
			targets = append(targets, site)
		}
	}
	return targets
}

// drawInitialFlowCount returns the number of flows alive at the start of the run. In steady
// state it is Poisson distributed, with a mean of the arrival rate times the mean duration.
func (c *classSource) drawInitialFlowCount() int {
	if c.class.Start > 0 {
		return 0
	}
	mean := c.flowsPerSecond * c.class.FlowDuration.Seconds()
	count := 0
	for sum := c.random.ExpFloat64(); sum < mean; sum += c.random.ExpFloat64() {
		count++
	}
	return count
}

func (c *classSource) scheduleNextStart(previousStart time.Duration) {
	c.nextStart = scenario.Forever
	interval := c.random.ExpFloat64() / c.flowsPerSecond * float64(time.Second)
	if interval < float64(c.class.Stop-previousStart) {
		c.nextStart = previousStart + time.Duration(interval)
	}
}

func (c *classSource) drawFlow(start time.Duration) Flow {
	flow := Flow{
		Policy:      c.class.Policies[c.random.IntN(len(c.class.Policies))],
		Destination: c.drawDestination(),
		Rate:        c.class.FlowRate,
		Elastic:     c.class.Elastic,
		Pattern:     c.class.Pattern,
		Start:       start,
		End:         start + time.Duration(c.random.ExpFloat64()*float64(c.class.FlowDuration)),
	}
	if c.isTransaction {
		flow.End = start + c.class.FlowDuration
	}
	return flow
}

func (c *classSource) drawDestination() mesh.Destination {
	switch {
	case c.targetSites != nil:
		return c.topology.GetSiteDestination(c.targetSites[c.random.IntN(len(c.targetSites))])
	case c.class.Target.Any:
		site := mesh.SiteID(1 + c.random.IntN(c.topology.CountSites()-1))
		if site >= c.site {
			site++
		}
		return c.topology.GetSiteDestination(site)
	}
	return c.class.Target.Destination
}
