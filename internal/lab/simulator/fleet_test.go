//go:build !race

package simulator

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/server/fleetview"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

var (
	fleetScale     = flag.Float64("fleet-scale", 0.04, "the `scale` of TestFleetQuery; 1 is 3,000 sites")
	fleetPeerCount = flag.Int("fleet-peers", 8, "the `number` of peers of each site in TestFleetQuery")
	fleetSeed      = flag.Uint64("fleet-seed", 1, "the `seed` of TestFleetQuery")
	fleetWorkers   = flag.Int("fleet-workers", 1, "the `number` of threads of each simulation in TestFleetQuery")
)

// fleetScenario widens the narrow trunks of the midwest, which a fault elsewhere would congest: a second, real fault.
const fleetScenario = `
extends: veltora.yaml
warmup: 5s
duration: 20s
peers: {count: %d, same_region: 70%%, zipf: 0.5}
trunks:
  - {region: midwest, carrier: mpls, capacity: 8Gbit}
  - {region: midwest, carrier: isp-a, capacity: 8Gbit}
  - {region: midwest, carrier: isp-b, capacity: 8Gbit}
events: [%s]
`

const (
	killReplicas  = "{at: 0s, action: kill, sites: {role: replica}}"
	lossyTrunk    = "{at: 0s, action: degrade, trunk: {region: south, carrier: isp-a}, loss: 10%}"
	easternSplit  = "{at: 0s, action: partition, side: {regions: [northeast, southeast, midwest, britain, europe]}}"
	maxFleetDelay = 2 * time.Second
)

// queryFleet makes a fleet query at the site with name.
func queryFleet(t *testing.T, sim *simulation, name string) (response *pathmeshv1.GetFleetResponse) {
	site := sim.genesis.SiteByName(name).ID
	sim.getNode(site).process.queueCall(func(now mesh.Time, g *gateway.Gateway) {
		g.Queries().CollectFleet(now, func(result *query.Fleet) { response = fleetview.Encode(site, result) })
	})
	sim.requestVisit(site, sim.now)
	var eventLog strings.Builder
	sim.options.EventLog = &eventLog
	advanceTo(t, sim, sim.now+maxFleetDelay)
	if response == nil {
		t.Fatalf("%s has no result after %v", name, maxFleetDelay)
	}
	t.Logf("%d paths went down during the query", strings.Count(eventLog.String(), " path_down "))
	if count := strings.Count(eventLog.String(), " stall "); count > 0 {
		t.Errorf("%d stalls during the query, expected none", count)
	}
	return response
}

func formatSilentRegions(regions ...string) (faults []string) {
	for _, region := range regions {
		faults = append(faults, "region "+region+"  down")
	}
	return faults
}

func TestFleetQuery(t *testing.T) {
	slowtest.SkipIfShort(t)
	silentWest := formatSilentRegions("south", "plains", "mountain", "northwest", "southwest")
	silentEast := formatSilentRegions("northeast", "southeast", "midwest", "britain", "europe")
	for name, testCase := range map[string]struct {
		events string
		// expectedFaults holds "SCOPE REGION CARRIER SYMPTOM" as seen from the east, and from the west unless westernFaults is set.
		expectedFaults, westernFaults []string
	}{
		"healthy":       {},
		"dead replicas": {events: killReplicas + "," + lossyTrunk, expectedFaults: []string{"carrier south isp-a loss"}},
		"split":         {events: easternSplit, expectedFaults: silentWest, westernFaults: silentEast},
		"four faults": {
			events: `{at: 0s, action: degrade, trunk: {region: southeast, carrier: mpls}, delay: 110ms},
				{at: 0s, action: degrade, uplinks: {region: northwest, carrier: mpls}, jitter: 25ms},
				{at: 0s, action: degrade, trunk: {region: northeast, carrier: mpls}, loss: 2%},
				{at: 0s, action: fail, trunk: {region: midwest, carrier: isp-a}}`,
			expectedFaults: []string{
				"carrier southeast mpls delay", "carrier northwest mpls jitter", "carrier northeast mpls loss", "carrier midwest isp-a down",
			},
		},
		"core": {
			events:         "{at: 0s, action: fail, core: {between: [south, southwest], network: private}}",
			expectedFaults: []string{"route south mpls down"},
		},
		"uplink of one hub": {events: "{at: 0s, action: fail, uplinks: {name: dc-midwest, carrier: mpls}}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(fleetScenario, *fleetPeerCount, testCase.events)
			s, err := scenario.Parse("fleet.yaml", []byte(text), scenario.Options{Scale: *fleetScale, Seed: fleetSeed})
			if err != nil {
				t.Fatal(err)
			}
			options := Options{WorkerCount: *fleetWorkers}
			if err := options.applyDefaults(len(s.Topology.Sites)); err != nil {
				t.Fatal(err)
			}
			sim, err := newSimulation(s, options)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(sim.pool.stopWorkers)
			advanceTo(t, sim, 15*time.Second)
			checkFleet(t, sim, queryFleet(t, sim, "northeast-1"), testCase.expectedFaults)
			if testCase.westernFaults != nil {
				testCase.expectedFaults = testCase.westernFaults
			}
			checkFleet(t, sim, queryFleet(t, sim, "south-2"), testCase.expectedFaults)
		})
	}
}

// checkFleet requires exactly expectedFaults, and an answer from every running site outside their regions.
func checkFleet(t *testing.T, sim *simulation, response *pathmeshv1.GetFleetResponse, expectedFaults []string) {
	t.Helper()
	t.Logf("%s: %d of %d sites answered in %.0f ms, and %d are unhealthy",
		response.Site, response.AnsweredSiteCount, response.SiteCount, response.DurationMs, len(response.UnhealthySites))
	var faults []string
	for _, fault := range response.Faults {
		t.Log(fault.Summary)
		faults = append(faults, fmt.Sprintf("%s %s %s %s", fault.Scope, fault.Region, fault.Carrier, fault.Symptom))
	}
	slices.Sort(faults)
	if !slices.Equal(faults, slices.Sorted(slices.Values(expectedFaults))) {
		t.Errorf("%s: faults %q, expected %q", response.Site, faults, expectedFaults)
	}
	for _, site := range response.UnansweredSites {
		isCutOff := slices.Contains(expectedFaults, formatSilentRegions(site.Region)[0])
		if !isCutOff && sim.getNode(sim.genesis.SiteByName(site.Site).ID).isRunning() {
			t.Errorf("%s: no answer from the running site %v", response.Site, site)
		}
	}
}
