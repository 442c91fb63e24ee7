package family

import (
	"fmt"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/units"
)

// generator holds one scenario while it is drawn. Whatever a later step reads or
// changes has a type; the rest is kept as the YAML text of list elements.
type generator struct {
	sampler
	name         string
	seed         uint64
	gatewayCount int
	requirements requirements

	regions  []region
	diameter float64 // the longest distance between two regions, in milliseconds
	carriers []carrier
	wired    [3]string // the carriers of every hub; the first is private if the network has a private one
	hubs     []hub     // the first datacenterCount of them host the services
	profiles []profile // of branches
	trunks   []trunk   // by region, then carrier

	datacenterCount int
	hubCapacity     units.Rate
	peers           string

	peerings, services, policies, traffic, events entryList
}

// entryList is a YAML list of mappings. Each element is the text between a mapping's braces.
type entryList []string

func (l *entryList) addEntry(format string, arguments ...any) {
	*l = append(*l, fmt.Sprintf(format, arguments...))
}

func formatList(elements []string) string { return "[" + strings.Join(elements, ", ") + "]" }

func (l entryList) String() string {
	if len(l) == 0 {
		return "[]"
	}
	return "[{" + strings.Join(l, "}, {") + "}]"
}

// addEvent adds an event that lasts for length, or to the end of the run if length is 0.
func (g *generator) addEvent(start, length time.Duration, target, effect string) {
	if length == 0 {
		g.events.addEntry("at: %v, %s, %s", start, target, effect)
		return
	}
	g.events.addEntry("at: %v, for: %v, %s, %s", start, length, target, effect)
}

// formatClassField returns field as a further field of a mapping if the family needs traffic classes, and otherwise nothing.
func (g *generator) formatClassField(field string) string {
	if !g.requirements.trafficClasses {
		return ""
	}
	return ", " + field
}

// expandFile writes what has been drawn as a scenario file, and expands that.
func (g *generator) expandFile() (*scenario.Scenario, error) {
	var regions, carriers, trunks, sites, profiles, hubUplinks entryList
	for _, r := range g.regions {
		regions.addEntry("name: %s, location: [%v, %v], branch_count: %d", r.name, r.location[0], r.location[1], r.branchCount)
	}
	for _, c := range g.carriers {
		carriers.addEntry("name: %s, network: %s, transport: %v, stretch: %v, trunk_capacity: 1Gbit", c.name, c.network, c.transport, c.stretch)
	}
	for _, t := range g.trunks {
		trunks.addEntry("region: %s, carrier: %s, capacity: %v, buffer: %v, foreign_load: %v%s",
			t.region, t.carrier, t.getCapacity(), t.buffer, t.foreignLoad, g.formatClassField("priority_queue: true"))
	}
	for _, h := range g.hubs {
		sites.addEntry("name: %s, region: %s, profile: hub, relay: %t", h.name, g.regions[h.region].name, h.isRelay)
	}
	for _, name := range g.wired {
		hubUplinks.addEntry("carrier: %s, capacity: %v, delay: 0.4ms, jitter: 0.05ms", name, max(g.hubCapacity, units.Gbit))
	}
	profiles.addEntry("name: hub, weight: 0, uplinks: %v", hubUplinks)
	for _, p := range g.profiles {
		profiles.addEntry("name: %s, weight: %v, uplinks: %v", p.name, p.weight, p.uplinks)
	}
	text := fmt.Sprintf(`{name: %s, seed: %d, warmup: %v, duration: %v, regions: %v, carriers: %v, trunks: %v, peerings: %v,
		profiles: %v, sites: %v, replicas: %s, services: %v, policies: %v, filler_policy_count: %d, peers: {%s}, traffic: %v, events: %v}`,
		g.name, g.seed, warmup, duration, regions, carriers, trunks, g.peerings,
		profiles, sites, formatList(g.listReplicas()), g.services, g.policies, fillerPolicyCount, g.peers, g.traffic, g.events)
	return scenario.Parse(fmt.Sprintf("%s seed %d", g.name, g.seed), []byte(text), scenario.Options{})
}
