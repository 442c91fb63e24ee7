package kernelroute

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// The commands give "isp" the best default route, and make "lan" and "second" links to routers with other default routes.
const (
	addTransitLinks = "address flush dev lan\naddress add 192.168.251.1/30 dev lan\n" +
		"link add second up type veth peer name second-peer\nlink set second-peer up\nlink show dev second\naddress add 192.168.252.1/30 dev second\n"
	addDefaultRoute       = "route add default via 192.168.251.2 metric 201\n"
	addSecondDefaultRoute = "route add default via 192.168.252.2 metric 202\n"
	addSiteRoute          = "route add 10.0.6.0/24 via 192.168.251.2\n"
	deleteSiteRoute       = "route delete 10.0.6.0/24\n"
)

func applySteps(t *testing.T, installer *Installer, steps ...string) {
	t.Helper()
	for _, commands := range steps {
		netnstest.RunCommands(t, commands)
		installer.Reconcile()
		installer.Reconcile() // as after the notifications of the first pass
	}
}

func isGuardedAsUplink(installer *Installer, name string) bool {
	return slices.Contains(installer.saved.Underlay.Interfaces, name)
}

func TestTransitLinkOutlastsAMissingAddress(t *testing.T) {
	for _, addressInterface := range []string{"isp", "lo"} {
		deleteAddress, addAddress := "address delete 192.0.2.6/32 dev "+addressInterface, "address add 192.0.2.6/32 dev "+addressInterface
		const deleteRoutes = "route flush via 192.168.251.2"
		for name, steps := range map[string][]string{
			"with its routes":        {deleteAddress, addAddress},
			"during it":              {deleteAddress},
			"routes flap during it":  {deleteAddress, deleteSiteRoute, addSiteRoute},
			"routes return first":    {deleteRoutes, deleteAddress, addDefaultRoute, addSiteRoute, addAddress},
			"address returns first":  {deleteAddress, deleteRoutes, addAddress, addDefaultRoute, addSiteRoute},
			"address returns second": {deleteAddress, deleteRoutes, addDefaultRoute, addAddress, addSiteRoute},
			"summary":                {deleteSiteRoute, "route add 10.0.0.0/16 via 192.168.251.2", deleteAddress},
		} {
			t.Run(name+" on "+addressInterface, func(t *testing.T) {
				installer, checkDelivery := startLoopbackPort(t, addressInterface, addTransitLinks+addDefaultRoute+addSiteRoute)
				applySteps(t, installer, steps...)
				if err := checkDelivery(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestLANAddressFlapsWhileAnUplinksAddressIsMissing(t *testing.T) {
	installer, checkDelivery := startLoopbackPort(t, "isp", "route add ::/0 via fe80::2 dev lan")
	applySteps(t, installer, "address delete 192.0.2.6/32 dev isp", "address delete 10.0.6.1/24 dev lan", "address add 10.0.6.1/24 dev lan")
	if err := checkDelivery(); err != nil {
		t.Error(err)
	}
}

func TestTransitLinkWithASummaryOutlastsFaultsOfABridgedUplink(t *testing.T) {
	const removePort, addPort = "link set isp nomaster", "link set isp master wan"
	const addCarrierRoute = "route add default via 198.19.6.1"
	for name, testCase := range map[string]struct {
		initialCommands string
		steps           []string
	}{
		"no port at the first start": {removePort, []string{addPort}},
		"no port and no route":       {addPort, []string{removePort, "route delete default via 198.19.6.1", addPort, addCarrierRoute}},
		"no address":                 {addPort, []string{"address delete 192.0.2.6/32 dev wan"}},
	} {
		t.Run(name, func(t *testing.T) {
			installer, checkDelivery := startLoopbackPort(t, "wan", addTransitLinks+addDefaultRoute+"route add 10.0.0.0/16 via 192.168.251.2\n"+
				"address flush dev isp\nlink add wan up type bridge\naddress add 198.19.6.2/24 dev wan\n"+addCarrierRoute+"\n"+testCase.initialCommands)
			applySteps(t, installer, testCase.steps...)
			if err := checkDelivery(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTransitLinkOutlastsARestartWithAnOldEndpoint(t *testing.T) {
	installer, _ := startLoopbackPort(t, "isp", addTransitLinks+addDefaultRoute+addSiteRoute)
	options := installer.options
	options.ListBindings = func(*config.Config) []uplink.Binding {
		return []uplink.Binding{{Address: netip.MustParseAddrPort("192.0.2.7:7470")}}
	}
	restarted := newTestInstaller(t, options, installer.input.Load().config)
	if restarted.Reconcile(); isGuardedAsUplink(restarted, "lan") {
		t.Error("the transit link is an uplink after the pass with the genesis file's endpoint")
	}
}

func TestCarrierOfAMissingAddressIsAnUplink(t *testing.T) {
	const deleteAddress, addRemoteRoute = "address delete 192.0.2.6/32 dev isp", "route add 10.0.3.0/25 via 192.168.252.2"
	const addSitePart = "route add 10.0.6.128/25 via 192.168.252.2"
	for name, steps := range map[string][]string{
		"new interface with a route for the site": {deleteAddress, addSitePart, addSecondDefaultRoute},
		"former LAN": {addSitePart, "route delete 10.0.6.128/25", addSecondDefaultRoute, deleteAddress},
		"former LAN that has had the address": {
			addSitePart, deleteAddress, "address add 192.0.2.6/32 dev second", "address delete 192.0.2.6/32 dev second", "address add 192.0.2.6/32 dev isp",
		},
	} {
		t.Run(name, func(t *testing.T) {
			installer, _ := startLoopbackPort(t, "isp", addTransitLinks+addSiteRoute)
			applySteps(t, installer, append(steps, addRemoteRoute)...)
			checkLookups(t, map[string]string{"10.0.3.2": "device"})
		})
	}
}

func TestBackupRouteToThePeersMakesNoUplinkOfALAN(t *testing.T) {
	_, checkDelivery := startLoopbackPort(t, "lo", addTransitLinks+addSiteRoute+
		"route add 127.0.0.0/8 via 198.18.6.1\nroute add 127.0.0.0/8 via 192.168.251.2 metric 200")
	if err := checkDelivery(); err != nil {
		t.Error(err)
	}
}

func TestBackupCarrierThatHadTheOnlyRouteIntoTheSiteIsAnUplink(t *testing.T) {
	installer, _ := startLoopbackPort(t, "lo", addTransitLinks+addSecondDefaultRoute+"route add 10.0.6.0/24 via 192.168.252.2 metric 500")
	applySteps(t, installer, addSiteRoute, "route add 10.0.3.0/25 via 192.168.252.2")
	checkLookups(t, map[string]string{"10.0.3.2": "device"})
}

func TestNamesOfDeletedLANsAreLimited(t *testing.T) {
	installer, _ := startLoopbackPort(t, "isp", addTransitLinks+addSiteRoute+"route add 10.0.6.128/25 via 192.168.252.2")
	applySteps(t, installer, "link delete second")
	if names := installer.saved.LANInterfaces; !slices.Equal(names, []string{"lan", "second"}) {
		t.Errorf("the LANs are %v, expected lan and the deleted second", names)
	}
	for index := range maxAbsentLANCount {
		installer.saved.LANInterfaces = append(installer.saved.LANInterfaces, fmt.Sprint("container", index))
	}
	applySteps(t, installer, deleteSiteRoute)
	if names := installer.saved.LANInterfaces; !slices.Equal(names, []string{"lan"}) {
		t.Errorf("there are %d LANs, expected only lan", len(names))
	}
}

func TestMultipathTransitLinkOutlastsItsNextHop(t *testing.T) {
	const multipath = "route replace 10.0.6.0/24 nexthop via 192.168.251.2 nexthop via 192.168.252.2"
	installer, checkDelivery := startLoopbackPort(t, "lo", addTransitLinks+addDefaultRoute+addSecondDefaultRoute+multipath)
	applySteps(t, installer, "route replace 10.0.6.0/24 via 192.168.251.2", multipath)
	if err := checkDelivery(); err != nil {
		t.Error(err)
	}
}

// The routes are those of TestBackupCarrierOfALoopbackPortIsAnUplink, whose second interface must get no packet.
func TestBackupTransitLinkOfALoopbackPortDelivers(t *testing.T) {
	installer, checkDelivery := startLoopbackPort(t, "lo",
		addTransitLinks+addSiteRoute+addSecondDefaultRoute+"route add 10.0.6.0/24 via 192.168.252.2 metric 2")
	if err := checkDelivery(); err != nil {
		t.Fatal(err)
	}
	applySteps(t, installer, "link delete lan")
	knownbug.ExpectFailure(t, 532, checkDelivery())

	installer.options.CleartextPrefixes = map[string][]netip.Prefix{"second": {netip.MustParsePrefix("10.0.6.0/24")}}
	installer.Reconcile()
	if err := checkDelivery(); err != nil {
		t.Errorf("with forwarder.cleartext_routes: %v", err)
	}
}

// The routes are those of a transit link that has the best default route while the carrier's route to some peers is withdrawn.
func TestCarrierThatAnnouncedTheSiteBeforeItsDefaultRouteIsAnUplink(t *testing.T) {
	installer, _ := startLoopbackPort(t, "lo", addTransitLinks+addSiteRoute+
		"route delete default\nroute add 10.0.6.128/25 via 198.18.6.1")
	endpoint := configtest.New(t, 6).Site(1).Uplinks[0].Endpoint.Addr()
	applySteps(t, installer, "route add "+endpoint.String()+" via 192.168.252.2", "route add default via 198.18.6.1")
	var violation error
	if !isGuardedAsUplink(installer, "isp") {
		violation = errors.New("the carrier of the default route counts as a LAN while it announces a part of the site")
	}
	knownbug.ExpectFailure(t, 531, violation)

	applySteps(t, installer, "route delete 10.0.6.128/25", "route add 10.0.3.0/25 via 198.18.6.1")
	checkLookups(t, map[string]string{"10.0.3.2": "device"})
	applySteps(t, installer, "route delete default")
	checkLookups(t, map[string]string{"10.0.3.2": "device"})
}
