package kernelroute

import (
	"context"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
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

// startLoopbackPort returns an installer for an uplink at 192.0.2.6 on addressInterface, and a check of its delivery to the site.
func startLoopbackPort(t *testing.T, addressInterface, commands string) (installer *Installer, checkDelivery func() error) {
	t.Helper()
	options := createHost(t)
	options.ListBindings = func(*config.Config) []uplink.Binding {
		return []uplink.Binding{{Address: netip.MustParseAddrPort("192.0.2.6:7470")}}
	}
	netnstest.RunCommands(t, commands+"\naddress add 192.0.2.6/32 dev "+addressInterface)
	genesis := setPrefixes(t, configtest.New(t, 6), "site-1", "0.0.0.0/0")
	installer = newTestInstaller(t, options, genesis)
	installer.SetConfig(genesis, false)
	var delivery *Delivery
	installer.handlers.SetDelivery = func(next *Delivery) { delivery = next }
	installer.Reconcile()
	return installer, func() error { return delivery.CheckSitePrefixes() }
}

func TestLANOfALoopbackPortOutlastsFaultsElsewhere(t *testing.T) {
	const transit = "address flush dev lan\naddress add 192.168.255.1/30 dev lan\nroute add 10.0.6.0/24 via 192.168.255.2\n" +
		"route replace default via 192.168.255.2\nroute add 127.0.0.0/8 via 198.18.6.1"
	for name, steps := range map[string][]string{
		"one peer's route is withdrawn": {"route add ENDPOINT via 198.18.6.1\nroute delete 127.0.0.0/8 via 198.18.6.1"},
		"the address is missing":        {"address delete 192.0.2.6/32 dev lo", "link set lo up", "address add 192.0.2.6/32 dev lo"},
		"the address and the LAN's route are missing": {
			"address delete 192.0.2.6/32 dev lo\nroute delete 10.0.6.0/24", "link set lo up",
			"address add 192.0.2.6/32 dev lo", "route add 10.0.6.0/24 via 192.168.255.2",
		},
		"the carrier's route is missing too": {
			"address delete 192.0.2.6/32 dev lo\nroute delete 10.0.6.0/24\nroute delete 127.0.0.0/8 via 198.18.6.1", "link set lo up",
			"address add 192.0.2.6/32 dev lo", "route add 10.0.6.0/24 via 192.168.255.2\nroute add 127.0.0.0/8 via 198.18.6.1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			installer, checkDelivery := startLoopbackPort(t, "lo", transit)
			endpoint := configtest.New(t, 6).Site(1).Uplinks[0].Endpoint.Addr()
			for _, commands := range steps {
				netnstest.RunCommands(t, strings.ReplaceAll(commands, "ENDPOINT", endpoint.String()))
				installer.Reconcile()
			}
			if err := checkDelivery(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestFormerLANThatLeadsToPeersIsAnUplinkWhileTheLoopbackAddressIsMissing(t *testing.T) {
	for name, route := range map[string]string{"default route": "default", "route to the peers": "127.0.0.0/8"} {
		t.Run(name, func(t *testing.T) {
			installer, _ := startLoopbackPort(t, "lo", "route add 127.0.0.0/8 via 198.18.6.1")
			netnstest.RunCommands(t, "address delete 192.0.2.6/32 dev lo\nroute delete 127.0.0.0/8 via 198.18.6.1\naddress flush dev lan\n"+
				"address add 198.19.7.2/24 dev lan\nroute add 10.0.3.0/25 via 198.19.7.1\nroute replace "+route+" via 198.19.7.1")
			installer.Reconcile()
			checkLookups(t, map[string]string{"10.0.3.2": "device"})
		})
	}
}

func TestLateRouteOfALoopbackPortsSourceTableMakesAnUplink(t *testing.T) {
	installer, checkDelivery := startLoopbackPort(t, "lo", "route delete default\n"+
		"route add 10.0.3.0/25 via 198.18.6.1\nroute add default via 10.0.6.9 table 101\nrule add priority 101 from 192.0.2.7 table 101")
	// The second pause outlasts the notifications of the new interfaces, so that only the route's own can cause a pass.
	changes := exec.Command("sh", "-ec",
		"sleep 0.2; ip rule add priority 100 from 192.0.2.6 table 100; sleep 3; ip route add default via 198.18.6.1 table 100")
	if err := changes.Start(); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	recordDelivery := installer.handlers.SetDelivery
	installer.handlers.SetDelivery = func(delivery *Delivery) {
		if recordDelivery(delivery); isGuardedAsUplink(installer, "isp") {
			stop()
		}
	}
	installer.Run(ctx)
	if err := changes.Wait(); err != nil {
		t.Fatal(err)
	}
	checkLookups(t, map[string]string{"10.0.3.2": "device"})
	if isGuardedAsUplink(installer, "lan") {
		t.Error("the table of another source address has made an uplink of the LAN")
	}
	if err := checkDelivery(); err != nil {
		t.Error(err)
	}
}

func TestSourceTableKeepsOnlyTheRoutesToEndpoints(t *testing.T) {
	installer, _ := startLoopbackPort(t, "lo", "rule add priority 100 from 192.0.2.6 table 100\n"+
		"route add default via 198.18.6.1 table 100\nroute add 127.1.0.0/16 via 198.18.6.1 table 100\nroute add 127.1.0.1 via 198.18.6.1 table 100\n"+
		"route add 20.0.0.0/8 via 198.18.6.1 table 100\nroute add 203.0.113.0/24 via 198.18.6.1 table 100")
	if table := installer.ruleChecker.Load().host.sourceTables[0][100]; len(table) != 3 {
		t.Errorf("the table has the routes %v, expected the 3 that contain 127.1.0.1", table)
	}
}

func TestBackupCarrierOfALoopbackPortIsAnUplink(t *testing.T) {
	for _, addressInterface := range []string{"lo", "isp-peer"} {
		t.Run(addressInterface, func(t *testing.T) {
			startLoopbackPort(t, addressInterface, "link add backup up type bridge\naddress add 198.19.7.2/24 dev backup\n"+
				"route replace default via 198.18.6.1\nroute add 127.0.0.0/8 via 198.18.6.1\nroute add default via 198.19.7.1 metric 500\n"+
				"route add 10.0.6.0/24 via 198.19.7.1 metric 500\nroute add 10.0.3.0/25 via 198.19.7.1")
			checkLookups(t, map[string]string{"10.0.3.2": "device"})
		})
	}
}

func TestEndpointOfTheOtherFamilyMakesNoUplink(t *testing.T) {
	const lanIndex = 2
	loopback := uplink.Link{Index: 1, Name: "lo", IsLoopback: true, IsUp: true, Addresses: []netip.Prefix{netip.MustParsePrefix("192.0.2.6/32")}}
	host := newHostState([]uplink.Link{loopback, {Index: lanIndex, Name: "lan", IsUp: true}},
		[]rtnl.Route{{Type: rtnl.RouteUnicast, Prefix: netip.MustParsePrefix("::/0"), NextHops: []rtnl.NextHop{{LinkIndex: lanIndex}}},
			{Type: rtnl.RouteUnicast, Prefix: netip.MustParsePrefix("10.0.6.0/24"), NextHops: []rtnl.NextHop{{LinkIndex: lanIndex}}}},
		hostOptions{
			bindings:          []uplink.Binding{{Address: netip.MustParseAddrPort("192.0.2.6:7470")}},
			isSitePrefix:      netip.MustParsePrefix("10.0.6.0/24").Overlaps,
			listPeerEndpoints: func(int) []netip.Addr { return []netip.Addr{netip.MustParseAddr("2001:db8::1")} },
		})
	if host.isUplink[lanIndex] {
		t.Error("the interface of the IPv6 default route is an uplink of an IPv4 port")
	}
}
