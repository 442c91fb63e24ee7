package announce_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/announce"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

var seedCount = flag.Int("route-seeds", 3, "the number of seeds of TestPromiseHoldsUnderRandomFaults")

// spreadTimeout is the time in which a change must reach every gateway of a connected mesh.
const spreadTimeout = time.Second

func TestRoutesSpreadAndThenCostNothing(t *testing.T) {
	for name, modify := range map[string]func(*gateway.Options){"inline": func(*gateway.Options) {}, "threads": gatewaytest.WithShardThreads} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newInventory(9), modify)
			f.announce(6, newRoutes(0, 2000))
			f.announce(7, newRoutes(1000, 3000))
			f.waitForConvergence(spreadTimeout)
			f.RunFor(2 * time.Second)
			byteCount := f.countSentBytes()
			if f.RunFor(time.Minute); f.countSentBytes() != byteCount {
				t.Errorf("a steady table cost %d bytes, expected 0", f.countSentBytes()-byteCount)
			}
			f.announce(6, newRoutes(0, 1999))
			f.waitForConvergence(200 * time.Millisecond)
			f.RunFor(time.Second)
			if size := (f.countSentBytes() - byteCount) / uint64(len(f.Nodes)); size > 150 {
				t.Errorf("one withdrawal cost %d bytes per gateway, expected a delta of at most 150", size)
			}
		})
	}
}

func TestMeshWithoutPermittedPrefixesSendsNothing(t *testing.T) {
	f := newFixture(t, configtest.NewInventoryWithAddressSpace(7))
	f.getNode(6).Speaker().SetLocalRoutes(f.Now, mesh.DefaultSegment, newRoutes(0, 10))
	f.waitForConvergence(0)
	if f.RunFor(10 * time.Second); f.countSentBytes() != 0 {
		t.Errorf("%d bytes were sent, expected 0", f.countSentBytes())
	}
}

// The relays are replicas, so the branches must find each other.
func TestRoutesSpreadWithAllReplicasAndRelaysDead(t *testing.T) {
	f := newFixture(t, newInventory(20))
	f.announce(6, newRoutes(0, 100))
	f.waitForConvergence(spreadTimeout)
	f.setKilled(true, 1, 2, 3, 4, 5)
	f.announce(7, newRoutes(100, 200))
	f.waitForConvergence(8 * time.Second)
	for index := range 10 {
		f.RunFor(time.Second)
		f.announce(6, newRoutes(index+1, 100))
		f.waitForConvergence(spreadTimeout)
	}
	f.setKilled(false, 1, 2, 3, 4, 5)
	f.waitForConvergence(5 * time.Second)
	f.RunFor(20 * time.Second)
	byteCount := f.countSentBytes()
	if f.RunFor(20 * time.Second); f.countSentBytes() != byteCount {
		t.Errorf("%d bytes were sent after the relays' return, expected 0", f.countSentBytes()-byteCount)
	}
}

func TestHealedSplitSendsOnlyNewestState(t *testing.T) {
	f := newFixture(t, newInventory(12))
	f.announce(6, newRoutes(0, 5000))
	f.announce(7, newRoutes(5000, 10000))
	f.waitForConvergence(spreadTimeout)
	evenSide := f.split(isOdd)
	for index := range 120 {
		f.announce(6, newRoutes(0, 5000).Toggle(newRoutes(20000+10*index, 20010+10*index)))
		f.RunFor(500 * time.Millisecond)
	}
	f.waitForConvergence(spreadTimeout, evenSide...) // The routes of site 7, beyond the split, have stayed.
	f.announce(7, newRoutes(5001, 10000))
	f.RunFor(time.Second)
	byteCount := f.getNode(9).Speaker().Counters().ReceivedBytes
	f.heal()
	f.waitForConvergence(3 * time.Second)
	f.RunFor(5 * time.Second)
	if size := f.getNode(9).Speaker().Counters().ReceivedBytes - byteCount; size > 1000 {
		t.Errorf("a branch received %d bytes after the split, expected at most 1000: neither a backlog nor a whole set", size)
	}
}

func (f *fixture) restartWithEmptyDisk(site mesh.SiteID) {
	f.storages[site].Storage = store.NewMemory()
	f.getNode(site).Restart(f.tb)
}

func TestSequenceSurvivesLostDiskWithoutClock(t *testing.T) {
	for name, routes := range map[string]rib.Set{"other routes": newRoutes(50, 60), "no routes": ""} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newInventory(8))
			for index := range 20 {
				f.announce(6, newRoutes(0, index+1))
				f.RunFor(time.Second)
			}
			f.restartWithEmptyDisk(6)
			f.announce(6, routes)
			f.waitForConvergence(3 * time.Second)
		})
	}
}

// The far side of a split holds the site's last announcement before it lost its disk, which the site cannot learn until the split ends.
func TestOlderAnnouncementBeyondSplitDoesNotReturn(t *testing.T) {
	f := newFixture(t, newInventory(10), func(options *gateway.Options) { options.StartDate = time.Unix(1_800_000_000, 0) })
	f.announce(6, newRoutes(0, 1))
	f.waitForConvergence(spreadTimeout)
	f.split(func(site mesh.SiteID) bool { return isOdd(site) || site == 6 })
	f.RunFor(5 * time.Second)
	for index := range 10 {
		f.announce(6, newRoutes(1, index+2))
		f.RunFor(time.Second)
	}
	evenSide := f.split(isOdd)
	f.restartWithEmptyDisk(6)
	f.announce(6, newRoutes(100, 101))
	f.waitForConvergence(8*time.Second, evenSide...)
	f.heal()
	for range 500 {
		f.RunFor(gatewaytest.StepDuration)
		f.waitForConvergence(0, evenSide...)
	}
	f.waitForConvergence(0)
}

func TestRestartKeepsRoutesWithoutPeers(t *testing.T) {
	f := newFixture(t, newInventory(8))
	f.announce(6, newRoutes(0, 50))
	f.RunFor(2 * time.Second)
	f.announce(6, newRoutes(0, 100))
	f.RunFor(300 * time.Millisecond)
	f.split(func(site mesh.SiteID) bool { return site == 7 })
	f.getNode(7).Restart(t)
	f.getNode(6).Restart(t) // It has not read its routes yet, and must not withdraw them.
	f.waitForConvergence(0)
	f.RunFor(10 * time.Second)
	f.storages[7].Storage.(*store.Memory).ClearRuntime() // a reboot
	f.getNode(7).Restart(t)
	f.waitForConvergence(0)

	f.heal()
	if err := cmp.Or(f.storages[7].ReplaceFile("routes.bin", []byte("damaged")), f.storages[7].WriteMarker("routes.bin", []byte{0x82, 1})); err != nil {
		t.Fatal(err)
	}
	f.getNode(7).Restart(t)
	f.waitForConvergence(3 * time.Second)
}

func (f *fixture) applyEdit(operations string) {
	f.tb.Helper()
	replica, result := f.getNode(3), replication.EditResult{}
	edit, err := replica.Config().SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.EditID(fmt.Sprint(f.Now)), Operations: configtest.ParseOperations(f.tb, operations),
		Allow: []config.Hazard{config.HazardRemovedPrefixes},
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	replica.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result = outcome })
	if f.RunFor(2 * time.Second); result.Outcome != replication.OutcomeAcknowledged {
		f.tb.Fatalf("%s: result %+v, expected an acknowledgement", operations, result)
	}
}

func TestOnlyPermittedRoutesAreUsed(t *testing.T) {
	f := newFixture(t, newInventory(8))
	foreignRoutes := rib.NewSet(netip.MustParsePrefix("10.0.7.0/25"), netip.MustParsePrefix("100.0.0.0/7"))
	f.getNode(6).Speaker().SetLocalRoutes(f.Now, mesh.DefaultSegment, newRoutes(0, 8).Toggle(foreignRoutes))
	f.announced[6] = newRoutes(0, 8)
	f.waitForConvergence(spreadTimeout)
	if actual, expected := f.getNode(6).Speaker().CountLocalRoutes(), (announce.LocalCounts{Announced: 8, NotPermitted: 2}); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}

	// The site misses the edit, so only the other gateways can enforce it.
	f.setKilled(true, 6)
	f.applyEdit("update site site-6 permitted_prefixes=100.0.0.0/24")
	f.announced[6] = newRoutes(0, 4)
	f.waitForConvergence(0)
	if actual, expected := f.getNode(7).Routes().CountRoutes(rib.Origin{Site: 6}), (rib.RouteCounts{Accepted: 4, Refused: 4}); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}
	f.applyEdit("update site site-6 !permitted_prefixes")
	f.announced[6] = ""
	f.waitForConvergence(0)

	// It skips that version, so it has no reason to sign again.
	f.applyEdit("update site site-6 permitted_prefixes=100.0.0.0/8")
	f.setKilled(false, 6)
	f.announced[6] = newRoutes(0, 8)
	f.waitForConvergence(5 * time.Second)

	f.applyEdit("delete site site-8; update site site-6 public_key=" + configtest.SiteKey(99).Public().String())
	f.announced[6] = ""
	f.waitForConvergence(0, f.Nodes[:5]...)
}

func TestAnnouncementThatPrecedesItsVersionIsRepeated(t *testing.T) {
	inventory := newInventory(8)
	inventory.Sites[5].PermittedPrefixes = nil
	f := newFixture(t, inventory)
	f.announce(6, newRoutes(0, 8))
	f.getNode(7).IsDiskStalled = true
	f.applyEdit("update site site-6 permitted_prefixes=100.0.0.0/8")
	if f.waitForConvergence(0, f.getNode(8)); listSites(f.getNode(7), 0) != nil {
		t.Fatal("site 7 uses a route that its version does not permit")
	}
	f.getNode(7).IsDiskStalled = false
	f.waitForConvergence(spreadTimeout)
}

func TestRoutesBeyondLimitDisplaceNone(t *testing.T) {
	f := newFixture(t, newInventory(6))
	f.setKilled(true, 3, 4, 5)
	f.announce(6, newRoutes(10, announce.MaxRouteCount+5))
	f.RunFor(time.Second)
	f.getNode(6).Speaker().SetLocalRoutes(f.Now, mesh.DefaultSegment, newRoutes(0, announce.MaxRouteCount+5))
	f.announced[6] = f.announced[6].Toggle(newRoutes(0, 5))
	f.RunFor(2 * time.Second)
	f.waitForConvergence(0)
	expected := announce.LocalCounts{Announced: announce.MaxRouteCount, OverLimit: 5}
	if actual := f.getNode(6).Speaker().CountLocalRoutes(); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}
}

func TestFlappingRouteIsDamped(t *testing.T) {
	f := newFixture(t, newInventory(7))
	returnCount := 0
	for range 20 {
		f.announce(6, newRoutes(0, 2))
		f.RunFor(time.Second)
		returnCount += len(listSites(f.getNode(7), 1))
		f.announce(6, newRoutes(0, 1))
		f.waitForConvergence(200 * time.Millisecond) // Neither the withdrawal nor the stable route is affected.
		f.RunFor(time.Second)
	}
	f.announce(6, newRoutes(0, 2))
	f.RunFor(30 * time.Second)
	if counts := f.getNode(6).Speaker().CountLocalRoutes(); returnCount != 4 || counts.Damped != 1 {
		t.Errorf("the route was announced %d times of 20, with the counts %+v, expected 4 and 1 damped route", returnCount, counts)
	}
	f.waitForConvergence(31 * time.Second)
}

// A flow keeps its site while sites join its prefix or other prefixes change, and can fail over to one that joined.
// openFlow returns a settled flow of the Flow API to the prefix with index 0.
func (f *fixture) openFlow(source *gatewaytest.Node, port uint16) *flow.Flow {
	table, address := source.RouteTable(), newPrefix(0).Addr()
	destination, _ := table.LookupDestination(address)
	info, err := source.Flows().Open(f.Now, flow.Request{
		Destination: destination, Policy: table.Policies.Default(), Lease: flow.Lease{Duration: time.Hour}, FollowsRoute: true,
		Tuple: policy.FiveTuple{
			Protocol: policy.ProtocolTCP, Source: netip.AddrPortFrom(source.Site.Prefixes[0].Addr(), port), Destination: netip.AddrPortFrom(address, 443),
		},
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	f.RunFor(3 * time.Second)
	return source.Flows().Find(info.ID)
}

func TestFlowFollowsSitesOfItsPrefix(t *testing.T) {
	inventory := newInventory(9)
	inventory.Sites[6].RoutePreference = 100
	f := newFixture(t, inventory)
	f.announce(6, newRoutes(0, 2))
	f.waitForConvergence(spreadTimeout)
	source := f.getNode(9)
	openFlow := func(port uint16) *flow.Flow { return f.openFlow(source, port) }
	expectSite := func(owned *flow.Flow, expected mesh.SiteID, description string) {
		t.Helper()
		if site := owned.Info().Decision.Path.Site; site != expected {
			t.Errorf("%s: the flow is at site %d, expected %d", description, site, expected)
		}
	}
	first := openFlow(1)
	f.announce(7, newRoutes(0, 2))
	f.RunFor(mesh.MinDwellTime + time.Second)
	expectSite(first, 6, "after a preferred site joined")
	second := openFlow(2)
	f.announce(7, newRoutes(0, 1))
	f.RunFor(mesh.MinDwellTime + time.Second)
	expectSite(second, 7, "after the withdrawal of another prefix")
	source.Restart(t)
	f.RunFor(time.Second)
	first = openFlow(1)
	expectSite(first, 6, "after a restart of its gateway")
	f.setKilled(true, 6)
	f.RunFor(config.DefaultFailoverDelay + mesh.MaxFailoverTime)
	expectSite(first, 7, "after the loss of its site")
}

// promiseChecker asserts at every step that no running gateway replaces an announcement with an older one, or uses routes that a site never had.
type promiseChecker struct {
	*fixture
	generations map[mesh.SiteID]int
	seen        map[*gateway.Gateway]map[mesh.SiteID]int
}

// Generation g of a site announces the prefixes 1000*site+g to 1000*site+g+setSize, so a table shows which it has.
const setSize = 300

func (c *promiseChecker) announceGeneration(site mesh.SiteID, step int) {
	c.generations[site] += step
	firstIndex := 1000*int(site) + c.generations[site]
	c.announce(site, newRoutes(firstIndex, firstIndex+setSize))
}

func (c *promiseChecker) runFor(duration time.Duration) {
	for endTime := c.Now.Add(duration); c.Now < endTime; c.RunFor(gatewaytest.StepDuration) {
		for _, node := range c.Nodes {
			if c.seen[node.Gateway] == nil {
				c.seen[node.Gateway] = map[mesh.SiteID]int{}
			}
			for site, newest := range c.generations {
				c.checkGeneration(node, site, newest)
			}
		}
	}
}

func (c *promiseChecker) checkGeneration(node *gatewaytest.Node, site mesh.SiteID, newest int) {
	hasRoute := func(offset int) bool { return slices.Contains(listSites(node, 1000*int(site)+offset), site) }
	generation, routeCount := c.seen[node.Gateway][site], node.Routes().CountRoutes(rib.Origin{Site: site}).Accepted
	if generation == 0 && routeCount == 0 {
		return
	}
	for generation < newest && !hasRoute(generation) {
		generation++
	}
	if hasRoute(generation-1) || !hasRoute(generation) || !hasRoute(generation+setSize-1) || routeCount != setSize {
		c.tb.Fatalf("%s had generation %d of site %d, and now has an older one or a mixture of %d routes",
			node.Site.Name, c.seen[node.Gateway][site], site, routeCount)
	}
	c.seen[node.Gateway][site] = generation
}

func (c *promiseChecker) injectFault(random *rand.Rand) {
	site := mesh.SiteID(1 + random.IntN(len(c.Nodes)))
	switch random.IntN(8) {
	case 0:
		sides := random.Uint64()
		c.split(func(site mesh.SiteID) bool { return sides>>site&1 == 1 })
	case 1:
		c.heal()
	case 2:
		c.setKilled(!c.getNode(site).IsPaused, site)
	case 3:
		c.getNode(site).Restart(c.tb)
	case 4:
		c.restartWithEmptyDisk(site)
	case 5:
		lossShare := random.Float64() / 4
		for index := range c.getNode(site).Impairments {
			c.getNode(site).Impairments[index] = func(bool) (time.Duration, bool) {
				return time.Duration(random.IntN(100)) * time.Millisecond, random.Float64() < lossShare
			}
		}
	}
	if site >= firstBranch {
		c.announceGeneration(site, 1)
	}
}

func TestPromiseHoldsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, newInventory(11), func(options *gateway.Options) {
				options.StartDate, options.Seed[1] = time.Unix(1_800_000_000, 0), byte(seed)
			})
			c, random := &promiseChecker{f, map[mesh.SiteID]int{}, map[*gateway.Gateway]map[mesh.SiteID]int{}}, rand.New(rand.NewPCG(seed, 0))
			for range 60 {
				c.injectFault(random)
				c.runFor(time.Duration(random.ExpFloat64() * float64(time.Second)))
			}
			c.heal()
			for _, node := range c.Nodes {
				c.setKilled(false, node.Site.ID)
				node.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{}
			}
			c.runFor(5 * time.Second)
			c.waitForConvergence(0)
		})
	}
}
