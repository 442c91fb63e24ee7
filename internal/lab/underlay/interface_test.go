package underlay

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func newAddressPlan(t *testing.T) AddressPlan {
	return AddressPlan{Topology: newFixture(t).topology, Ports: [2]uint16{1000, 2000}}
}

func TestNATAdmitsOnlyRecentDestinations(t *testing.T) {
	plan := newAddressPlan(t)
	nat := &plan.NewInterfaces(east)[lte]
	peer := plan.GetInventoryEndpoint(scenario.UplinkID{Site: west, Index: isp})
	public := nat.SendPacket(time.Second, peer, 72)
	for name, testCase := range map[string]struct {
		now                 time.Duration
		source, destination netip.AddrPort
		expected            bool
	}{
		"at the timeout":    {31 * time.Second, peer, public, true},
		"after the timeout": {31*time.Second + 1, peer, public, false},
		"other port":        {time.Second, netip.AddrPortFrom(peer.Addr(), 2000), public, false},
		"other address":     {time.Second, netip.AddrPortFrom(peer.Addr().Next(), 1000), public, false},
		"local address":     {time.Second, peer, netip.AddrPortFrom(GetLocalAddress(nat.uplink), 1000), false},
	} {
		if isAdmitted := nat.AdmitPacket(testCase.now, testCase.source, testCase.destination, 22); isAdmitted != testCase.expected {
			t.Errorf("%s: admitted %t, expected %t", name, isAdmitted, testCase.expected)
		}
	}
	if nat.SentBytes != 100 || nat.ReceivedBytes != 50 {
		t.Errorf("%d bytes sent and %d received, expected 100 and 50", nat.SentBytes, nat.ReceivedBytes)
	}
	if endpoint := plan.GetInventoryEndpoint(nat.uplink); endpoint.IsValid() {
		t.Errorf("inventory endpoint %s, expected none", endpoint)
	}
}

func TestRebindChangesAddressAndPortAndClearsMappings(t *testing.T) {
	plan := newAddressPlan(t)
	nat := &plan.NewInterfaces(east)[lte]
	peer := plan.GetInventoryEndpoint(scenario.UplinkID{Site: west, Index: isp})
	otherPeer := plan.GetInventoryEndpoint(scenario.UplinkID{Site: north, Index: isp})
	before := nat.SendPacket(0, otherPeer, 0)
	nat.Rebind()
	after := nat.SendPacket(0, peer, 0)
	if after.Addr() == before.Addr() || after.Port() == before.Port() {
		t.Errorf("endpoint %s after the rebind, expected another address and port than %s", after, before)
	}
	if nat.AdmitPacket(0, peer, before, 0) || nat.AdmitPacket(0, otherPeer, after, 0) || !nat.AdmitPacket(0, peer, after, 0) {
		t.Error("expected admission only at the new endpoint and by the new mapping")
	}
	if uplink, found := plan.LookupUplink(after.Addr()); !found || uplink != nat.uplink {
		t.Errorf("address %s belongs to %v (found %t), expected %v", after.Addr(), uplink, found, nat.uplink)
	}
}

func TestLookupRefusesAddressesOutsideThePlan(t *testing.T) {
	plan := newAddressPlan(t)
	for _, text := range []string{"127.0.0.1", "10.16.0.0", "::1", "127.16.0.3", "127.16.1.0"} {
		if uplink, found := plan.LookupUplink(netip.MustParseAddr(text)); found {
			t.Errorf("address %s belongs to %v, expected no uplink", text, uplink)
		}
	}
}
