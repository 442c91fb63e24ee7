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

func TestInterfacesOfAPortOnALoopbackAddress(t *testing.T) {
	const (
		addTransit   = "address flush dev lan\naddress add 192.168.255.1/30 dev lan\nroute add 10.0.6.0/24 via 192.168.255.2\n"
		useLAN       = "route replace default via 10.0.6.9"
		useTransit   = "route replace default via 192.168.255.2"
		carrierRoute = "127.0.0.0/8 via 198.18.6.1" // the endpoints of configtest
		announce     = "route add 10.0.6.0/24 via 198.18.6.1 metric 20\nroute add 10.0.3.0/25 via 198.18.6.1\n"
	)
	for name, commands := range map[string]string{
		"transit link": addTransit + useTransit, "address of the site": useLAN,
		"announced prefixes": announce + useLAN, "announced prefixes and a transit link": addTransit + announce + useTransit,
	} {
		for _, addressInterface := range []string{"lo", "isp-peer"} {
			t.Run(name+" on "+addressInterface, func(t *testing.T) {
				options := createHost(t)
				options.ListBindings = func(*config.Config) []uplink.Binding {
					return []uplink.Binding{{Address: netip.MustParseAddrPort("192.0.2.6:7470")}}
				}
				genesis := setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0")
				installer := newTestInstaller(t, options, genesis)
				installer.SetConfig(genesis, false)
				var delivery *Delivery
				installer.handlers.SetDelivery = func(next *Delivery) { delivery = next }
				netnstest.RunCommands(t, commands+"\naddress add 192.0.2.6/32 dev "+addressInterface)
				for _, action := range []string{"add", "delete", "add"} {
					netnstest.RunCommands(t, "route "+action+" "+carrierRoute)
					installer.Reconcile()
					err := delivery.CheckSitePrefixes()
					if (err != nil) != (action == "delete") || err != nil && !strings.Contains(err.Error(), "interface lan") {
						t.Errorf("after %s of the carrier's route the error is %v, expected one only without it", action, err)
					}
					checkLookups(t, map[string]string{"10.0.6.2": "lan", "10.0.3.2": "device"})
				}
			})
		}
	}
}
