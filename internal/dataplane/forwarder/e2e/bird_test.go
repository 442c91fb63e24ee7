package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	routingGuide = "../../../../docs/guide/bgp-and-ospf.md"
	// Both data centers originate sharedRouteCount prefixes from 10.100.0.0/24 on. These addresses are in three of them.
	sharedRouteCount                    = 2000
	unrelatedIPv4, firstIPv4, otherIPv4 = "10.100.1.10", "10.100.2.10", "10.100.3.10"
	// The server's site announces this prefix, which the data centers may announce too.
	branchPrefix, branchIPv4 = "10.64.9.0/24", "10.64.9.2"
)

// These are the protocols of the router of data center $OWN, whose peer across the backbone is $OTHER. The first router prefers the
// backbone for branchPrefix, so that it passes the second gateway's route on to the first. The shared prefixes do not cross the backbone.
const (
	bgpRouterConfig = `
		template bgp peer { local as 6500$OWN; connect delay time 1; }
		protocol bgp from peer { neighbor 10.0.$OWN.1 as 6$OWN000; ipv4 { import all; export all; }; ipv6 { import all; export all; }; }
		protocol bgp from peer {
			neighbor 192.168.0.$OTHER as 6500$OTHER;
			ipv4 {
				import filter { if $OWN = 1 && net = 10.64.9.0/24 then bgp_local_pref = 200; accept; };
				export where source = RTS_BGP && net !~ 10.96.0.0/11;
			};
		}`
	ospfRouterConfig = `
		protocol ospf v2 { ipv4 { export where source = RTS_STATIC; }; area 0 { interface "lan", "backbone" { hello 1; wait 2; dead 4; }; }; }
		protocol ospf v3 { ipv6 { export where source = RTS_STATIC; }; area 0 { interface "lan" { hello 1; wait 2; dead 4; }; }; }`
)

// birdMesh is the network of routingGuide. The LAN hosts of sites 1 and 2 are the routers and the servers, and have no default route.
type birdMesh struct {
	routeMesh
	routerConfig string
}

// startBIRDMesh takes the first line of the guide's block for the protocol. The first originCount routers originate the shared prefixes.
func startBIRDMesh(t *testing.T, protocolBlock, routerConfig string, originCount int) birdMesh {
	if _, err := exec.LookPath("bird"); err != nil {
		t.Skipf("the routing guide requires BIRD: %v", err)
	}
	guide, err := os.ReadFile(routingGuide)
	if err != nil {
		t.Fatal(err)
	}
	m := birdMesh{routeMesh{newMesh(t, meshOptions{})}, routerConfig}
	d := &dataCenter{testMesh: m.testMesh, guide: string(guide)}
	m.sites[1].host.connectTo(m.sites[2].host, "backbone", "backbone")
	for index, site := range m.sites[1:3] {
		site.host.runScript(`ip route delete default; ip -6 route delete default; ip address add 192.168.0.%d/24 dev backbone
			for address in %s %s %s %s; do ip address add $address dev lo; done`, site.id, unrelatedIPv4, firstIPv4, otherIPv4, stableIPv6)
		serveHTTP(site.host, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "site-", site.id) })
		_, site.settings["routes"], _ = strings.Cut(d.extractBlock("# in /etc/pathmesh/gateway.yaml"), "routes:")
		// With different AS numbers, only the guide's filters prevent a loop.
		names := strings.NewReplacer("10.0.1.", fmt.Sprintf("10.0.%d.", site.id), "as 65001", fmt.Sprint("as 6500", site.id),
			"local as 65000", fmt.Sprintf("local as 6%d000", site.id), "prepend(65000)", fmt.Sprintf("prepend(6%d000)", site.id))
		d.startBIRD(site.gateway, site.directory, names.Replace(d.extractBlock("# /etc/bird/bird.conf")+"\n"+d.extractBlock(protocolBlock)))
		if err := os.Mkdir(filepath.Join(site.directory, "router"), 0o700); err != nil {
			t.Fatal(err)
		}
		d.startBIRD(site.host, filepath.Join(site.directory, "router"), m.formatRouterConfig(site, index < originCount, ""))
	}
	m.server.settings["routes"] = "{import_table: 254}"
	m.server.gateway.runScript("ip route add %s via %s", branchPrefix, serverIPv4)
	m.server.host.runScript("ip address add %s dev lo", branchIPv4)
	m.startDaemons()
	siteNames := strings.NewReplacer("dc-east", "site-1", "dc-west", "site-2", "pathmesh ", "")
	for command := range strings.Lines(d.extractBlock("pathmesh site set") + "\nsite set site-3 permitted_prefixes=" + branchPrefix) {
		m.submitEdit(m.server, strings.TrimSpace(siteNames.Replace(command)))
	}
	return m
}

// formatRouterConfig omits the shared prefix that contains the address withdrawn.
func (m birdMesh) formatRouterConfig(site *testSite, isOrigin bool, withdrawn string) string {
	var routes strings.Builder
	for index := range sharedRouteCount {
		if network := fmt.Sprintf("10.%d.%d.", 100+index/250, index%250); isOrigin && !strings.HasPrefix(withdrawn, network) {
			fmt.Fprintf(&routes, "route %s0/24 blackhole;\n", network)
		}
	}
	return fmt.Sprintf(`router id 10.0.%d.2; protocol device { }
		protocol kernel { ipv4 { export where source != RTS_STATIC; }; }
		protocol kernel { ipv6 { export where source != RTS_STATIC; }; }
		protocol static { ipv6; route fd00:64::/48 blackhole; }
		protocol static { ipv4; %s }`, site.id, &routes) +
		strings.NewReplacer("$OWN", fmt.Sprint(site.id), "$OTHER", fmt.Sprint(3-site.id)).Replace(m.routerConfig)
}

func (m birdMesh) withdrawPrefix(site *testSite, address string) {
	directory := filepath.Join(site.directory, "router")
	if err := os.WriteFile(filepath.Join(directory, "bird.conf"), []byte(m.formatRouterConfig(site, true, address)+"\n"), 0o600); err != nil {
		m.tb.Fatal(err)
	}
	site.host.runScript("birdc -s %q/bird.sock configure", directory)
}

func (m birdMesh) waitForRouters(prefix string, isExpected bool) {
	m.tb.Helper()
	for _, site := range m.sites[1:3] {
		waitUntil(m.tb, fmt.Sprintf("the presence of %s to be %v at router %d", prefix, isExpected, site.id), func() bool {
			return (site.host.runScript("ip route show %s", prefix) != "") == isExpected
		})
	}
}

// checkBranchRoute requires that no data center announces the branch's prefix, and that its withdrawal reaches the routers.
func (m birdMesh) checkBranchRoute() {
	m.tb.Helper()
	m.waitForRouters(branchPrefix, true)
	m.waitForOutput(m.client, "routes "+branchIPv4, "follows "+branchPrefix+", the longest prefix, to site-3. PREFIX")
	m.waitForPing(m.client.host, branchIPv4)
	m.server.gateway.runScript("ip route delete %s", branchPrefix)
	m.waitForRouters(branchPrefix, false)
}

func TestBGPWithdrawalMovesOnlyItsPrefix(t *testing.T) {
	t.Parallel()
	m := startBIRDMesh(t, "# BGP", bgpRouterConfig, 2)
	m.waitForOutput(m.client, "routes --limit 1", fmt.Sprintf("Learned routes: %d in use", 2*(sharedRouteCount+1)+1))
	_ = m.sites[privateOnlySite].daemon.stopWithSignal(os.Kill)
	established := []net.Conn{m.waitForSite(unrelatedIPv4, "site-1"), m.waitForSite(otherIPv4, "site-1"), m.waitForSite(stableIPv6, "site-1")}
	m.waitForSite(firstIPv4, "site-1")

	m.withdrawPrefix(m.sites[1], firstIPv4)
	moved := m.waitForSite(firstIPv4, "site-2")
	m.withdrawPrefix(m.sites[2], otherIPv4)
	m.waitForOutput(m.client, "routes 10.100.2.0/23", "NOTE 10.100.2.0/24 site-2 learned 100 - 10.100.3.0/24 site-1 learned 200 -")
	m.waitForOutput(m.client, "explain --protocol tcp --source 10.0.6.2:1 --destination "+firstIPv4+":80",
		"Route: 10.100.2.0/24, the longest prefix, to site-2")
	m.checkBranchRoute()
	m.waitForRouters("10.0.5.0/24", false)
	m.expectSite("site-1", established...)
	m.expectSite("site-2", moved)
}

func TestOSPFExchangesRoutesWithoutALoop(t *testing.T) {
	t.Parallel()
	m := startBIRDMesh(t, "# OSPF", ospfRouterConfig, 1)
	m.waitForOutput(m.client, "routes --limit 1", fmt.Sprintf("Learned routes: %d in use", 2*(sharedRouteCount+1)+1))
	established := []net.Conn{m.waitForSite(unrelatedIPv4, "site-1"), m.waitForSite(stableIPv6, "site-1")}
	m.withdrawPrefix(m.sites[1], firstIPv4)
	m.checkBranchRoute()
	m.waitForOutput(m.client, "routes "+firstIPv4, "has no route")
	m.expectSite("site-1", established...)
}
