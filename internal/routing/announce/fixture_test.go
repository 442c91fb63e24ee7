package announce_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

var permittedRange = netip.MustParsePrefix("100.0.0.0/8")

// fixture is a mesh of whole gateways in which the sites from firstBranch on may announce within permittedRange.
// Sites 1 to 5 are the replicas, and 1 and 2 are relays.
type fixture struct {
	*gatewaytest.Mesh
	tb       testing.TB
	storages map[mesh.SiteID]*erasableStorage
	// announced holds the routes that every gateway should come to have.
	announced map[mesh.SiteID]rib.Set
}

const firstBranch mesh.SiteID = 6

// erasableStorage lets a test replace a gateway's disk.
type erasableStorage struct{ store.Storage }

func newInventory(siteCount int) config.InventorySpec {
	inventory := configtest.NewInventoryWithAddressSpace(siteCount)
	for index := int(firstBranch) - 1; index < siteCount; index++ {
		inventory.Sites[index].PermittedPrefixes = []netip.Prefix{permittedRange}
	}
	return inventory
}

func newFixture(tb testing.TB, inventory config.InventorySpec, modifiers ...func(*gateway.Options)) *fixture {
	tb.Helper()
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		tb.Fatal(err)
	}
	f := &fixture{tb: tb, storages: map[mesh.SiteID]*erasableStorage{}, announced: map[mesh.SiteID]rib.Set{}}
	f.Mesh = gatewaytest.NewMesh(tb, genesis, append(modifiers, func(options *gateway.Options) {
		f.storages[options.Site] = &erasableStorage{options.Storage}
		options.Storage = f.storages[options.Site]
	})...)
	f.RunFor(5 * time.Second)
	return f
}

func (f *fixture) getNode(site mesh.SiteID) *gatewaytest.Node { return f.Nodes[site-1] }

// newPrefix returns a /28 within permittedRange that no other index adjoins.
func newPrefix(index int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(index >> 10), byte(index >> 2), byte(index << 6)}), 28)
}

// newRoutes returns the prefixes with the indexes from firstIndex up to endIndex, exclusive.
func newRoutes(firstIndex, endIndex int) rib.Set {
	var routes []netip.Prefix
	for index := firstIndex; index < endIndex; index++ {
		routes = append(routes, newPrefix(index))
	}
	return rib.NewSet(routes...)
}

func (f *fixture) announce(site mesh.SiteID, routes rib.Set) {
	f.announced[site] = routes
	f.getNode(site).Speaker().SetLocalRoutes(f.Now, mesh.DefaultSegment, routes)
}

// listSites returns the sites to which node routes the prefix with index.
func listSites(node *gatewaytest.Node, index int) []mesh.SiteID {
	destination, _ := node.RouteTable().LookupDestination(newPrefix(index).Addr())
	return node.RouteTable().ListDestinationSites(destination)
}

// hasAnnouncedRoutes reports whether the learned routes in the table of node are exactly f.announced.
func (f *fixture) hasAnnouncedRoutes(node *gatewaytest.Node) bool {
	table, expectedCount, actualCount := node.RouteTable(), 0, 0
	for site, routes := range f.announced {
		for prefix := range routes.All() {
			if expectedCount++; !table.OwnsAddress(site, prefix.Addr()) {
				return false
			}
		}
	}
	for _, destination := range table.IterateWithin(permittedRange) {
		actualCount += len(table.ListDestinationSites(destination))
	}
	return actualCount == expectedCount
}

func (f *fixture) listRunningNodes() []*gatewaytest.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *gatewaytest.Node) bool { return node.IsPaused })
}

// waitForConvergence runs the mesh until all of nodes, by default all that run, have f.announced.
func (f *fixture) waitForConvergence(timeout time.Duration, nodes ...*gatewaytest.Node) {
	f.tb.Helper()
	if nodes == nil {
		nodes = f.listRunningNodes()
	}
	for deadline := f.Now.Add(timeout); ; f.RunFor(gatewaytest.StepDuration) {
		if nodes = slices.DeleteFunc(slices.Clone(nodes), f.hasAnnouncedRoutes); len(nodes) == 0 {
			return
		}
		if f.Now >= deadline {
			f.tb.Fatalf("after %v, %d gateways lack the announced routes, among them %s", timeout, len(nodes), nodes[0].Site.Name)
		}
	}
}

// setKilled stops or resumes sites. Nothing reaches a killed one.
func (f *fixture) setKilled(isKilled bool, sites ...mesh.SiteID) {
	for _, site := range sites {
		node := f.getNode(site)
		node.IsPaused, node.IsUplinkFailed = isKilled, [mesh.MaxUplinks]bool{isKilled, isKilled, isKilled}
	}
}

// split cuts the sites for which isOnFirstSide is true off from the others, and returns those others.
func (f *fixture) split(isOnFirstSide func(mesh.SiteID) bool) (second []*gatewaytest.Node) {
	isOnSecondSide := map[*gatewaytest.Node]bool{}
	for _, node := range f.Nodes {
		if node.IsCutOffFrom = nil; isOnFirstSide(node.Site.ID) {
			node.IsCutOffFrom = isOnSecondSide
		} else {
			second, isOnSecondSide[node] = append(second, node), true
		}
	}
	return second
}

func (f *fixture) heal() { f.split(func(mesh.SiteID) bool { return true }) }

func isOdd(site mesh.SiteID) bool { return site%2 == 1 }

func (f *fixture) countSentBytes() (byteCount uint64) {
	for _, node := range f.Nodes {
		byteCount += node.Speaker().Counters().SentBytes
	}
	return byteCount
}
