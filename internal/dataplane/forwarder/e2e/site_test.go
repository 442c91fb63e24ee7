package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// testSite is a gateway, with the interface "lan" and one named after each uplink, and a host on that LAN.
type testSite struct {
	id            mesh.SiteID
	gateway, host *namespace
	natRouters    map[string]*namespace // by uplink name; their interfaces are "inside" and "outside"
	directory     string
	daemon        *process
	subnet        byte   // the second byte of getHostAddress
	program       string // replaces that of the mesh for the daemon
	commandPrefix string // precedes the command line of the daemon, and of wireguard-go
	wireGuard     *process

	// settings maps the top-level keys of gateway.yaml to their values. startDaemon writes the file.
	settings map[string]string
}

func (m *testMesh) createSite(entry *config.Site) *testSite {
	site := &testSite{
		id: entry.ID, gateway: newNamespace(m.tb), host: newNamespace(m.tb), natRouters: make(map[string]*namespace),
		directory: filepath.Join(m.directory, entry.Name),
	}
	site.gateway.runScript("ip link add name lan up type veth peer name lan netns %d", site.host.threadID)
	site.gateway.runScript("ip address add 10.0.%[1]d.1/24 dev lan; ip address add fd00:%[1]d::1/64 dev lan", entry.ID)
	site.configureHost(site.host, 2)
	var bindings []string
	for _, uplink := range entry.Uplinks {
		m.connectUplink(site, uplink)
		bindings = append(bindings, fmt.Sprintf("{name: %[1]s, interface: %[1]s}", uplink.Name))
	}
	site.settings = map[string]string{
		"key_file": "site.key", "genesis_file": "../genesis.bin", "data_directory": "data", "runtime_directory": "run",
		"uplinks": "[" + strings.Join(bindings, ", ") + "]", "forwarder": "{enabled: true, device: pathmesh0}",
		"lan": "[{interface: lan}]",
	}
	keyPath := filepath.Join(site.directory, "site.key")
	if err := cmp.Or(os.Mkdir(site.directory, 0o700), config.WriteKeyFile(keyPath, configtest.SiteKey(entry.ID))); err != nil {
		m.tb.Fatal(err)
	}
	return site
}

// configureHost gives a LAN host the addresses that end in number. Its routes select CUBIC, the default of
// most systems, because a namespace's sysctl can select only what the machine's own settings allow.
func (s *testSite) configureHost(host *namespace, number int) {
	host.runScript(`ip link set dev lan up; ip address add 10.0.%[1]d.%[2]d/24 dev lan; ip address add fd00:%[1]d::%[2]d/64 dev lan
		ip route add default via 10.0.%[1]d.1 congctl cubic; ip route add default via fd00:%[1]d::1 congctl cubic`, s.id, number)
}

// addHost returns another host on the site's LAN, with the addresses that end in number, which must be 3 or more.
func (s *testSite) addHost(number int) *namespace {
	host := newNamespace(s.host.tb)
	s.host.runScript("ip link add link lan name host%d netns %d type macvlan mode bridge", number, host.threadID)
	host.runScript("ip link set dev host%d name lan", number)
	s.configureHost(host, number)
	return host
}

// connectUplink connects the gateway to the underlay, with IPv4 and IPv6 default routes. A NAT translates only IPv4.
func (m *testMesh) connectUplink(site *testSite, uplink config.Uplink) {
	port, metric := fmt.Sprint(uplink.Name, site.id), 100+uplink.CarrierID
	subnet, ipv6Subnet := fmt.Sprintf("198.%d.%d", 17+uplink.CarrierID, site.id), fmt.Sprintf("2001:db8:%d:%d", 17+uplink.CarrierID, site.id)
	edge, edgeInterface := site.gateway, uplink.Name
	if uplink.NAT {
		edge, edgeInterface = newNamespace(m.tb), "outside"
		site.natRouters[uplink.Name] = edge
		site.gateway.connectTo(edge, uplink.Name, "inside")
		edge.runScript(`ip address add 192.168.%d.1/24 dev inside
			nft 'add table ip router; add chain ip router source_nat { type nat hook postrouting priority 100; }
				add rule ip router source_nat oifname outside masquerade
				add chain ip router input { type filter hook input priority 0; }
				add rule ip router input iifname outside drop'`, uplink.CarrierID)
		site.gateway.runScript("ip address add 192.168.%[1]d.2/24 dev %[2]s; ip route add default via 192.168.%[1]d.1 metric %[3]d",
			uplink.CarrierID, uplink.Name, metric)
	}
	edge.connectTo(m.underlay, edgeInterface, port)
	m.underlay.runScript("ip address add %[1]s.1/24 dev %[3]s; ip address add %[2]s::1/64 dev %[3]s", subnet, ipv6Subnet, port)
	edge.runScript(`ip address add %[1]s.2/24 dev %[3]s; ip route add default via %[1]s.1 metric %[4]d
		ip address add %[2]s::2/64 dev %[3]s; ip route add default via %[2]s::1 metric %[4]d`, subnet, ipv6Subnet, edgeInterface, metric)
}

// writeSettings writes the site's gateway.yaml and returns its path.
func (m *testMesh) writeSettings(site *testSite) string {
	var content []byte
	for key, value := range site.settings {
		content = fmt.Appendf(content, "%s: %s\n", key, value)
	}
	path := filepath.Join(site.directory, "gateway.yaml")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		m.tb.Fatal(err)
	}
	return path
}

// runsPreviousRelease takes the program of the flag gateway for that release if the flag feature-level is below this one's.
func (s *testSite) runsPreviousRelease() bool {
	return s.program != "" || s.id%2 == 0 && *evenProgram != "" || *gatewayProgram != "" && *featureLevel < uint(config.MaxFeatureLevel)
}

func (m *testMesh) startDaemon(site *testSite) {
	program := cmp.Or(site.program, m.program)
	if site.id%2 == 0 {
		program = cmp.Or(*evenProgram, program)
	}
	if site.runsPreviousRelease() {
		delete(site.settings, "lan") // The previous release refuses it, and the next start migrates.
	}
	daemon := site.gateway.startScript("exec %s %q run --config %q", site.commandPrefix, program, m.writeSettings(site))
	site.daemon = daemon
	m.tb.Cleanup(func() {
		if m.tb.Failed() {
			m.tb.Logf("log of %s:\n%s", filepath.Base(site.directory), daemon.readOutput())
		}
	})
	m.foundGroup(site)
}

// fetchMetrics returns the gateway's metrics in the Prometheus text format.
func (s *testSite) fetchMetrics() string {
	s.gateway.tb.Helper()
	return fetchText(s.gateway, "http://127.0.0.1:7471/metrics")
}
