package e2e

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The combined mesh has every feature at once. Each of combinedSites has the three segments of segmentNames, with the same addresses.
// Site 7 is a cluster of three. It and the server's site both have the shared service, and both announce the addresses of learnedID.
const (
	clusterSite = 7
	// restrictedSite is a branch whose hosts may answer, but open nothing.
	restrictedSite = 10

	ordinaryPort = 7000
	// repairedPort may use only the lines that lose packets. Edits make the denial "cutoff" match toggledPort.
	repairedPort, toggledPort = 7001, 7002

	combinedLineRoundTrip = 20 * time.Millisecond
	importTable           = 100 // plus the index of the segment
	exportTable           = 200
)

var combinedSites = []mesh.SiteID{serverSite, internetOnlySite, clientSite, clusterSite, restrictedSite}

type combinedMesh struct {
	segmentMesh
	lines map[*testSite]*accessLine
}

func editCombinedInventory(inventory *config.InventorySpec) {
	inventory.Segments = segmentNames[1:]
	for _, id := range clusterMemberIDs[1:] {
		site := &inventory.Sites[id-1]
		site.GatewayOf, site.Region, site.Prefixes = "site-7", "", nil
	}
	for _, id := range combinedSites {
		site := &inventory.Sites[id-1]
		if id == serverSite || id == clusterSite {
			site.PermittedPrefixes = parsePrefixList("10.0.64.0/20 fd00:64::/32")
		}
		segment := config.SiteSegmentSpec{Prefixes: site.Prefixes, PermittedPrefixes: site.PermittedPrefixes}
		site.Segments = map[string]config.SiteSegmentSpec{"cards": segment, "guest": segment}
	}
	inventory.Services = append(inventory.Services, config.ServiceSpec{
		Name: "shared", Sites: []string{"site-3", "site-7"}, SharedWith: segmentNames[1:],
		Prefixes: parsePrefixList(sharedIPv4 + "/32 " + sharedIPv6 + "/128"),
	})
}

// startCombinedMesh returns when every gateway has the policies.
func startCombinedMesh(tb testing.TB, hasIPv6Underlay bool) combinedMesh {
	options := meshOptions{extraSiteCount: restrictedSite - siteCount, hasIPv6Underlay: hasIPv6Underlay, editInventory: editCombinedInventory}
	m := combinedMesh{segmentMesh{testMesh: newMesh(tb, options)}, map[*testSite]*accessLine{}}
	m.disableSegmentationOffload()
	m.underlay.runScript("sysctl net.ipv4.conf.all.accept_local=1") // The Internet's replies pass the lines.
	for _, id := range combinedSites {
		for index := range segmentNames {
			m.buildSegmentLAN(id, index)
		}
		for _, gateway := range m.listGateways(id) {
			m.lines[gateway] = m.insertLine(gateway, lineRates{}, lineConditions{roundTrip: combinedLineRoundTrip})
			gateway.settings["lan"] = "[{interface: lan}, {interface: cards, segment: cards}, {interface: guest, segment: guest}]"
		}
	}
	for _, gateway := range append(m.listGateways(clusterSite), m.server) {
		gateway.settings["routes"] = "{import_table: 100, export_table: 200, segments: " +
			"{cards: {import_table: 101, export_table: 201}, guest: {import_table: 102, export_table: 202}}}"
		m.installLANRoutes(gateway)
	}
	m.startDaemons()
	for _, command := range []string{
		"policy add cutoff --before voice action=deny match.dst_ports=1",
		"policy add restricted --before voice action=deny match.src_prefixes=10.0.10.0/24,fd00:10::/64",
		fmt.Sprintf("policy add shared match.segments=cards,guest match.dst_ports=%d allow_shared_services=true", sharedPort),
		fmt.Sprintf("policy add internet action=breakout match.segments=default,guest match.dst_prefixes=%s/32,%s/128 breakout_targets=%[1]s,%[2]s",
			internetIPv4, internetIPv6),
		fmt.Sprintf("policy add repaired priority=2 match.dst_ports=%d transports=broadband sla.latency=300ms sla.loss=0.5%%", repairedPort),
		fmt.Sprintf("policy add toggle priority=1 match.dst_ports=%d prefer=broadband sla.latency=50ms sla.loss=0.5%%", toggledPort),
	} {
		m.submitEdit(m.client, command+" --allow all")
	}
	for _, site := range m.sites[1:] {
		waitUntil(tb, "the policies at "+site.getName(), func() bool { return !site.readApplyTime(7).IsZero() })
	}
	return m
}

func (m combinedMesh) listGateways(id mesh.SiteID) []*testSite {
	if id == clusterSite {
		return slices.Clone(m.sites[clusterSite:restrictedSite])
	}
	return []*testSite{m.sites[id]}
}

// getSiteID returns the site of a gateway, which differs from its ID in a cluster.
func getSiteID(gateway *testSite) mesh.SiteID {
	if slices.Contains(clusterMemberIDs, gateway.id) {
		return clusterSite
	}
	return gateway.id
}

// listLANAddresses returns the addresses that gateway has on each of its LANs.
func listLANAddresses(gateway *testSite) []netip.Addr {
	if id := getSiteID(gateway); id != gateway.id {
		return listHostAddresses(int(id), int(gateway.id))
	}
	return listHostAddresses(int(gateway.id), 1)
}

func getSegmentInterface(segmentIndex int) string {
	return []string{"lan", "cards", "guest"}[segmentIndex]
}

// buildSegmentLAN connects the gateways of a site to a bridge in the host of one segment.
func (m *combinedMesh) buildSegmentLAN(id mesh.SiteID, segmentIndex int) {
	site, name := m.sites[id], getSegmentInterface(segmentIndex)
	host := segmentHost{site.host, site, segmentNames[segmentIndex]}
	if segmentIndex > 0 {
		host.namespace = newNamespace(m.tb)
	}
	for _, gateway := range m.listGateways(id) {
		gateway.gateway.tryScript("ip link delete dev %s", name)
	}
	host.runScript("ip link add name lan type bridge mcast_snooping 0; sysctl net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1")
	site.configureHost(host.namespace, 2)
	for _, gateway := range m.listGateways(id) {
		addresses := listLANAddresses(gateway)
		gateway.gateway.runScript(`ip link add name %[1]s up type veth peer name port%[2]d netns %[3]d
			sysctl net.ipv6.conf.%[1]s.keep_addr_on_down=1
			ip address add %[4]v/24 dev %[1]s; ip address add %[5]v/64 dev %[1]s`, name, gateway.id, host.threadID, addresses[0], addresses[1])
		host.runScript("ip link set dev port%d master lan up", gateway.id)
	}
	if id == serverSite || id == clusterSite {
		host.runScript("for address in 10.0.64.2 fd00:64::2 %s %s; do ip address add $address dev lo; done", sharedIPv4, sharedIPv6)
	}
	if id == clusterSite {
		go m.followExportedRoutes(host, exportTable+segmentIndex)
	}
	m.hosts = append(m.hosts, host)
}

// installLANRoutes gives gateway the routes to the shared service and to the addresses of learnedID, and announces the latter.
func (m combinedMesh) installLANRoutes(gateway *testSite) {
	hosts := listHostAddresses(int(getSiteID(gateway)), 2)
	gateway.gateway.tryScript("ip route replace %s via %v dev lan; ip route replace %s via %v dev lan", sharedIPv4, hosts[0], sharedIPv6, hosts[1])
	m.changeLearnedRoutes(gateway, "replace")
}

func (m combinedMesh) changeLearnedRoutes(gateway *testSite, verb string) {
	var script strings.Builder
	for family, host := range listHostAddresses(int(getSiteID(gateway)), 2) {
		for index := range segmentNames {
			for _, table := range []int{unix.RT_TABLE_MAIN, importTable + index} {
				fmt.Fprintf(&script, "ip route %s %s via %v dev %s metric %d table %d || true\n",
					verb, []string{"10.0.64.0/24", "fd00:64::/64"}[family], host, getSegmentInterface(index), 10+index, table)
			}
		}
	}
	gateway.gateway.runScript("%s", script.String())
}

// followExportedRoutes stands for the routing daemons of the cluster and its router: host spreads its flows over the members that export a route.
func (m combinedMesh) followExportedRoutes(host segmentHost, table int) {
	openHandle := func(n *namespace) (handle *netlink.Handle) {
		n.runInside(func() (err error) { handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); return err })
		return handle
	}
	members, router := m.listGateways(clusterSite), openHandle(host.namespace)
	defer router.Close()
	var handles []*netlink.Handle
	for _, member := range members {
		handles = append(handles, openHandle(member.gateway))
		defer handles[len(handles)-1].Close()
	}
	var installed map[string][]netip.Addr
	for ; m.tb.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
		exported := map[string][]netip.Addr{}
		for index, handle := range handles {
			if port, err := router.LinkByName(fmt.Sprint("port", members[index].id)); err != nil || port.Attrs().Flags&net.FlagUp == 0 {
				continue // BFD would time out.
			}
			for familyIndex, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
				routes, _ := handle.RouteListFiltered(family, &netlink.Route{Table: table}, netlink.RT_FILTER_TABLE)
				for _, route := range routes {
					exported[route.Dst.String()] = append(exported[route.Dst.String()], listLANAddresses(members[index])[familyIndex])
				}
			}
		}
		if maps.EqualFunc(exported, installed, slices.Equal) {
			continue
		}
		for prefix, nextHops := range exported {
			route := netlink.Route{}
			_, route.Dst, _ = net.ParseCIDR(prefix)
			for _, nextHop := range nextHops {
				route.MultiPath = append(route.MultiPath, &netlink.NexthopInfo{Gw: nextHop.AsSlice()})
			}
			_ = router.RouteReplace(&route) // A failure shows as an outage.
		}
		installed = exported
	}
}

// enter moves the calling goroutine into the namespace for the rest of its life.
func (n *namespace) enter() {
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	descriptor, err := unix.Open(fmt.Sprintf("/proc/self/task/%d/ns/net", n.threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(descriptor)
		err = unix.Setns(descriptor, unix.CLONE_NEWNET)
	}
	if err != nil {
		panic(err) // The goroutine must not send from the machine's own namespace.
	}
}
