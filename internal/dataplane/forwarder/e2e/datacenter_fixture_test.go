package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

const (
	dataCenterGuide = "../../../../docs/guide/redundant-data-center.md"

	lanHostIPv4    = "10.50.0.10"
	routedHostIPv4 = "10.51.0.10"
	virtualIPv4    = "10.50.0.1"
)

// dataCenter is the network of dataCenterGuide, with sites 1 and 2 as its gateways.
type dataCenter struct {
	*testMesh
	lanSwitch           *namespace // has the port "portN" for the address 10.50.0.N
	lanHost, routedHost *namespace
	guide               string
}

// startGatewayPair returns once both gateways have the service, without BIRD and keepalived.
func startGatewayPair(t *testing.T, hasVirtualAddress bool) (d *dataCenter, router *namespace) {
	guide, err := os.ReadFile(dataCenterGuide)
	if err != nil {
		t.Fatal(err)
	}
	removePrefixes := func(inventory *config.InventorySpec) {
		inventory.Sites[0].Prefixes, inventory.Sites[1].Prefixes, inventory.Services = nil, nil, nil
	}
	d = &dataCenter{testMesh: newMesh(t, meshOptions{editInventory: removePrefixes}), guide: string(guide)}
	router = d.buildLAN()
	if hasVirtualAddress {
		_, services, _ := strings.Cut(d.extractBlock("# in /etc/pathmesh/gateway.yaml"), "services:")
		d.sites[1].settings["services"], d.sites[2].settings["services"] = services, services
	}
	d.startDaemons()
	siteNames := strings.NewReplacer("dc-a", "site-1", "dc-b", "site-2", "pathmesh ", "")
	d.submitEdit(d.client, siteNames.Replace(d.extractBlock("pathmesh service add")))
	for _, site := range d.sites[1:3] {
		waitUntil(t, "the service at "+site.getName(), func() bool { return d.hasServiceState(site, "") })
	}
	return d, router
}

// startDataCenter returns once one gateway is the VRRP master and the other has drained the service.
func startDataCenter(t *testing.T) *dataCenter {
	for _, program := range []string{"bird", "keepalived"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the data center guide requires %s: %v", program, err)
		}
	}
	d, router := startGatewayPair(t, true)
	d.startBIRD(router, d.directory, d.extractBlock("# /etc/bird/bird.conf on the router"))
	for _, site := range d.sites[1:3] {
		birdConfig := strings.ReplaceAll(d.extractBlock("# /etc/bird/bird.conf on dc-a"), "10.50.0.2", fmt.Sprint("10.50.0.", 1+site.id))
		d.startBIRD(site.gateway, site.directory, birdConfig)
		d.startKeepalived(site)
	}
	waitUntil(t, "a master, a drained backup, and their routes", func() bool {
		master, backup := d.findMaster()
		hasRoute := func(site *testSite) bool { return site.gateway.runScript("ip route show 10.51.0.0/24") != "" }
		return master != nil && d.hasServiceState(master, "available") && d.hasServiceState(backup, "draining") &&
			hasRoute(master) && hasRoute(backup)
	})
	d.waitForPing(d.client.host, routedHostIPv4)
	return d
}

// buildLAN replaces the LANs of both gateways with one, and returns its router.
func (d *dataCenter) buildLAN() (router *namespace) {
	d.lanSwitch, d.lanHost, d.routedHost, router = newNamespace(d.tb), newNamespace(d.tb), newNamespace(d.tb), newNamespace(d.tb)
	d.lanSwitch.runScript("ip link add name switch up type bridge mcast_snooping 0")
	for number, member := range map[int]*namespace{2: d.sites[1].gateway, 3: d.sites[2].gateway, 4: router, 10: d.lanHost} {
		member.tryScript("ip link delete dev lan")
		member.connectTo(d.lanSwitch, "lan", fmt.Sprint("port", number))
		member.runScript("ip address add 10.50.0.%d/24 dev lan", number)
		d.lanSwitch.runScript("ip link set dev port%d master switch", number)
	}
	d.lanHost.runScript("ip route add default via %s", virtualIPv4)
	router.connectTo(d.routedHost, "servers", "lan")
	router.runScript("ip address add 10.51.0.1/24 dev servers")
	d.routedHost.runScript("ip address add %s/24 dev lan; ip route add default via 10.51.0.1", routedHostIPv4)
	return router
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
