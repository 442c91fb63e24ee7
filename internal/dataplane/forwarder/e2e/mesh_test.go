package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Site N has the prefixes 10.0.N.0/24 and fd00:N::/64. Its gateway has the addresses that end in 1, and its host
// those that end in 2. Sites 1 and 2 are relays. Every site has the uplinks "mpls" and "isp", except as stated.
const (
	siteCount        = 6
	serverSite       = 3
	internetOnlySite = 4 // its endpoint is not in the inventory
	privateOnlySite  = 5
	clientSite       = 6

	serverIPv4 = "10.0.3.2"
	serverIPv6 = "fd00:3::2"
	voicePort  = 5060
)

var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "pathmesh-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// buildProgram returns the path of a Go program, and builds it at the first call.
func buildProgram(tb testing.TB, importPath string, flags ...string) string {
	tb.Helper()
	path := filepath.Join(buildDirectory, filepath.Base(importPath))
	if _, err := os.Stat(path); err != nil {
		if output, err := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{importPath})...).CombinedOutput(); err != nil {
			tb.Fatalf("build %s: %v\n%s", importPath, err, output)
		}
	}
	return path
}

// testMesh is six sites, each with a gateway and a host, and one router that is the underlay.
type testMesh struct {
	tb             testing.TB
	program        string
	directory      string
	underlay       *namespace
	sites          [siteCount + 1]*testSite // by ID
	client, server *testSite
}

type testSite struct {
	gateway, host *namespace
	directory     string
	daemon        *process
}

// startMesh returns when the client's host reaches the server's.
func startMesh(tb testing.TB) *testMesh {
	tb.Helper()
	for _, program := range []string{"ip", "nft", "ping", "curl", "iperf3", "tcpdump"} {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skipf("network namespace tests require root and %s: %v", program, err)
		}
	}
	m := &testMesh{tb: tb, underlay: newNamespace(tb), program: buildProgram(tb, "pathmesh.example/pathmesh/cmd/pathmesh")}
	var err error
	// The path of tb.TempDir can exceed the limit for a Unix socket.
	if m.directory, err = os.MkdirTemp(buildDirectory, ""); err != nil {
		tb.Fatal(err)
	}
	m.underlay.runScript(`nft 'add table inet faults; add chain inet faults transit { type filter hook forward priority 0; }'`)
	for site := range m.writeGenesis().Sites() {
		m.sites[site.ID] = m.createSite(site)
	}
	for _, site := range m.sites[1:] {
		m.startDaemon(site)
	}
	m.client, m.server = m.sites[clientSite], m.sites[serverSite]
	m.waitForPing(m.client.host, serverIPv4)
	return m
}

func (m *testMesh) writeGenesis() *config.Config {
	inventory := configtest.NewInventory(siteCount)
	for index := range inventory.Sites {
		site, id := &inventory.Sites[index], index+1
		site.Prefixes = append(site.Prefixes, netip.MustParsePrefix(fmt.Sprintf("fd00:%d::/64", id)))
		site.Uplinks = site.Uplinks[:2]
		for uplink := range site.Uplinks {
			site.Uplinks[uplink].Endpoint = netip.MustParseAddrPort(fmt.Sprintf("198.%d.%d.2:7470", 18+uplink, id))
		}
		switch id {
		case internetOnlySite:
			site.Uplinks = site.Uplinks[1:]
			site.Uplinks[0].NAT, site.Uplinks[0].Endpoint = true, netip.AddrPort{}
		case privateOnlySite:
			site.Uplinks = site.Uplinks[:1]
		}
	}
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{Name: "voice", Priority: new(1), Match: &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: voicePort, Last: voicePort}}}}})
	if err == nil {
		err = cmp.Or(config.WriteGenesisFile(filepath.Join(m.directory, "genesis.bin"), genesis),
			config.WriteKeyFile(filepath.Join(m.directory, "operator.key"), configtest.OperatorKey()))
	}
	if err != nil {
		m.tb.Fatal(err)
	}
	return genesis
}

func (m *testMesh) createSite(entry *config.Site) *testSite {
	site := &testSite{gateway: newNamespace(m.tb), host: newNamespace(m.tb), directory: filepath.Join(m.directory, entry.Name)}
	site.gateway.connectTo(site.host, "lan", "lan")
	site.gateway.runScript("ip address add 10.0.%[1]d.1/24 dev lan; ip address add fd00:%[1]d::1/64 dev lan nodad", entry.ID)
	site.host.runScript(`ip address add 10.0.%[1]d.2/24 dev lan; ip address add fd00:%[1]d::2/64 dev lan nodad
		ip route add default via 10.0.%[1]d.1; ip route add default via fd00:%[1]d::1`, entry.ID)
	var bindings []string
	for _, uplink := range entry.Uplinks {
		subnet, port := fmt.Sprintf("198.%d.%d", 17+uplink.CarrierID, entry.ID), fmt.Sprint(uplink.Name, entry.ID)
		site.gateway.connectTo(m.underlay, uplink.Name, port)
		m.underlay.runScript("ip address add %s.1/24 dev %s", subnet, port)
		site.gateway.runScript("ip address add %[1]s.2/24 dev %[2]s; ip route add default via %[1]s.1 metric %[3]d", subnet, uplink.Name, 100+uplink.CarrierID)
		bindings = append(bindings, fmt.Sprintf("{name: %[1]s, interface: %[1]s}", uplink.Name))
	}
	settings := fmt.Appendf(nil, `key_file: site.key
genesis_file: ../genesis.bin
data_directory: data
runtime_directory: run
uplinks: [%s]
forwarder: {enabled: true, device: pathmesh0}
`, strings.Join(bindings, ", "))
	if err := cmp.Or(
		os.Mkdir(site.directory, 0o700),
		config.WriteKeyFile(filepath.Join(site.directory, "site.key"), configtest.SiteKey(entry.ID)),
		os.WriteFile(filepath.Join(site.directory, "gateway.yaml"), settings, 0o600),
	); err != nil {
		m.tb.Fatal(err)
	}
	return site
}

func (m *testMesh) startDaemon(site *testSite) {
	daemon := site.gateway.startScript("exec %q run --config %q/gateway.yaml", m.program, site.directory)
	site.daemon = daemon
	m.tb.Cleanup(func() {
		if m.tb.Failed() {
			m.tb.Logf("log of %s:\n%s", filepath.Base(site.directory), daemon.readOutput())
		}
	})
}

func (m *testMesh) waitForPing(source *namespace, address string) {
	m.tb.Helper()
	waitUntil(m.tb, "an echo reply from "+address, func() bool { return source.tryScript("ping -n -c 1 -W 1 %s", address) })
}

// failUplink silently drops the packets of a site's uplink that match an nftables expression, in both directions.
func (m *testMesh) failUplink(site mesh.SiteID, uplink, expression string) {
	m.underlay.runScript("nft 'add rule inet faults transit iifname %[1]s%[2]d %[3]s drop; add rule inet faults transit oifname %[1]s%[2]d %[3]s drop'", uplink, site, expression)
}

// captureDataUplink returns the client's uplink that carries data packets. It fails unless that is one uplink, in both directions.
func (m *testMesh) captureDataUplink() string {
	m.tb.Helper()
	output := m.client.gateway.runScript("exec timeout 30 tcpdump -i any -n -t -q --immediate-mode -c 60 'udp[8] & 0x40 != 0'")
	var seen []string
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[2] == "IP" {
			seen = append(seen, fields[0]+" "+fields[1])
		}
	}
	slices.Sort(seen)
	uplink, _, _ := strings.Cut(strings.Join(seen, " "), " ")
	if !slices.Equal(slices.Compact(seen), []string{uplink + " In", uplink + " Out"}) {
		m.tb.Fatalf("capture does not show both directions on one uplink:\n%s", output)
	}
	return uplink
}

// startTransfer starts one TCP stream from the client's host to the server's.
func (m *testMesh) startTransfer(flags string) *process {
	m.server.host.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
	return m.client.host.startScript("exec timeout 60 iperf3 --client %s --json %s", serverIPv4, flags)
}

type transferResult struct {
	ByteCount int64   `json:"bytes"`
	BitRate   float64 `json:"bits_per_second"`
}

func (m *testMesh) finishTransfer(transfer *process) transferResult {
	m.tb.Helper()
	var report struct {
		End struct {
			Received transferResult `json:"sum_received"`
		}
		Error string
	}
	if err := json.Unmarshal([]byte(waitForSuccess(m.tb, transfer)), &report); err != nil || report.Error != "" {
		m.tb.Fatalf("iperf3 reported %q; decoding error: %v", report.Error, err)
	}
	return report.End.Received
}
