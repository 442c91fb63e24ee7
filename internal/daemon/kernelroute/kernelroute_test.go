package kernelroute

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// createHost gives site 6 the interfaces "isp", "lan" and "device", which stands for the TUN device.
func createHost(tb testing.TB) Options {
	netnstest.EnterNamespace(tb)
	for _, name := range []string{"isp", "lan", "device"} {
		netnstest.RunCommands(tb, fmt.Sprintf("link add name %[1]s up type veth peer name %[1]s-peer\nlink set dev %[1]s-peer up", name))
	}
	netnstest.RunCommands(tb, "address add 198.18.6.2/24 dev isp\nroute add default via 198.18.6.1\naddress add 10.0.6.1/24 dev lan")
	const sysctlScript = "cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/rp_filter"
	if output, err := exec.Command("sh", "-c", sysctlScript).CombinedOutput(); err != nil {
		tb.Fatalf("set sysctls: %v: %s", err, output)
	}
	// The kernel reports a carrier up to a second after the change, unless the link is queried by name.
	netnstest.RunCommands(tb, "link show dev isp\nlink show dev lan\nlink show dev device")
	return Options{
		Site: 6, DeviceName: "device", LANs: []string{"lan"}, GuardFile: filepath.Join(tb.TempDir(), "guard.json"),
		ListBindings: func(*config.Config) []uplink.Binding {
			return []uplink.Binding{{Address: netip.MustParseAddrPort("0.0.0.0:7470"), Interface: "isp"}}
		},
	}
}

func newTestInstaller(tb testing.TB, options Options, genesis *config.Config) *Installer {
	installer, err := NewInstaller(options, Handlers{
		RepairDevice: func() error { return nil },
		SetDelivery:  func(*Delivery) {},
		SetProblem: func(cause readiness.Cause, err error) {
			if err != nil {
				tb.Errorf("problem %s: %v", cause, err)
			}
		},
	}, genesis)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(installer.Close)
	return installer
}

func declareAddressSpace(tb testing.TB, base *config.Config, changes ...string) *config.Config {
	const addressSpace = "address_space=10.0.0.0/8,172.16.0.0/12,192.0.2.0/24,198.18.0.0/15,198.51.100.0/24,fd00::/8"
	return configtest.Apply(tb, base, configtest.NewOperation(tb, config.ActionUpdate, config.KindAddressSpace, "", append(changes, addressSpace)...))
}

func setPrefixes(tb testing.TB, base *config.Config, site, prefixes string) *config.Config {
	return configtest.Apply(tb, base, configtest.NewOperation(tb, config.ActionSet, config.KindSite, site, "prefixes="+prefixes))
}

// checkLookups compares the kernel's output interface for each query of "ip route get". "none" means that it discards the packet.
func checkLookups(t *testing.T, expectedByQuery map[string]string) {
	t.Helper()
	for query, expected := range expectedByQuery {
		output, _ := netnstest.NewBatch("route get " + query).CombinedOutput()
		outputInterface := "none"
		if _, rest, isRouted := strings.Cut(string(output), " dev "); isRouted {
			outputInterface = strings.Fields(rest)[0]
		}
		if outputInterface != expected {
			t.Errorf("route get %s: interface %s, expected %s: %s", query, outputInterface, expected, output)
		}
	}
}

const fromLAN = " from 10.0.6.2 iif lan"

func TestKernelLookups(t *testing.T) {
	for name, testCase := range map[string]struct {
		hubPrefixes, ownPrefixes, commands string
		expectedByQuery                    map[string]string
	}{
		"own prefix within a summary": {"10.0.0.0/8", "10.0.6.0/24", "", map[string]string{
			"10.0.6.2": "lan", "10.99.0.1" + fromLAN: "device", "203.0.113.1" + fromLAN: "isp",
		}},
		"remote prefix within an own summary": {"10.0.1.0/24", "10.0.0.0/8", "route add 10.0.0.0/9 via 10.0.6.9", map[string]string{
			"10.0.1.2" + fromLAN: "device", "10.99.0.1": "lan", "10.200.0.1": "none",
		}},
		"own prefix longer than the LAN's subnet": {"10.0.0.0/8", "10.0.6.0/25", "", map[string]string{"10.0.6.2": "lan", "10.0.6.200": "lan"}},
		"static route for a remote prefix": {"10.0.1.0/24", "10.0.6.0/24",
			"route add 10.0.1.0/24 via 10.0.6.9\nroute add 10.0.2.0/24 via 198.18.6.1",
			map[string]string{"10.0.1.2": "lan", "10.0.2.2": "device"}},
		"operator's blackhole": {"10.0.1.0/24", "10.0.6.0/24", "route add blackhole 10.0.1.128/25\nroute add blackhole 10.0.0.0/8",
			map[string]string{"10.0.1.2": "device", "10.0.1.200": "none", "10.0.6.2": "lan"}},
		"operator's rule for the LAN": {"10.0.1.0/24", "10.0.6.0/24",
			"route add default via 198.18.6.1 table 9\nrule add priority 100 iif lan table 9",
			map[string]string{"10.0.1.2" + fromLAN: "device"}},
		"explicit route to an own prefix through an uplink": {"10.0.1.0/24", "10.0.6.0/24,192.0.2.0/24,198.51.100.0/24",
			"route add 192.0.2.0/24 via 198.18.6.1", map[string]string{"192.0.2.1": "isp", "198.51.100.1": "none"}},
		"default route in halves": {"0.0.0.0/1,128.0.0.0/1", "10.0.6.0/24", "", map[string]string{
			"203.0.113.1" + fromLAN: "device", "203.0.113.1": "isp", "100.64.0.1": "isp",
			"203.0.113.1 from 10.0.6.1": "device", "10.0.2.2": "device",
		}},
		"host's traffic from an uplink's address": {"198.18.0.0/16", "10.0.6.0/24", "", map[string]string{
			"198.18.9.9 from 198.18.6.2": "isp", "198.18.9.9": "device", "198.18.6.1": "isp", "198.18.9.9 ipproto udp sport 7470": "isp",
			"198.18.6.1" + fromLAN: "device", "10.0.2.2 from 198.18.6.2": "device",
		}},
		"one interface for the LAN and the uplink": {"198.18.0.0/16,0.0.0.0/0", "198.18.6.0/25", "", map[string]string{
			"198.18.9.9 from 198.18.6.2": "device", "203.0.113.1 from 198.18.6.2": "isp", "198.18.9.9 from 198.18.6.2 oif isp": "isp",
			"198.18.6.9 from 10.0.2.2 iif device": "isp",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			options := createHost(t)
			options.CleartextPrefixes = map[string][]netip.Prefix{"isp": {netip.MustParsePrefix("198.18.6.0/24")}}
			netnstest.RunCommands(t, testCase.commands)
			active := setPrefixes(t, setPrefixes(t, configtest.New(t, 6), "site-1", testCase.hubPrefixes), "site-6", testCase.ownPrefixes)
			installer := newTestInstaller(t, options, active)
			installer.Reconcile()
			checkLookups(t, testCase.expectedByQuery)
			installer.SetConfig(declareAddressSpace(t, active), false)
			installer.Reconcile()
			checkLookups(t, testCase.expectedByQuery)
		})
	}
}

func TestRestartKeepsUplinksThatGenesisLacks(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 6)
	netnstest.RunCommands(t, "link add name mpls up type veth peer name mpls-peer\nlink set dev mpls-peer up\nlink show dev mpls\n"+
		"address add 198.19.6.2/24 dev mpls\nroute add 10.0.1.0/25 via 198.19.6.1")
	listGenesisBindings := options.ListBindings
	options.ListBindings = func(active *config.Config) []uplink.Binding {
		if active == genesis {
			return listGenesisBindings(active)
		}
		return append(listGenesisBindings(active), uplink.Binding{Address: netip.MustParseAddrPort("198.19.6.2:7470")})
	}
	installer := newTestInstaller(t, options, genesis)
	installer.SetConfig(setPrefixes(t, genesis, "site-2", "10.0.2.0/24,10.9.0.0/24"), false)
	installer.Reconcile()
	expectedByQuery := map[string]string{"10.0.1.2" + fromLAN: "device"}
	checkLookups(t, expectedByQuery)
	installer.Close()
	newTestInstaller(t, options, genesis).Reconcile()
	checkLookups(t, expectedByQuery)
}

func TestInterfacesKeepTheirRolesWhileAnUplinkLacksItsAddress(t *testing.T) {
	options := createHost(t)
	options.ListBindings = func(*config.Config) []uplink.Binding {
		return []uplink.Binding{{Address: netip.MustParseAddrPort("198.18.6.2:7470")}}
	}
	netnstest.RunCommands(t, "route add default via 10.0.6.9 metric 500")
	installer := newTestInstaller(t, options, configtest.New(t, 6))
	installer.Reconcile()
	netnstest.RunCommands(t, "address delete 198.18.6.2/24 dev isp\naddress add 10.0.1.9/25 dev isp")
	for range 2 {
		installer.Reconcile()
		checkLookups(t, map[string]string{"10.0.1.2" + fromLAN: "device"})
		if names := installer.file.saved.Underlay.Interfaces; !slices.Equal(names, []string{"isp"}) {
			t.Errorf("uplinks %v, expected only isp", names)
		}
	}
}

func TestGuardedVersionOutlastsTheActiveOne(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 6)
	installer := newTestInstaller(t, options, genesis)
	installer.Reconcile()
	installer.GuardVersion(setPrefixes(t, genesis, "site-1", "10.9.0.0/24"))
	checkLookups(t, map[string]string{"10.9.0.1": "device"})
	installer.SetConfig(genesis, false)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.9.0.1": "device"})
}

func TestPrefixesAreForgottenOnlyAfterRelease(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 6)
	// This is the state that a gateway of release 0.1 leaves to the package's upgrade.
	netnstest.RunCommands(t, "route add 10.9.0.0/24 dev device proto 74 metric 50")
	if err := InstallGuard(options, genesis); err != nil {
		t.Fatal(err)
	}
	checkLookups(t, map[string]string{"10.9.0.1": "device"})
	netnstest.RunCommands(t, "link delete dev device")
	checkLookups(t, map[string]string{"10.9.0.1": "none", "10.0.1.1": "none"})

	installer := newTestInstaller(t, options, genesis)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.9.0.1": "none"})
	released := configtest.ApplyText(t, genesis, "release prefix 10.9.0.0/24")
	for _, input := range []installerInput{{config: genesis}, {config: released, isCatchingUp: true}} {
		installer.SetConfig(input.config, input.isCatchingUp)
		installer.Reconcile()
		checkLookups(t, map[string]string{"10.9.0.1": "none"})
	}
	installer.SetConfig(released, false)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.9.0.1": "isp", "10.0.1.1": "none"})
}

// At feature level 3 the configuration does not list removed prefixes, so the guard file alone keeps them.
func TestGuardFileOfPreviousReleaseKeepsRemovedPrefixes(t *testing.T) {
	options, genesis := createHost(t), configtest.WithFeatureLevel(t, configtest.New(t, 6), 3)
	// The file has 10.9.0.0/24 in version 2. Its mesh ID depends on the feature level of a new mesh.
	data, err := os.ReadFile("testdata/guard-format-1.json")
	if err == nil {
		data = regexp.MustCompile(`[0-9a-f]{64}`).ReplaceAll(data, []byte(genesis.MeshID.String()))
		err = errors.Join(os.WriteFile(options.GuardFile, data, 0o600), InstallGuard(options, genesis))
	}
	if err != nil {
		t.Fatal(err)
	}
	checkLookups(t, map[string]string{"10.9.0.1": "device"})
	installer := newTestInstaller(t, options, genesis)
	installer.SetConfig(configtest.ApplyText(t, genesis, "delete service service-1", "update site site-2 !prefixes"), false)
	installer.Reconcile()
	if err := errors.Join(RemoveGuard(), InstallGuard(options, genesis)); err != nil {
		t.Fatal(err)
	}
	checkLookups(t, map[string]string{"10.9.0.1": "none", "10.0.2.1": "none", "172.16.0.1": "none", "10.0.3.1": "device"})
}

func TestBootUsesWhicheverFileIsIntact(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 6)
	newTestInstaller(t, options, setPrefixes(t, genesis, "site-1", "10.9.0.0/24")).Reconcile()
	netnstest.RunCommands(t, "link delete dev device")
	if err := errors.Join(RemoveGuard(), InstallGuard(options, nil)); err != nil {
		t.Fatal(err)
	}
	checkLookups(t, map[string]string{"10.9.0.1": "none"})

	if err := errors.Join(RemoveGuard(), os.WriteFile(options.GuardFile, []byte("{"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := InstallGuard(options, genesis); err == nil || !strings.Contains(err.Error(), options.GuardFile) {
		t.Errorf("error %v, expected one that names the damaged file", err)
	}
	checkLookups(t, map[string]string{"10.0.2.1": "none"})

	if err := errors.Join(RemoveGuard(), os.Truncate(options.GuardFile, 64<<20)); err != nil {
		t.Fatal(err)
	}
	if err := InstallGuard(options, genesis); err == nil || !strings.Contains(err.Error(), "file size exceeds") {
		t.Errorf("error %v, expected one that names the size limit", err)
	}
	checkLookups(t, map[string]string{"10.0.2.1": "none"})
}

// A pass after an edit takes the expected state of the previous one for the kernel's.
func TestInstalledStateEqualsExpectedState(t *testing.T) {
	options := createHost(t)
	netnstest.RunCommands(t, "address add fd00:6::1/64 dev lan nodad\nroute add default via fd00:6::9\naddress add 10.200.0.1/24 dev lan")
	active := setPrefixes(t, declareAddressSpace(t, configtest.New(t, 6)), "site-1", "10.0.0.0/8,198.18.0.0/16,0.0.0.0/0,::/0,fd00:1::/64")
	installer := newTestInstaller(t, options, setPrefixes(t, active, "site-6", "10.0.6.0/24,fd00:6::/64,fd00:7::/64"))
	installer.Reconcile()
	checkInstalledState(t, installer)
}

// A hub with a summary has routes for every prefix, and changes only those of each edit.
func TestEditsAtAHubWithASummaryLeaveTheExpectedState(t *testing.T) {
	options, random := createHost(t), rand.New(rand.NewPCG(1, 2))
	active := setPrefixes(t, declareAddressSpace(t, configtest.New(t, 6)), "site-6", "10.0.0.0/9,fd00::/16")
	installer := installActive(t, options, active)
	for range 40 {
		site, prefixes := 1+random.IntN(5), []string{}
		for _, format := range []string{"10.%d.0.0/16", "10.%d.1.0/24", "10.12%d.0.0/16", "10.20%d.0.0/16", "fd00:%d::/64"} {
			if random.IntN(2) == 0 || len(prefixes) == 0 && strings.HasPrefix(format, "fd") {
				prefixes = append(prefixes, fmt.Sprintf(format, site))
			}
		}
		active = setPrefixes(t, active, fmt.Sprint("site-", site), strings.Join(prefixes, ","))
		installer.GuardVersion(active)
		checkInstalledState(t, installer)
	}
}

func checkInstalledState(t *testing.T, installer *Installer) {
	t.Helper()
	installed, err := readKernelState(installer.conn)
	if err != nil {
		t.Fatal(err)
	}
	formatSorted := func(state kernelState) []string {
		var lines []string
		for _, rule := range state.rules {
			lines = append(lines, fmt.Sprint(rule))
		}
		for _, route := range state.listRoutesExcept(exclusiveRoutes{}) {
			lines = append(lines, fmt.Sprint(route))
		}
		return slices.Sorted(slices.Values(lines))
	}
	if difference := cmp.Diff(formatSorted(installer.kernel.installed), formatSorted(installed)); difference != "" {
		t.Errorf("-expected +installed:\n%s", difference)
	}
}

func FuzzParseGuard(f *testing.F) {
	f.Add(`{"format":1,"inventory":{"site":["10.0.6.0/24"],"remote":["::/0"]},"local":[{"prefix":"10.0.6.0/24"}]}`)
	f.Add(`{"format":1,"inventory":{"remote":[""]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		guard, err := parseGuard([]byte(text))
		if err != nil {
			return
		}
		guard.listRules()
		var state kernelState
		state.routes, state.exclusive = guard.planRoutes(newHostState(newHostReading(nil, nil, "device"), Options{}, nil, nil, guard))
		for _, route := range state.listRoutesExcept(exclusiveRoutes{}) {
			if !route.Prefix.IsValid() {
				t.Errorf("route %+v has an invalid prefix", route)
			}
		}
	})
}
