package e2e

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/edittest"
)

// Site N has the prefixes 10.0.N.0/24 and fd00:N::/64. Its gateway has the addresses that end in 1, and its host
// those that end in 2. Sites 1 and 2 are relays. Every site has the uplinks "mpls" and "isp", except as stated.
//
// The public addresses of site N are 198.18.N.2 and 2001:db8:18:N::2 on "mpls", and 198.19.N.2 and 2001:db8:19:N::2
// on "isp". The underlay's ports are "mplsN" and "ispN", with the addresses that end in 1.
const (
	siteCount        = 6
	serverSite       = 3
	internetOnlySite = 4 // behind a kernel NAT; its endpoint is not in the inventory
	privateOnlySite  = 5
	clientSite       = 6

	serverIPv4 = "10.0.3.2"
	serverIPv6 = "fd00:3::2"
	voicePort  = 5060

	// The underlay has these addresses. They stand for a server on the Internet.
	internetIPv4 = "203.0.113.1"
	internetIPv6 = "2001:db8:ffff::1"
)

// meshOptions varies the mesh. The zero value is the default mesh.
type meshOptions struct {
	// hasIPv6Underlay gives the uplinks IPv6 endpoints. No site is then behind a NAT.
	hasIPv6Underlay bool
	// editInventory changes the inventory before the network is built. Every uplink with NAT set gets a kernel NAT.
	editInventory func(inventory *config.InventorySpec)
	// extraSiteCount sites follow the client's, and are like it.
	extraSiteCount int
	// isFlooded reserves coresPerFloodedMesh for the mesh.
	isFlooded bool
	// policies follow the policy "voice".
	policies []policy.Spec
	// lacksAddressSpace gives the mesh none, as after an upgrade. So does a feature level that has no such field.
	lacksAddressSpace bool
	// featureLevel replaces the value of the flag.
	featureLevel config.FeatureLevel
}

// testMesh is six sites, each with a gateway and a host, and one router that is the underlay.
type testMesh struct {
	tb             testing.TB
	program        string
	directory      string
	featureLevel   config.FeatureLevel // of the genesis file
	underlay       *namespace
	sites          []*testSite // by ID
	client, server *testSite
	bulkListener   net.Listener // see connectToServer
	isFounded      bool
}

// startMesh returns the default mesh, once the client's host reaches the server's. A test may start one mesh.
func startMesh(tb testing.TB) *testMesh {
	tb.Helper()
	m := newMesh(tb, meshOptions{})
	m.startDaemons()
	return m
}

// startMeshWithoutAddressSpace is startMesh for a mesh whose gateways guard only the prefixes that they know.
func startMeshWithoutAddressSpace(tb testing.TB) *testMesh {
	tb.Helper()
	m := newMesh(tb, meshOptions{lacksAddressSpace: true})
	m.startDaemons()
	return m
}

// newMesh builds the network and starts no gateway, so that a test can change the network and the sites' settings first.
func newMesh(tb testing.TB, options meshOptions) *testMesh {
	tb.Helper()
	for _, program := range []string{"ip", "ethtool", "nft", "ping", "curl", "iperf3", "tcpdump"} {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skipf("network namespace tests require root and %s: %v", program, err)
		}
	}
	limitParallelMeshes(tb, options.isFlooded)
	m := &testMesh{tb: tb, underlay: newNamespace(tb), program: getGatewayProgram(tb)}
	var err error
	// The path of tb.TempDir can exceed the limit for a Unix socket.
	m.directory, err = os.MkdirTemp(buildDirectory, "")
	if err != nil {
		tb.Fatal(err)
	}
	m.underlay.runScript(`ip address add %s/32 dev lo; ip address add %s/128 dev lo
		nft 'add table inet faults; add chain inet faults transit { type filter hook forward priority 0; }'`, internetIPv4, internetIPv6)
	m.sites = make([]*testSite, 1+siteCount+options.extraSiteCount)
	for site := range m.writeGenesis(options).Sites() {
		if int(site.ID) < len(m.sites) { // The sites that editInventory adds have no gateway.
			m.sites[site.ID] = m.createSite(site)
		}
	}
	m.client, m.server = m.sites[clientSite], m.sites[serverSite]
	return m
}

// startDaemons starts every gateway, and returns when the client's host reaches the server's.
func (m *testMesh) startDaemons() {
	m.tb.Helper()
	for _, site := range m.sites[1:] {
		m.startDaemon(site)
	}
	m.waitForPing(m.client.host, serverIPv4)
}

// foundGroup states once, at the first replica, that the mesh is new. The previous release forms its first group unasked.
func (m *testMesh) foundGroup(site *testSite) {
	m.tb.Helper()
	if site != m.sites[1] || m.isFounded {
		return
	}
	m.isFounded = true
	waitUntil(m.tb, "the founding command", func() bool {
		if site.runsPreviousRelease() {
			return true
		}
		_, isSuccess := m.tryCommand(site, "replica found")
		return isSuccess
	})
}

func (m *testMesh) writeGenesis(options meshOptions) *config.Config {
	m.featureLevel = cmp.Or(options.featureLevel, config.FeatureLevel(*featureLevel))
	inventory := newInventory(options)
	if m.featureLevel >= config.LevelAddressSpace && !options.lacksAddressSpace {
		for _, text := range []string{"10.0.0.0/8", "172.16.0.0/12", "fd00::/8"} {
			inventory.AddressSpace = append(inventory.AddressSpace, netip.MustParsePrefix(text))
		}
	}
	if options.editInventory != nil {
		options.editInventory(&inventory)
	}
	voiceMatch := &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: voicePort, Last: voicePort}}}
	genesis, err := config.NewGenesisAtLevel(m.featureLevel, inventory,
		append([]policy.Spec{{Name: "voice", Priority: new(1), Match: voiceMatch}}, options.policies...))
	if err == nil {
		err = cmp.Or(config.WriteGenesisFile(filepath.Join(m.directory, "genesis.bin"), genesis),
			config.WriteKeyFile(filepath.Join(m.directory, "operator.key"), configtest.OperatorKey()))
	}
	if err != nil {
		m.tb.Fatal(err)
	}
	return genesis
}

func newInventory(options meshOptions) config.InventorySpec {
	endpointFormat := "198.%d.%d.2:7470"
	if options.hasIPv6Underlay {
		endpointFormat = "[2001:db8:%d:%d::2]:7470"
	}
	inventory := configtest.NewInventory(siteCount + options.extraSiteCount)
	for index := range inventory.Sites {
		site, id := &inventory.Sites[index], index+1
		site.Prefixes = append(site.Prefixes, netip.MustParsePrefix(fmt.Sprintf("fd00:%d::/64", id)))
		site.Uplinks = site.Uplinks[:2]
		for uplink := range site.Uplinks {
			site.Uplinks[uplink].Endpoint = netip.MustParseAddrPort(fmt.Sprintf(endpointFormat, 18+uplink, id))
		}
		switch id {
		case internetOnlySite:
			site.Uplinks = site.Uplinks[1:]
			if !options.hasIPv6Underlay {
				site.Uplinks[0].NAT, site.Uplinks[0].Endpoint = true, netip.AddrPort{}
			}
		case privateOnlySite:
			site.Uplinks = site.Uplinks[:1]
		}
	}
	return inventory
}

// failUplink silently drops the packets of a site's uplink that match an nftables expression, in both directions.
func (m *testMesh) failUplink(site mesh.SiteID, uplink, expression string) {
	m.underlay.runScript(`nft 'add rule inet faults transit iifname %[1]s%[2]d %[3]s drop
		add rule inet faults transit oifname %[1]s%[2]d %[3]s drop'`, uplink, site, expression)
}

// tryCommand runs the CLI against a site's gateway, and returns its output and whether it succeeded.
func (m *testMesh) tryCommand(site *testSite, arguments string) (output string, isSuccess bool) {
	command := site.gateway.startScript("XDG_STATE_HOME=%q exec %q --socket %q/run/api.sock %s", m.directory, m.program, site.directory, arguments)
	err := command.wait()
	return command.readOutput(), err == nil
}

// runCommand returns the output of a CLI command that must succeed.
func (m *testMesh) runCommand(site *testSite, arguments string) string {
	m.tb.Helper()
	output, isSuccess := m.tryCommand(site, arguments)
	if !isSuccess {
		m.tb.Fatalf("pathmesh %s failed:\n%s", arguments, output)
	}
	return output
}

// submitEdit repeats an edit command of the CLI, signed with the operator's key, until it is acknowledged.
func (m *testMesh) submitEdit(site *testSite, arguments string) {
	m.tb.Helper()
	waitUntil(m.tb, "the acknowledgement of "+arguments, func() bool {
		output, isSuccess := m.tryCommand(site, fmt.Sprintf("%s --key %q/operator.key", arguments, m.directory))
		arguments = edittest.SelectNextAttempt(arguments, output)
		return isSuccess
	})
}
