package uplink

import (
	"net/netip"
	"testing"
)

func TestSourceSearchTriesOnlyAddressesThatAppearedLater(t *testing.T) {
	first, second, later := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	var search SourceSearch
	for _, step := range []struct {
		situation string
		addresses []netip.Addr
		isWorking bool
		expected  netip.Addr
	}{
		{"no peer has answered yet", []netip.Addr{first, second}, false, netip.Addr{}},
		{"working", []netip.Addr{first, second}, true, netip.Addr{}},
		{"an outage", []netip.Addr{first, second}, false, netip.Addr{}},
		{"a new address, while working", []netip.Addr{first, second, later}, true, netip.Addr{}},
		{"the old addresses fail", []netip.Addr{first, second, later}, false, later},
		{"the new address fails too", []netip.Addr{first, second, later}, false, netip.Addr{}},
		{"the second round", []netip.Addr{first, second, later}, false, later},
		{"the new address works", []netip.Addr{first, second, later}, true, later},
		{"the new address is removed", []netip.Addr{first, second}, true, netip.Addr{}},
	} {
		if source, _ := search.SelectSource(step.addresses, step.isWorking, !step.isWorking); source != step.expected {
			t.Fatalf("%s: source %v, expected %v", step.situation, source, step.expected)
		}
	}
}
