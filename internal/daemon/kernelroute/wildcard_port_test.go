package kernelroute

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func listWildcardBinding(*config.Config) []uplink.Binding {
	return []uplink.Binding{{Address: netip.MustParseAddrPort("0.0.0.0:7470")}}
}

func TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort(t *testing.T) {
	options := createHost(t)
	options.ListBindings = listWildcardBinding
	installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0"))
	listUplinksAfter := func(commands string) string {
		netnstest.RunCommands(t, commands)
		installer.Reconcile()
		return strings.Join(installer.saved.Underlay.Interfaces, " ")
	}
	if names := listUplinksAfter("route add default via 10.0.6.9 metric 900\nroute add ::/0 via fe80::9 dev lan"); names != "isp" {
		t.Errorf("the uplinks are %q, expected only isp", names)
	}
	checkLookups(t, map[string]string{"203.0.113.9 from 10.0.6.1": "device"})

	var violation error
	if names := listUplinksAfter("route delete default via 198.18.6.1"); names != "isp" {
		violation = fmt.Errorf("without the carrier's route the uplinks are %q, expected only isp", names)
	}
	knownbug.ExpectFailure(t, 394, violation)
	if names := listUplinksAfter("address add 10.0.6.200/28 dev isp\nroute add default via 10.0.6.193"); !strings.Contains(names, "isp") {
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
