package kernelroute

import (
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func listWildcardBinding(*config.Config) []uplink.Binding {
	return []uplink.Binding{{Address: netip.MustParseAddrPort("0.0.0.0:7470")}}
}

func checkRoleError(t *testing.T, delivery *Delivery, expected string) {
	t.Helper()
	err := delivery.CheckSitePrefixes()
	if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "set that uplink's interface") {
		t.Errorf("the error is %v, expected one that names %s and the setting", err, expected)
	}
}

func TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort(t *testing.T) {
	options := createHost(t)
	options.ListBindings = listWildcardBinding
	installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0"))
	var delivery *Delivery
	installer.handlers.SetDelivery = func(next *Delivery) { delivery = next }
	installer.SetConfig(installer.input.Load().config, false)
	listUplinksAfter := func(commands string) string {
		netnstest.RunCommands(t, commands)
		installer.Reconcile()
		return strings.Join(installer.saved.Underlay.Interfaces, " ")
	}
	if names := listUplinksAfter("route add default via 10.0.6.9 metric 900\nroute add ::/0 via fe80::9 dev lan"); names != "isp" {
		t.Errorf("the uplinks are %q, expected only isp", names)
	}
	checkLookups(t, map[string]string{"203.0.113.9 from 10.0.6.1": "device"})

	// Without the carrier's route, the port takes the LAN's. The second outage includes the state of a boot.
	for _, commands := range []string{"link show dev lan", "address flush dev lan"} {
		listUplinksAfter("route delete default via 198.18.6.1")
		listUplinksAfter(commands)
		listUplinksAfter("address replace 10.0.6.1/24 dev lan\nroute replace default via 10.0.6.9 metric 900")
		checkRoleError(t, delivery, "interface lan")
		checkLookups(t, map[string]string{"203.0.113.9 from 10.0.6.1": "device", "10.0.6.2": "lan"})
		if names := listUplinksAfter("route add default via 198.18.6.1"); names != "isp" || delivery.CheckSitePrefixes() != nil {
			t.Errorf("after the outage the uplinks are %q with the error %v, expected only isp", names, delivery.CheckSitePrefixes())
		}
	}
	if names := listUplinksAfter("address add 10.0.6.200/28 dev isp\nroute replace default via 10.0.6.193"); !strings.Contains(names, "isp") {
		t.Errorf("after a lease within the site's prefix the uplinks are %q, expected isp among them", names)
	}
}

func TestPreferredDefaultRouteMakesAnUplinkOfAWildcardPortWhateverItsAddress(t *testing.T) {
	options := createHost(t)
	options.ListBindings = listWildcardBinding
	netnstest.RunCommands(t, "link add name backup up type veth peer name modem\naddress add 192.0.2.2/24 dev backup\n"+
		"route add default via 192.0.2.1 metric 900")
	installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-6", "10.0.6.0/24,198.18.0.0/16"))
	installer.Reconcile()
	if names := strings.Join(installer.saved.Underlay.Interfaces, " "); names != "backup isp" {
		t.Errorf("the uplinks are %q, expected backup and isp", names)
	}
}

// A carrier that has leased an address of the site looks the same, so only the setting may end the refusal.
func TestNamingTheInterfaceReleasesALANThatWasPreferredAtTheFirstStart(t *testing.T) {
	options := createHost(t)
	listNamedBinding := options.ListBindings
	options.ListBindings = listWildcardBinding
	netnstest.RunCommands(t, "route delete default\nroute add default via 10.0.6.9 metric 900")
	installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0"))
	var delivery *Delivery
	installer.handlers.SetDelivery = func(next *Delivery) { delivery = next }
	installer.SetConfig(installer.input.Load().config, false)
	installer.Reconcile()
	netnstest.RunCommands(t, "route add default via 198.18.6.1")
	installer.Reconcile()
	checkRoleError(t, delivery, "interface lan")
	checkLookups(t, map[string]string{"203.0.113.9 from 10.0.6.1": "device", "203.0.113.9": "isp"})

	installer.options.ListBindings = listNamedBinding
	installer.Reconcile()
	if err := delivery.CheckSitePrefixes(); err != nil {
		t.Errorf("with a named interface: %v", err)
	}
}
