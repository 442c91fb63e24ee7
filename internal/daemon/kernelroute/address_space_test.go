package kernelroute

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestAddressSpaceLookups(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit, commands  string
		expectedByQuery map[string]string
	}{
		"unassigned and unguarded": {"update site site-2 prefixes=10.130.0.0/24", "", map[string]string{
			"10.99.0.1" + fromLAN: "device", "10.129.0.1" + fromLAN: "isp", "10.130.0.1" + fromLAN: "device", "10.0.6.2": "lan",
		}},
		"summary through the LAN": {"update site site-2 prefixes=10.9.0.0/24", "route add 10.0.0.0/8 via 10.0.6.9", map[string]string{
			"10.99.0.1": "lan", "10.9.0.1": "device", "10.0.1.1": "device",
		}},
		"summary through an uplink": {"update site site-2 prefixes=10.9.0.0/24", "route add 10.0.0.0/9 via 198.18.6.1", map[string]string{
			"10.99.0.1" + fromLAN: "device", "10.9.0.1" + fromLAN: "device",
		}},
		"hub's summary": {"update site site-1 prefixes=172.16.0.0/12", "route add 172.17.0.0/24 via 10.0.6.9", map[string]string{
			"172.17.0.1": "lan", "172.18.0.1": "device",
		}},
		"own summary": {"update site site-6 prefixes=10.0.0.0/8", "route add 10.64.0.0/10 via 10.0.6.9", map[string]string{
			"10.99.0.1": "lan", "10.0.1.1": "device", "10.200.0.1": "none",
		}},
		"carrier's host routes": {
			"update site site-2 prefixes=10.9.0.0/24", "route add 10.99.0.1 via 198.18.6.1\nroute add 10.9.0.1 via 198.18.6.1",
			map[string]string{"10.99.0.1": "isp", "10.9.0.1": "device"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := createHost(t)
			netnstest.RunCommands(t, testCase.commands)
			active := configtest.ApplyText(t, declareAddressSpace(t, configtest.New(t, 6), "unguarded_prefixes=10.128.0.0/10"), testCase.edit)
			installer := newTestInstaller(t, options, active)
			installer.SetConfig(active, false)
			installer.Reconcile()
			checkLookups(t, testCase.expectedByQuery)
			checkFilterGuardsEveryPrefix(t, installer.result.Load())
		})
	}
}

func TestEditWithinTheAddressSpaceChangesNoGuard(t *testing.T) {
	options, active := createHost(t), declareAddressSpace(t, configtest.New(t, 300))
	installer := newTestInstaller(t, options, active)
	installer.Reconcile()
	before, beforeErr := os.Stat(options.GuardFile)
	installer.GuardVersion(setPrefixes(t, active, "site-2", "10.0.2.0/24,10.99.0.0/24"))
	after, afterErr := os.Stat(options.GuardFile)
	if err := errors.Join(beforeErr, afterErr); err != nil || !os.SameFile(before, after) {
		t.Errorf("the edit replaced the guard file (error %v)", err)
	}
	if remote := installer.file.saved.Inventory.Remote; len(remote) != 0 {
		t.Errorf("the guard lists the remote prefixes %v, expected none", remote)
	}
}

func TestKernelKeepsTheAddressSpaceOfALostGuardFile(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 6)
	declared := declareAddressSpace(t, genesis)
	if err := InstallGuard(options, declared); err != nil {
		t.Fatal(err)
	}
	installer := newTestInstaller(t, options, genesis)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.99.0.1" + fromLAN: "device"})
	installer.SetConfig(declared, false)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.99.0.1" + fromLAN: "device", "10.0.1.1": "device"})
}

func TestRestartExemptsNoLeaseUntilItHasCaughtUp(t *testing.T) {
	options, genesis := createHost(t), declareAddressSpace(t, configtest.New(t, 6))
	active := setPrefixes(t, genesis, "site-2", "10.0.2.0/24,10.9.0.0/24,10.10.0.0/24")
	installer := newTestInstaller(t, options, active)
	installer.SetConfig(active, false)
	installer.Reconcile()
	installer.Close()
	netnstest.RunCommands(t, "address add 10.9.0.3/24 dev isp\naddress add 10.99.0.3/24 dev isp\nroute add 10.10.0.1 via 198.18.6.1")
	installer = newTestInstaller(t, options, genesis)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.9.0.2": "device", "10.10.0.1": "device", "10.99.0.2": "device", "198.18.6.9": "isp"})
	installer.SetConfig(active, false)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.9.0.2": "device", "10.10.0.1": "device", "10.99.0.2": "isp", "198.18.6.9": "isp"})
}

func TestPlannedSiteStaysGuardedIfItWas(t *testing.T) {
	options, genesis := createHost(t), configtest.New(t, 7)
	installer := newTestInstaller(t, options, genesis)
	installer.Reconcile()
	installer.SetConfig(configtest.ApplyText(t, genesis, "delete site site-7",
		"create site next region=east prefixes=10.0.7.0/24,10.9.0.0/24 uplinks.isp.capacity=1Mbit uplinks.isp.nat=true"), false)
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.0.7.1" + fromLAN: "device", "10.9.0.1" + fromLAN: "isp"})
}

func TestLANRoutesAddNoRules(t *testing.T) {
	options := createHost(t)
	installer := newTestInstaller(t, options, setPrefixes(t, declareAddressSpace(t, configtest.New(t, 6)), "site-1", "0.0.0.0/0"))
	installer.Reconcile()
	initialCount := len(installer.kernel.installed.rules)
	var commands strings.Builder
	for index := range 200 {
		fmt.Fprintf(&commands, "route add 10.99.%[1]d.0/24 via 10.0.6.9\nroute add 100.99.%[1]d.0/24 via 10.0.6.9\n", index)
	}
	netnstest.RunCommands(t, commands.String())
	installer.Reconcile()
	checkLookups(t, map[string]string{"10.99.7.1" + fromLAN: "lan", "100.99.7.1" + fromLAN: "lan", "100.100.0.1" + fromLAN: "device"})
	if count := len(installer.kernel.installed.rules); count != initialCount {
		t.Errorf("%d rules, expected the %d that the host had without those routes", count, initialCount)
	}
}

// checkFilterGuardsEveryPrefix samples the first address of each route and of each part of the address space.
func checkFilterGuardsEveryPrefix(t *testing.T, result *passResult) {
	t.Helper()
	classes, prefixes := result.filterSpec.Classes, slices.Clone(result.config.GuardedAddressSpace())
	for prefix := range result.config.Routes() {
		prefixes = append(prefixes, prefix)
	}
	classified := newPrefixSet(slices.Collect(maps.Keys(classes)))
	for _, prefix := range prefixes {
		if classes[classified.findCovering(newHostPrefix(prefix.Addr()))] == kernelfilter.ClassUnrestricted {
			t.Fatalf("version %d: the filter does not restrict %v", result.config.Version, prefix)
		}
	}
}

func TestDeltasGiveTheStateOfAFullPass(t *testing.T) {
	options, active := createHost(t), declareAddressSpace(t, configtest.New(t, 8), "unguarded_prefixes=10.0.0.0/20")
	netnstest.RunCommands(t, "route add 10.0.16.0/21 via 10.0.6.9")
	installer, random := newTestInstaller(t, options, active), rand.New(rand.NewPCG(1, 1))
	installer.Reconcile()
	readState := func() []string {
		output, err := netnstest.NewBatch("rule show\nroute show table all proto 74").CombinedOutput()
		if err != nil {
			t.Fatalf("ip: %v: %s", err, output)
		}
		return slices.Sorted(strings.Lines(string(output)))
	}
	drawPrefix := func() netip.Prefix {
		if random.IntN(6) == 0 {
			return netip.PrefixFrom(netip.MustParseAddr("198.18.6.0"), 16+random.IntN(9)).Masked()
		}
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(random.IntN(64))}), 15+random.IntN(11)).Masked()
	}
	for step := 0; step < 25; {
		edit := fmt.Sprintf("update site site-%d prefixes=%v,%v", 4+random.IntN(5), drawPrefix(), drawPrefix())
		next, err := active.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, edit)})
		if err != nil {
			continue // Another site has the prefix.
		}
		active, step = next, step+1
		installer.SetConfig(active, false)
		installer.GuardVersion(active)
		installer.followInput(context.Background())
		afterDeltas := readState()
		checkFilterGuardsEveryPrefix(t, installer.result.Load())
		if installer.Reconcile(); !reflect.DeepEqual(afterDeltas, readState()) {
			t.Fatalf("after %q the kernel has\n%s\nexpected\n%s", edit, afterDeltas, readState())
		}
	}
}
