// Package hoststest provides host lists for tests on one machine.
package hoststest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

// NewLoopbackList returns hostCount loopback addresses with one TCP port, which stays reserved until the test ends.
func NewLoopbackList(tb testing.TB, hostCount int) []netip.AddrPort {
	tb.Helper()
	port := reservePort(tb)
	var addresses []netip.AddrPort
	for address := netip.MustParseAddr("127.1.0.1"); len(addresses) < hostCount; address = address.Next() {
		addresses = append(addresses, netip.AddrPortFrom(address, port))
	}
	return addresses
}

// reservePort holds a port on 127.0.0.1, which keeps concurrent tests apart. The port is below the ephemeral
// range, where outgoing connections from the hosts' addresses, open or in TIME_WAIT, could occupy it.
func reservePort(tb testing.TB) uint16 {
	tb.Helper()
	for {
		port := uint16(10000 + rand.N(20000))
		reservation, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			tb.Cleanup(func() { _ = reservation.Close() })
			return port
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			tb.Fatal(err)
		}
	}
}
