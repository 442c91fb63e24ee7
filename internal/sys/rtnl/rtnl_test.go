package rtnl

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink/nl"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestListRoutesOmitsDeadNextHopsAndOtherTables(t *testing.T) {
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, `link add name first index 10 up type veth peer name second index 11
		link set dev second up
		address add 192.0.2.1/25 dev first
		address add 192.0.2.129/25 dev second
		route add 10.0.0.0/8 table 1000 metric 7 nexthop via 192.0.2.2 nexthop via 192.0.2.130
		route add 10.0.0.0/9 table 1001 via 192.0.2.2
		link set dev first down`)
	conn, err := Dial()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	expected := []Route{{
		Table: 1000, Prefix: netip.MustParsePrefix("10.0.0.0/8"), Metric: 7, Type: RouteUnicast, Protocol: 3,
		NextHops: []NextHop{{LinkIndex: 11, Gateway: netip.MustParseAddr("192.0.2.130")}},
	}}
	if routes, err := conn.ListRoutes(1000); err != nil || !slices.EqualFunc(routes, expected, Route.Equal) {
		t.Errorf("routes %+v (error %v), expected %+v", routes, err, expected)
	}
}

func FuzzParseMessage(f *testing.F) {
	prefix := netip.MustParsePrefix("10.0.0.0/8")
	seed := encodeRule(Rule{Family: IPv4, Priority: 1, To: prefix, UDPSourcePort: 1, Table: 2, MinPrefixLength: 3})
	data := (&nl.RtMsg{RtMsg: seed.header}).Serialize()
	for _, attribute := range seed.attributes {
		data = append(data, attribute.Serialize()...)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		parseRule(data)
		parseNextHopObject(data)
		if route, ok := parseRoute(data); ok && !route.Prefix.IsValid() {
			t.Errorf("route %+v has an invalid prefix", route)
		}
	})
}
