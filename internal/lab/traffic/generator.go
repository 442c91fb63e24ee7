// Package traffic generates the flows that a scenario's sites open.
//
// A site's flows depend only on the scenario and the site, never on what the
// gateways decide, so every mode, strategy and host count plays the same demand.
package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// The flows of the initial steady state, and the flows that activate peers, open at uniformly
	// random times within these periods, or within the first quarter of warmup if that is shorter.
	// They begin at the site's start time, which is uniformly random within Scenario.RampPeriod.
	maxInitialFlowPeriod = time.Second
	maxActivationPeriod  = 5 * time.Second

	activationFlowDuration            = time.Second
	activationFlowRate     units.Rate = 1000
)

// Flow is one planned flow.
type Flow struct {
	Policy      string
	Destination mesh.Destination
	Rate        units.Rate // offered in each direction
	Elastic     bool
	Pattern     scenario.PatternIndex
	Start, End  time.Duration // run times; End may be after the end of the run
}

// Generator produces one site's flows in order of start time. It is not safe for concurrent use.
type Generator struct {
	initialFlows []Flow // sorted by Start
	sources      []*classSource
	nextStart    time.Duration
	nextSource   *classSource // nil if the next flow is initialFlows[0]
}

// NewGenerator returns the generator of the given site.
func NewGenerator(s *scenario.Scenario, site mesh.SiteID) *Generator {
	generator := &Generator{}
	siteStartTime := time.Duration(s.NewRandom("ramp", int(site)).Float64() * float64(s.RampPeriod))
	random := s.NewRandom("peer activation", int(site))
	for _, peer := range s.Topology.Site(site).Peers {
		start := siteStartTime + drawEarlyTime(random, s, maxActivationPeriod)
		generator.initialFlows = append(generator.initialFlows, Flow{
			Policy:      policy.DefaultName,
			Destination: s.Topology.GetSiteDestination(peer),
			Rate:        activationFlowRate,
			Start:       start,
			End:         start + activationFlowDuration,
		})
	}
	for classIndex := range s.Traffic {
		source := newClassSource(s, classIndex, site, siteStartTime)
		if source == nil {
			continue
		}
		for range source.drawInitialFlowCount() {
			start := siteStartTime + drawEarlyTime(source.random, s, maxInitialFlowPeriod)
			generator.initialFlows = append(generator.initialFlows, source.drawFlow(start))
		}
		generator.sources = append(generator.sources, source)
	}
	slices.SortStableFunc(generator.initialFlows, func(a, b Flow) int { return cmp.Compare(a.Start, b.Start) })
	generator.selectNextSource()
	return generator
}

func drawEarlyTime(random *rand.Rand, s *scenario.Scenario, maxPeriod time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(min(s.Warmup/4, maxPeriod)))
}

// NextStart returns the start time of the next flow, or scenario.Forever if there is none.
func (g *Generator) NextStart() time.Duration { return g.nextStart }

// NextFlow consumes and returns the flow that starts at NextStart, which must not be scenario.Forever.
func (g *Generator) NextFlow() Flow {
	defer g.selectNextSource()
	if g.nextSource != nil {
		g.nextSource.scheduleNextStart(g.nextStart)
		return g.nextSource.drawFlow(g.nextStart)
	}
	flow := g.initialFlows[0]
	g.initialFlows = g.initialFlows[1:]
	if len(g.initialFlows) == 0 {
		g.initialFlows = nil // releases the backing array
	}
	return flow
}

func (g *Generator) selectNextSource() {
	g.nextStart, g.nextSource = scenario.Forever, nil
	if len(g.initialFlows) > 0 {
		g.nextStart = g.initialFlows[0].Start
	}
	for _, source := range g.sources {
		if source.nextStart < g.nextStart {
			g.nextStart, g.nextSource = source.nextStart, source
		}
	}
}
