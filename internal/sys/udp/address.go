package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// rawAddress holds a struct sockaddr_in or sockaddr_in6: the family in host byte order,
// the big-endian port, then an IPv4 address at offset 4 or an IPv6 address at offset 8.
type rawAddress [unix.SizeofSockaddrInet6]byte

// decode returns an IPv4-mapped address as plain IPv4.
func (r *rawAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(r[2:])
	if binary.NativeEndian.Uint16(r[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(r[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(r[8:])).Unmap(), port)
}

// encode returns the encoded length. Linux accepts a sockaddr_in on a dual-stack socket too.
func (r *rawAddress) encode(address netip.AddrPort) uint32 {
	*r = rawAddress{}
	binary.BigEndian.PutUint16(r[2:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(r[:], unix.AF_INET)
		*(*[4]byte)(r[4:]) = address.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(r[:], unix.AF_INET6)
	*(*[16]byte)(r[8:]) = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func newSockaddr(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

func readBoundAddress(descriptor int) (netip.AddrPort, error) {
	sockaddr, err := unix.Getsockname(descriptor)
	if err != nil {
		return netip.AddrPort{}, os.NewSyscallError("getsockname", err)
	}
	switch sockaddr := sockaddr.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(sockaddr.Addr), uint16(sockaddr.Port)), nil
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(sockaddr.Addr), uint16(sockaddr.Port)), nil
	}
	return netip.AddrPort{}, fmt.Errorf("getsockname returned %T, expected an IP address", sockaddr)
}
