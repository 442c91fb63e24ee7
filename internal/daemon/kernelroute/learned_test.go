package kernelroute

import (
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestLearnedPrefixWithinALocalOneKeepsTheLongestMatch(t *testing.T) {
	options := createHost(t)
	netnstest.RunCommands(t, `address add fd00:6::1/64 dev lan nodad
		route add 10.64.0.0/12 via 10.0.6.9
		route add 10.64.1.128/25 via 10.0.6.9
		route add 10.64.3.0/24 via 10.0.6.9
		route add 172.16.0.0/14 via 10.0.6.9
		route add fd00:64::/32 via fd00:6::9`)
	active := configtest.ApplyText(t, declareAddressSpace(t, configtest.New(t, 6)),
		"update site site-1 permitted_prefixes=10.64.0.0/10,172.16.0.0/12,fd00:64::/32;"+
			"update site site-6 prefixes=10.0.6.0/24,10.64.0.0/12,10.64.1.64/26,fd00:6::/64,fd00:64::/32 permitted_prefixes=10.64.0.0/12")
	installer, routes := newTestInstaller(t, options, active), rib.NewForSite(active, 0)
	installer.SetConfig(active, false)
	installer.Reconcile()
	announceRoutes := func(site mesh.SiteID, prefixes string) {
		var announced []netip.Prefix
		for text := range strings.FieldsSeq(prefixes) {
			announced = append(announced, netip.MustParsePrefix(text))
		}
		routes.SetAnnouncement(rib.Origin{Site: site}, rib.NewSet(announced...))
		routes.Commit()
		installer.SetRoutes(routes.Table(mesh.DefaultSegment))
		if err := installer.followRoutes(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	checkTableIsEmpty := func() {
		t.Helper()
		if installed, err := installer.conn.ListRoutes(learnedTable); err != nil || len(installed) > 0 {
			t.Errorf("table %d has routes %v with error %v, expected none", learnedTable, installed, err)
		}
	}
	announceRoutes(6, "10.64.2.0/24")
	const remotePrefixes = "10.64.1.0/24 10.64.2.0/24 10.64.3.0/24 10.100.0.0/24 172.16.1.0/24 fd00:64:1::/48"
	announceRoutes(1, remotePrefixes)
	expectedByQuery := map[string]string{
		"10.64.1.1" + fromLAN: "device", "172.16.1.1" + fromLAN: "device", "10.100.0.1" + fromLAN: "device", "10.64.1.1": "device",
		"fd00:64:1::1": "device", "fd00:64:1::1 from fd00:6::2 iif lan": "device", "fd00:64:2::1": "lan",
		"10.64.1.129": "lan", "10.64.1.65": "lan", "10.64.2.1": "lan", "10.64.3.1": "lan", "10.64.4.1": "lan",
	}
	checkLookups(t, expectedByQuery)

	netnstest.RunCommands(t, "route flush table 7474\nroute delete 10.64.3.0/24")
	installer.Reconcile()
	expectedByQuery["10.64.3.1"] = "device"
	checkLookups(t, expectedByQuery)

	announceRoutes(1, "10.100.0.0/24")
	checkLookups(t, map[string]string{"10.64.1.1": "lan", "172.16.1.1": "lan", "fd00:64:1::1": "lan"})
	checkTableIsEmpty()

	announceRoutes(1, remotePrefixes)
	if err := RemoveGuard(); err != nil {
		t.Fatal(err)
	}
	checkTableIsEmpty()
}

func TestNewRouteOfTheSiteIsDeliveredBeforeTheNextPass(t *testing.T) {
	options := createHost(t)
	active := configtest.ApplyText(t, declareAddressSpace(t, configtest.New(t, 6)), "update site site-6 permitted_prefixes=10.64.0.0/12")
	installer := newTestInstaller(t, options, active)
	installer.SetConfig(active, false)
	installer.Reconcile()
	netnstest.RunCommands(t, "route add 10.64.1.0/24 via 10.0.6.9\nroute add 10.0.0.0/8 via 198.18.6.1")
	const fromMesh = " from 10.0.1.2 iif device"
	checkLookups(t, map[string]string{"10.64.1.1" + fromMesh: "lan", "10.64.2.1" + fromMesh: "device"})
}
