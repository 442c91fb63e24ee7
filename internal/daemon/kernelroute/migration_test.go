package kernelroute

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// createUpgradedHost is createHost with the interface "other", without the setting lan, and with a guard file of release 0.3.
func createUpgradedHost(t *testing.T, formerUplinks ...string) Options {
	options := createHost(t)
	options.LANs = nil
	netnstest.RunCommands(t, "link add name other up type veth peer name other-peer\nlink set dev other-peer up\naddress add 192.0.2.2/24 dev other")
	inventory := newInventory(configtest.New(t, 6), 6)
	inventory.Site = append(inventory.Site, netip.MustParsePrefix("10.66.0.0/16"))
	guard := &Guard{
		Format: guardFileFormat, Inventory: inventory, LANInterfaces: []string{"lan"}, Underlay: Underlay{Interfaces: formerUplinks},
		Local: []LocalPrefix{{Prefix: netip.MustParsePrefix("10.0.1.0/25"), MinRouteLength: 25}},
	}
	if err := saveGuard(options.GuardFile, guard); err != nil {
		t.Fatal(err)
	}
	return options
}

func checkMigratedLANs(t *testing.T, options Options, expected string) {
	t.Helper()
	installer := newTestInstaller(t, options, configtest.New(t, 6))
	defer installer.Close()
	installer.Reconcile()
	if names, _, _ := installer.GetLANs(); !slices.Equal(names, strings.Fields(expected)) {
		t.Errorf("LANs %v, expected %q", names, expected)
	}
}

func TestMigrationSelectsTheInterfacesThatLeadToTheSite(t *testing.T) {
	const otherDefault = "\nroute add default via 192.0.2.1 metric 500"
	for name, testCase := range map[string]struct{ commands, formerUplink, expected string }{
		"unrelated interface":             {"", "", "lan"},
		"address of the site":             {"address add 10.66.0.1/24 dev other", "", "lan other"},
		"such an address and a router":    {"address add 10.66.0.1/24 dev other" + otherDefault, "", "lan other"},
		"such an address on an uplink":    {"address add 10.66.0.1/24 dev isp", "", "lan"},
		"such an address on a former one": {"address add 10.66.0.1/24 dev other", "other", "lan"},
		"route into the site":             {"route add 10.66.1.0/24 via 192.0.2.1", "", "lan other"},
		"backup route":                    {"route add 10.0.6.0/24 via 192.0.2.1 metric 500", "", "lan other"},
		"summary":                         {"route add 10.64.0.0/10 via 192.0.2.1", "", "lan other"},
		"transit link with a default":     {"route add 10.66.0.0/16 via 192.0.2.1" + otherDefault, "", "lan other"},
		"carrier with a part of the site": {"route add 10.66.1.0/24 via 192.0.2.1" + otherDefault, "", "lan"},
		"carrier with a summary":          {"route add 10.0.0.0/8 via 192.0.2.1" + otherDefault, "", "lan"},
		"route into a remote prefix":      {"route add 10.0.1.0/25 via 192.0.2.1", "", "lan"},
		"subnet within a remote prefix":   {"address add 10.0.1.1/25 dev other", "", "lan other"},
		"interface of a VRRP backup":      {"link add link lan name vrrp type macvlan", "", "lan vrrp"},
		"LAN that is late at a boot":      {"link delete dev lan", "", "lan"},
	} {
		t.Run(name, func(t *testing.T) {
			options := createUpgradedHost(t, testCase.formerUplink)
			netnstest.RunCommands(t, testCase.commands)
			checkMigratedLANs(t, options, testCase.expected)
		})
	}
}

func TestMigrationEndsOnceItHasFoundALAN(t *testing.T) {
	options := createUpgradedHost(t, "lan", "other-peer")
	netnstest.RunCommands(t, "link delete dev lan")
	checkMigratedLANs(t, options, "")
	netnstest.RunCommands(t, "route add 10.0.6.0/24 via 192.0.2.1\naddress add 10.0.6.7/32 dev other-peer")
	checkMigratedLANs(t, options, "other")
	netnstest.RunCommands(t, "address add 10.0.6.1/24 dev isp-peer")
	checkMigratedLANs(t, options, "other")
	options.LANs = []string{"isp-peer", "isp"}
	checkMigratedLANs(t, options, "isp-peer")
	options.LANs = nil
	checkMigratedLANs(t, options, "")
}
