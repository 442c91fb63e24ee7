package kernelroute

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// The same routes can belong to a carrier and to a transit link, so only the setting decides, in whatever order they arrive.
func TestOnlyTheSettingDecidesTheRoleBesideALoopbackPort(t *testing.T) {
	for role, testCase := range map[string]struct {
		lanNames                        []string
		expectedForSite, expectedForHub string
	}{
		"carrier": {[]string{"lan"}, "none", "device"}, "transit link": {[]string{"lan", "other"}, "other", "other"},
	} {
		t.Run(role, func(t *testing.T) {
			options := createHost(t)
			options.LANs, options.ListBindings = testCase.lanNames, func(*config.Config) []uplink.Binding {
				return []uplink.Binding{{Address: netip.MustParseAddrPort("198.51.100.6:7470")}}
			}
			netnstest.RunCommands(t, `address add 198.51.100.6/32 dev lo
				link add name other up type veth peer name other-peer
				link set dev other-peer up
				address add 192.0.2.2/24 dev other
				route add 10.0.1.0/25 via 192.0.2.1`)
			installer := newTestInstaller(t, options, setPrefixes(t, configtest.New(t, 6), "site-6", "10.0.6.0/24,10.66.0.0/24"))
			for _, commands := range []string{
				"route add 10.64.0.0/10 via 192.0.2.1", "route add 10.0.6.128/25 via 192.0.2.1", "route add default via 192.0.2.1 metric 500",
				"address add 10.0.6.201/32 dev other", "route delete default dev isp", "address delete 198.51.100.6/32 dev lo",
			} {
				netnstest.RunCommands(t, commands)
				installer.Reconcile()
				checkLookups(t, map[string]string{"10.66.0.2": testCase.expectedForSite, "10.0.1.2" + fromLAN: testCase.expectedForHub, "10.0.6.2": "lan"})
			}
		})
	}
}
