// Package rtnl reads, changes and watches the kernel's routes and policy rules through rtnetlink.
//
// It differs from the netlink library's own functions in three ways: the kernel filters route
// dumps by table, an interrupted dump is repeated, and rules are comparable values.
package rtnl

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// maxDumpAttempts bounds the repetitions of a dump that concurrent changes interrupt.
const maxDumpAttempts = 16

// Family is an IP version.
type Family uint8

// The families.
const (
	IPv4 Family = unix.AF_INET
	IPv6 Family = unix.AF_INET6
)

// GetFamily returns the family of prefix.
func GetFamily(prefix netip.Prefix) Family {
	if prefix.Addr().Is4() {
		return IPv4
	}
	return IPv6
}

func (f Family) getUnspecifiedAddress() netip.Addr {
	if f == IPv4 {
		return netip.IPv4Unspecified()
	}
	return netip.IPv6Unspecified()
}

// Conn is an rtnetlink socket. It is not safe for concurrent use.
type Conn struct {
	sockets map[int]*nl.SocketHandle
}

// Dial opens a Conn in the calling thread's network namespace. The caller must close it.
func Dial() (*Conn, error) {
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	// Without strict checking, the kernel ignores the filters of a dump request.
	if err := unix.SetsockoptInt(socket.GetFd(), unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1); err != nil {
		socket.Close()
		return nil, fmt.Errorf("set NETLINK_GET_STRICT_CHK: %w", err)
	}
	return &Conn{sockets: map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: {Socket: socket}}}, nil
}

// Close closes the socket.
func (c *Conn) Close() { c.sockets[unix.NETLINK_ROUTE].Close() }

// RepeatDump calls dump until no concurrent change interrupts it. An interrupted dump can omit entries that did not change.
func RepeatDump[Entry any](dump func() ([]Entry, error)) (entries []Entry, err error) {
	for range maxDumpAttempts {
		entries, err = dump()
		if !errors.Is(err, nl.ErrDumpInterrupted) {
			break
		}
	}
	return entries, err
}

// message is a route or rule message. Both start with a header of the layout of struct rtmsg.
type message struct {
	header     unix.RtMsg
	attributes []*nl.RtAttr
}

func (m *message) addBytes(attributeType int, value []byte) {
	if len(value) > 0 {
		m.attributes = append(m.attributes, nl.NewRtAttr(attributeType, value))
	}
}

// addUint32 omits the value 0.
func (m *message) addUint32(attributeType int, value uint32) {
	if value != 0 {
		m.addBytes(attributeType, nl.Uint32Attr(value))
	}
}

func (c *Conn) newRequest(messageType, flags int, m *message) *nl.NetlinkRequest {
	request := &nl.NetlinkRequest{
		NlMsghdr: unix.NlMsghdr{Type: uint16(messageType), Flags: unix.NLM_F_REQUEST | uint16(flags)}, Sockets: c.sockets,
	}
	if messageType == unix.RTM_GETNEXTHOP {
		request.AddData(emptyNextHopHeader{})
	} else {
		request.AddData(&nl.RtMsg{RtMsg: m.header})
	}
	for _, attribute := range m.attributes {
		request.AddData(attribute)
	}
	return request
}

func (c *Conn) sendChange(messageType, flags int, m *message) error {
	_, err := c.newRequest(messageType, flags|unix.NLM_F_ACK, m).Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// dumpEntries returns the entries for which parseEntry reports true.
func dumpEntries[Entry any](c *Conn, messageType int, filter *message, parseEntry func(data []byte) (Entry, bool)) ([]Entry, error) {
	return RepeatDump(func() (entries []Entry, err error) {
		err = c.newRequest(messageType, unix.NLM_F_DUMP, filter).ExecuteIter(unix.NETLINK_ROUTE, 0, func(data []byte) bool {
			if entry, ok := parseEntry(data); ok {
				entries = append(entries, entry)
			}
			return true
		})
		// The table does not exist yet, or the kernel lacks the family.
		if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EAFNOSUPPORT) {
			return nil, nil
		}
		return entries, err
	})
}

// iterateAttributes yields the type and the value of each attribute in data, up to the first that is truncated.
func iterateAttributes(data []byte) func(yield func(attributeType uint16, value []byte) bool) {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= unix.SizeofRtAttr {
			length := int(binary.NativeEndian.Uint16(data))
			if length < unix.SizeofRtAttr || length > len(data) || !yield(binary.NativeEndian.Uint16(data[2:]), data[unix.SizeofRtAttr:length]) {
				return
			}
			data = data[min(alignLength(length), len(data)):]
		}
	}
}

func alignLength(length int) int { return (length + unix.RTA_ALIGNTO - 1) &^ (unix.RTA_ALIGNTO - 1) }

// decodeUint32 returns 0 if value has another size.
func decodeUint32(value []byte) uint32 {
	if len(value) != 4 {
		return 0
	}
	return binary.NativeEndian.Uint32(value)
}

func decodeAddress(value []byte) netip.Addr {
	address, _ := netip.AddrFromSlice(value)
	return address
}
