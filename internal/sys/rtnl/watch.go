package rtnl

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	linkGroups    = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR
	routingGroups = unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1) |
		1<<(unix.RTNLGRP_NEXTHOP-1)

	// notificationBufferSize holds any route message. The content of longer messages is not needed.
	notificationBufferSize = 8 << 10

	// RetryInterval follows a failure that no notification ends, such as a lack of descriptors or memory.
	RetryInterval = time.Second
)

// WatchChanges returns a channel that receives a value after any change of a link or an address. Changes are merged while the
// receiver is busy. The receiver is expected to read the whole state, so a notification that the kernel drops loses no information.
// While no socket can be opened or read, the channel receives a value every RetryInterval. It is closed when ctx is done.
func WatchChanges(ctx context.Context) <-chan struct{} {
	return watchGroups(ctx, subscription{protocol: unix.NETLINK_ROUTE, groups: linkGroups}, func([]byte) bool { return true })
}

// WatchRoutingChanges is WatchChanges for the rules and the routes in tables too, except for the changes that ignored make.
func WatchRoutingChanges(ctx context.Context, tables []uint32, ignored ...*Conn) <-chan struct{} {
	return watchGroups(ctx, subscription{unix.NETLINK_ROUTE, linkGroups | routingGroups, ignored},
		func(notification []byte) bool {
			change, isRoute := parseRouteChange(notification)
			return !isRoute || slices.Contains(tables, change.Route.Table)
		})
}

// WatchFilterChanges is WatchChanges for every table of nftables.
func WatchFilterChanges(ctx context.Context) <-chan struct{} {
	return watchGroups(ctx, subscription{protocol: unix.NETLINK_NETFILTER, groups: 1 << (unix.NFNLGRP_NFTABLES - 1)}, func([]byte) bool { return true })
}

type subscription struct {
	protocol int
	groups   uint32
	ignored  []*Conn
}

// attachFilter makes the kernel drop the ignored notifications, which could otherwise overflow the socket's buffer.
func (s subscription) attachFilter(descriptor int) error {
	const portIDOffset = 12 // of struct nlmsghdr
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: portIDOffset}}
	for index, conn := range s.ignored {
		portID, err := conn.sockets[unix.NETLINK_ROUTE].Socket.GetPid()
		if err != nil {
			return err
		}
		// The program loads a big-endian word, and the header has the host's byte order.
		loadedID := binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, portID))
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: loadedID, Jt: uint8(len(s.ignored) - index)})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K})
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// watchGroups passes every notification to isRelevant, and an empty one if any may have been lost.
func watchGroups(ctx context.Context, s subscription, isRelevant func(notification []byte) bool) <-chan struct{} {
	changes := make(chan struct{}, 1)
	socket, err := s.openSocket()
	go func() {
		defer close(changes)
		for {
			if err == nil {
				forwardNotifications(ctx, socket, changes, isRelevant)
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(RetryInterval):
			}
			socket, err = s.openSocket()
			if isRelevant(nil) && len(changes) == 0 {
				changes <- struct{}{}
			}
		}
	}()
	return changes
}

func (s subscription) openSocket() (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, s.protocol)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.attachFilter(descriptor), unix.Bind(descriptor, &unix.SockaddrNetlink{Groups: s.groups})); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "netlink"), nil
}

// forwardNotifications closes socket and returns when ctx is done or a read fails.
func forwardNotifications(ctx context.Context, socket *os.File, changes chan<- struct{}, isRelevant func(notification []byte) bool) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	buffer := make([]byte, notificationBufferSize)
	for {
		size, err := socket.Read(buffer)
		if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
		if isRelevant(buffer[:size]) && len(changes) == 0 {
			changes <- struct{}{}
		}
	}
}

// parseRouteChange gives a route of another family or of the cache the table 0.
func parseRouteChange(notification []byte) (change RouteChange, isRoute bool) {
	messages, _ := syscall.ParseNetlinkMessage(notification) // none if it is truncated
	if len(messages) != 1 || messages[0].Header.Type != unix.RTM_NEWROUTE && messages[0].Header.Type != unix.RTM_DELROUTE {
		return change, false
	}
	if route, isValid := parseRoute(messages[0].Data); isValid {
		change.Route = route
	}
	header := messages[0].Header
	change.IsDeleted, change.IsExclusive = header.Type == unix.RTM_DELROUTE, header.Flags&(unix.NLM_F_EXCL|unix.NLM_F_REPLACE) != 0
	return change, true
}
