package uplink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Link is the state of one network interface.
type Link struct {
	Name      string
	Index     int
	IsUp      bool // administratively up, with a carrier
	Addresses []netip.Addr
}

// Binding is the local address of an uplink and, optionally, its network interface.
type Binding struct {
	Address   netip.AddrPort
	Interface string
}

// DependsOnLinks reports whether a change of the kernel's interfaces can affect b.
func (b Binding) DependsOnLinks() bool { return b.Interface != "" || b.requiresAddress() }

// requiresAddress reports whether b's address must be assigned to an interface.
func (b Binding) requiresAddress() bool {
	address := b.Address.Addr()
	return address.IsValid() && !address.IsUnspecified() && !address.IsLoopback()
}

func (b Binding) canSendFrom(address netip.Addr) bool {
	return address.Is4() || b.Address.Addr().Is6() && !address.IsLinkLocalUnicast()
}

// findLink returns the index of the interface that b uses, 0 if it depends on
// none, or an error that tells the operator why b is unusable.
func (b Binding) findLink(links []Link) (int, error) {
	if !b.Address.IsValid() {
		return 0, errors.New("the inventory gives no endpoint, and the settings file gives neither listen nor interface")
	}
	if !b.DependsOnLinks() {
		return 0, nil
	}
	hasAddress := func(link Link) bool { return slices.Contains(link.Addresses, b.Address.Addr()) }
	index := slices.IndexFunc(links, func(link Link) bool {
		return link.Name == b.Interface || b.Interface == "" && hasAddress(link)
	})
	switch {
	case index < 0 && b.Interface == "":
		return 0, fmt.Errorf("no interface has address %s", b.Address.Addr())
	case index < 0:
		return 0, fmt.Errorf("interface %s does not exist", b.Interface)
	case !links[index].IsUp:
		return 0, fmt.Errorf("interface %s is down", links[index].Name)
	case b.requiresAddress() && !hasAddress(links[index]):
		return 0, fmt.Errorf("interface %s does not have address %s", b.Interface, b.Address.Addr())
	case !slices.ContainsFunc(links[index].Addresses, b.canSendFrom):
		// The kernel would take the source address from another interface.
		return 0, fmt.Errorf("interface %s has no address for %s", links[index].Name, b.Address)
	}
	return links[index].Index, nil
}

// ReadLinks returns the current state of all network interfaces.
func ReadLinks() ([]Link, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	const upFlags = net.FlagUp | net.FlagRunning
	links := make([]Link, len(interfaces))
	for index, device := range interfaces {
		addresses, err := device.Addrs()
		if err != nil {
			return nil, fmt.Errorf("list addresses of interface %s: %w", device.Name, err)
		}
		links[index] = Link{Name: device.Name, Index: device.Index, IsUp: device.Flags&upFlags == upFlags}
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				links[index].Addresses = append(links[index].Addresses, prefix.Addr())
			}
		}
	}
	return links, nil
}

// WatchLinks calls onChange with the state of all interfaces at once and after
// each change of a link or an address, until ctx is done. Notifications only
// trigger a full read, so one that the kernel drops loses no information.
func WatchLinks(ctx context.Context, onChange func(links []Link)) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return fmt.Errorf("open netlink socket: %w", err)
	}
	notifications := os.NewFile(uintptr(descriptor), "netlink")
	defer notifications.Close()
	if err := unix.Bind(descriptor, &unix.SockaddrNetlink{Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		return fmt.Errorf("subscribe to link notifications: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = notifications.Close() })()
	header := make([]byte, unix.NLMSG_HDRLEN)
	for {
		links, err := ReadLinks()
		if err != nil {
			return err
		}
		onChange(links)
		if _, err = notifications.Read(header); ctx.Err() != nil {
			return nil
		}
		if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return fmt.Errorf("read link notification: %w", err)
		}
	}
}
