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

func TestDefaultRouteThroughTheLANMakesItNoUplinkOfAWildcardPort(t *testing.T) {
	options := createHost(t)
	options.ListBindings = func(*config.Config) []uplink.Binding {
		return []uplink.Binding{{Address: netip.MustParseAddrPort("0.0.0.0:7470")}}
	}
	installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0"))
	for _, commands := range []string{
		"route add default via 10.0.6.9 metric 900\nroute add ::/0 via fe80::9 dev lan",
		"route delete default via 198.18.6.1",
		"address add 10.0.6.200/28 dev isp\nroute add default via 10.0.6.193", // a lease within the site's prefix
	} {
		netnstest.RunCommands(t, commands)
		installer.Reconcile()
		// With the lease, neither interface is known to be the LAN.
		if names := strings.Join(installer.saved.Underlay.Interfaces, " "); strings.HasPrefix(commands, "address") {
			if !strings.Contains(names, "isp") {
				t.Errorf("after %q the uplinks are %q, expected isp among them", commands, names)
			}
		} else if checkLookups(t, map[string]string{"203.0.113.9 from 10.0.6.1": "device"}); names != "isp" {
			t.Errorf("after %q the uplinks are %q, expected only isp", commands, names)
		}
	}
}
