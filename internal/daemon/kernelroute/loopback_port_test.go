package kernelroute

import (
	"net/netip"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestDefaultRouteMakesNoLANAnUplinkOfAPortOnALoopbackAddress(t *testing.T) {
	const addTransit = "address flush dev lan\naddress add 192.168.255.1/30 dev lan\nroute replace default via 192.168.255.2\n"
	for name, testCase := range map[string]struct{ commands, laterCommands string }{
		"transit link":           {addTransit + "route add 10.0.6.0/24 via 192.168.255.2\naddress add 192.0.2.6/32 dev lo", ""},
		"late route to the site": {addTransit + "address add 192.0.2.6/32 dev isp-peer", "route add 10.0.6.0/24 via 192.168.255.2"},
		"address of the site":    {"route replace default via 10.0.6.9\naddress add 192.0.2.6/32 dev lo", ""},
		"carrier":                {"address add 192.0.2.6/32 dev isp-peer", "route add 10.0.3.0/25 via 198.18.6.1"},
	} {
		t.Run(name, func(t *testing.T) {
			options := createHost(t)
			options.ListBindings = func(*config.Config) []uplink.Binding {
				return []uplink.Binding{{Address: netip.MustParseAddrPort("192.0.2.6:7470")}}
			}
			installer := newTestInstaller(t, options, configtest.New(t, 6))
			for _, commands := range []string{testCase.commands, testCase.laterCommands} {
				netnstest.RunCommands(t, commands)
				installer.Reconcile()
			}
			if names := installer.saved.Underlay.Interfaces; slices.Contains(names, "lan") {
				t.Errorf("the uplinks are %q, expected none to be the LAN", names)
			}
			checkLookups(t, map[string]string{"10.0.6.2": "lan", "10.0.3.2": "device"})
		})
	}
}
