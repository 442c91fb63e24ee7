// Package hoststest provides host lists for tests on one machine.
package hoststest

import (
	"net"
	"net/netip"
	"testing"
)

// NewLoopbackList returns hostCount loopback addresses with one TCP port, which stays reserved until the test ends.
func NewLoopbackList(tb testing.TB, hostCount int) []netip.AddrPort {
	tb.Helper()
	reservation, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = reservation.Close() })
	port := netip.MustParseAddrPort(reservation.Addr().String()).Port()
	var addresses []netip.AddrPort
	for address := netip.MustParseAddr("127.1.0.1"); len(addresses) < hostCount; address = address.Next() {
		addresses = append(addresses, netip.AddrPortFrom(address, port))
	}
	return addresses
}
