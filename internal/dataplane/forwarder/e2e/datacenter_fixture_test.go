package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	dataCenterGuide = "../../../../docs/guide/redundant-data-center.md"

	lanHostIPv4    = "10.50.0.10"
	routedHostIPv4 = "10.51.0.10"
	virtualIPv4    = "10.50.0.1"
)

// dataCenter is the network of dataCenterGuide.
type dataCenter struct {
	*testMesh
	members                     []*testSite
	lanSwitch                   *namespace // has the port "portN" for the address 10.50.0.N
	router, lanHost, routedHost *namespace
	guide                       string
}

// newDataCenter builds the network and starts no program.
func newDataCenter(tb testing.TB, options meshOptions, members ...mesh.SiteID) *dataCenter {
	guide, err := os.ReadFile(dataCenterGuide)
	if err != nil {
		tb.Fatal(err)
	}
	d := &dataCenter{testMesh: newMesh(tb, options), guide: string(guide)}
	for _, id := range members {
		d.members = append(d.members, d.sites[id])
	}
	d.buildLAN()
	d.applySetting("# in /etc/pathmesh/gateway.yaml on each member", "routes")
	return d
}

// applySetting gives each member the value of key in the guide's code block that starts with prefix.
func (d *dataCenter) applySetting(prefix, key string) {
	for _, member := range d.members {
		_, member.settings[key], _ = strings.Cut(d.extractBlock(prefix), key+":")
	}
}

// getLANNumber returns the last byte of the address of member.
func (d *dataCenter) getLANNumber(member *testSite) int {
	return []int{2, 3, 5}[slices.Index(d.members, member)]
}

// startGatewayPair returns once sites 1 and 2 are the gateways of one site and have the service, without BIRD and keepalived.
func startGatewayPair(t *testing.T, hasVirtualAddress bool) *dataCenter {
	formCluster := func(inventory *config.InventorySpec) {
		first, second, client := &inventory.Sites[0], &inventory.Sites[1], &inventory.Sites[clientSite-1]
		inventory.Replicas[1], client.Region = client.Name, second.Region // A replica needs a region of its own.
		first.Prefixes, second.Prefixes, inventory.Services = nil, nil, nil
		second.GatewayOf, second.Region = first.Name, ""
	}
	d := newDataCenter(t, meshOptions{editInventory: formCluster}, 1, 2)
	if hasVirtualAddress {
		d.applySetting("# in /etc/pathmesh/gateway.yaml with keepalived", "services")
	}
	d.startDaemons()
	d.submitEdit(d.client, strings.NewReplacer("sites=dc", "sites=site-1", "pathmesh ", "").Replace(d.extractBlock("pathmesh service add")))
	for _, site := range d.members {
		waitUntil(t, "the service at "+site.getName(), func() bool { return d.hasServiceState(site, "") })
	}
	return d
}

func requireDataCenterPrograms(tb testing.TB) {
	for _, program := range []string{"bird", "keepalived"} {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skipf("the data center guide requires %s: %v", program, err)
		}
	}
}

// startRouting starts BIRD on the router and on each member.
func (d *dataCenter) startRouting() {
	d.router.runScript("%s", d.extractBlock("sysctl"))
	d.startBIRD(d.router, d.directory, d.extractBlock("# /etc/bird/bird.conf on the router"))
	for _, site := range d.members {
		birdConfig := strings.ReplaceAll(d.extractBlock("# /etc/bird/bird.conf on dc"), "10.50.0.2", fmt.Sprint("10.50.0.", d.getLANNumber(site)))
		d.startBIRD(site.gateway, site.directory, birdConfig)
	}
}

// startDataCenter returns once one gateway is the VRRP master and the other has drained the service.
func startDataCenter(t *testing.T) *dataCenter {
	requireDataCenterPrograms(t)
	d := startGatewayPair(t, true)
	d.startRouting()
	for _, site := range d.members {
		d.startKeepalived(site)
	}
	waitUntil(t, "a master, a drained backup, and their routes", func() bool {
		master, backup := d.findMaster()
		hasRoute := func(site *testSite) bool { return site.gateway.runScript("ip route show 10.51.0.0/24") != "" }
		return master != nil && d.hasServiceState(master, "available") && d.hasServiceState(backup, "draining") &&
			hasRoute(master) && hasRoute(backup)
	})
	d.waitForNextHops(len(d.members))
	d.waitForPing(d.client.host, routedHostIPv4)
	return d
}

// buildLAN replaces the LANs of the members with one.
func (d *dataCenter) buildLAN() {
	d.lanSwitch, d.lanHost, d.routedHost, d.router = newNamespace(d.tb), newNamespace(d.tb), newNamespace(d.tb), newNamespace(d.tb)
	d.lanSwitch.runScript("ip link add name switch up type bridge mcast_snooping 0")
	hostsByNumber := map[int]*namespace{4: d.router, 10: d.lanHost}
	for _, site := range d.members {
		hostsByNumber[d.getLANNumber(site)] = site.gateway
	}
	for number, member := range hostsByNumber {
		member.tryScript("ip link delete dev lan")
		member.connectTo(d.lanSwitch, "lan", fmt.Sprint("port", number))
		member.runScript("ip address add 10.50.0.%d/24 dev lan", number)
		d.lanSwitch.runScript("ip link set dev port%d master switch", number)
	}
	d.lanHost.runScript("ip route add default via %s", virtualIPv4)
	d.router.connectTo(d.routedHost, "servers", "lan")
	d.router.runScript("ip address add 10.51.0.1/24 dev servers")
	d.routedHost.runScript("ip address add %s/24 dev lan; ip route add default via 10.51.0.1", routedHostIPv4)
}

// extractBlock returns the guide's code block that starts with prefix.
func (d *dataCenter) extractBlock(prefix string) string {
	match := regexp.MustCompile("(?s)```\\w+\n(" + regexp.QuoteMeta(prefix) + ".*?)\n```").FindStringSubmatch(d.guide)
	if match == nil {
		d.tb.Fatalf("%s has no code block that starts with %q", dataCenterGuide, prefix)
	}
	return match[1]
}

// startConfigured runs a script in directory, after it has written content to the file NAME.conf there.
func (d *dataCenter) startConfigured(host *namespace, directory, name, content, script string) {
	if err := os.WriteFile(filepath.Join(directory, name+".conf"), []byte(content+"\n"), 0o600); err != nil {
		d.tb.Fatal(err)
	}
	started := host.startScript("cd %q; %s", directory, script)
	d.tb.Cleanup(func() {
		if d.tb.Failed() {
			d.tb.Logf("log of %s in %s:\n%s", name, filepath.Base(directory), started.readOutput())
		}
	})
}

func (d *dataCenter) startBIRD(host *namespace, directory, content string) {
	d.startConfigured(host, directory, "bird", content, "exec bird -f -c bird.conf -s bird.sock")
}

func (d *dataCenter) startKeepalived(site *testSite) {
	d.startConfigured(site.gateway, site.directory, "keepalived", d.extractBlock("# /etc/keepalived"),
		`exec keepalived --dont-fork --log-console --no-syslog --vrrp -f "$PWD/keepalived.conf" -p "$PWD/keepalived.pid" -r "$PWD/vrrp.pid"`)
}

func (d *dataCenter) hasServiceState(site *testSite, state string) bool {
	output, _ := d.tryCommand(site, "status")
	return regexp.MustCompile(`(?m)^dc +` + state).MatchString(output)
}

// findMaster returns nil unless exactly one gateway has the virtual address.
func (d *dataCenter) findMaster() (master, backup *testSite) {
	isMaster := func(site *testSite) bool { return site.gateway.runScript("ip address show to %s", virtualIPv4) != "" }
	switch isFirst, isSecond := isMaster(d.sites[1]), isMaster(d.sites[2]); {
	case isFirst == isSecond:
		return nil, nil
	case isFirst:
		return d.sites[1], d.sites[2]
	}
	return d.sites[2], d.sites[1]
}
