package uplink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// Link is the state of one network interface.
type Link struct {
	Name          string
	Index         int
	Group         uint32
	IsUp          bool // administratively up, with a carrier
	IsLoopback    bool
	MacvlanParent int            // the index of the interface below a macvlan, or 0
	Addresses     []netip.Prefix // each with the length of its subnet

	carrierIndexes []int // for a CarrierPoller
}

// HasAddress reports whether address is assigned to l.
func (l Link) HasAddress(address netip.Addr) bool {
	return slices.ContainsFunc(l.Addresses, func(assigned netip.Prefix) bool { return assigned.Addr() == address })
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

// ListSources returns the addresses of link from which a wildcard port with binding b can send.
func (b Binding) ListSources(link Link) (sources []netip.Addr) {
	for _, assigned := range link.Addresses {
		if address := assigned.Addr(); address.Is4() || b.Address.Addr().Is6() && !address.IsLinkLocalUnicast() {
			sources = append(sources, address)
		}
	}
	return sources
}

// SelectLink returns the interface that b names, or else the one that has its address.
func (b Binding) SelectLink(links []Link) (Link, bool) {
	for _, link := range links {
		if link.Name == b.Interface || b.Interface == "" && link.HasAddress(b.Address.Addr()) {
			return link, true
		}
	}
	return Link{}, false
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
	link, isFound := b.SelectLink(links)
	switch {
	case !isFound && b.Interface == "":
		return 0, fmt.Errorf("no interface has address %s", b.Address.Addr())
	case !isFound:
		return 0, fmt.Errorf("interface %s does not exist", b.Interface)
	case !link.IsUp:
		return 0, fmt.Errorf("interface %s is down", link.Name)
	case b.requiresAddress() && !link.HasAddress(b.Address.Addr()):
		return 0, fmt.Errorf("interface %s does not have address %s", b.Interface, b.Address.Addr())
	case len(b.ListSources(link)) == 0:
		// The kernel would take the source address from another interface.
		return 0, fmt.Errorf("interface %s has no address for %s", link.Name, b.Address)
	}
	return link.Index, nil
}

// ReadLinks returns the current state of all network interfaces.
func ReadLinks() ([]Link, error) {
	devices, err := rtnl.RepeatDump(netlink.LinkList)
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	addresses, err := readAddresses()
	if err != nil {
		return nil, fmt.Errorf("list network addresses: %w", err)
	}
	addressesByLink := make(map[int][]netip.Prefix)
	for _, address := range addresses {
		addressesByLink[address.linkIndex] = append(addressesByLink[address.linkIndex], address.prefix)
	}
	const upFlags = net.FlagUp | net.FlagRunning
	links, stack := make([]Link, len(devices)), newLinkStack(devices)
	for index, device := range devices {
		attributes := device.Attrs()
		links[index] = Link{
			Name: attributes.Name, Index: attributes.Index, Group: attributes.Group, Addresses: addressesByLink[attributes.Index],
			IsUp: attributes.Flags&upFlags == upFlags && stack.hasCarrier(attributes.Index, 0), IsLoopback: attributes.Flags&net.FlagLoopback != 0,
			carrierIndexes: stack.listCarrierIndexes(attributes.Index, 0),
		}
		if device.Type() == "macvlan" && attributes.NetNsID < 0 {
			links[index].MacvlanParent = attributes.ParentIndex
		}
	}
	return links, nil
}

type linkAddress struct {
	linkIndex int
	prefix    netip.Prefix
}

// readAddresses returns the result of two consecutive dumps that agree. A deletion during a dump makes the kernel skip
// another address, and it does not always flag that dump as interrupted. If the changes continue, the result
// is every address that a dump had. The notification of a deletion corrects that.
func readAddresses() ([]linkAddress, error) {
	const maxDumpCount = 8
	var previous, union []linkAddress
	isInUnion := make(map[linkAddress]bool)
	for index := range maxDumpCount {
		addresses, err := dumpAddresses()
		if err != nil || index > 0 && slices.Equal(addresses, previous) {
			return addresses, err
		}
		for _, address := range addresses {
			if !isInUnion[address] {
				union, isInUnion[address] = append(union, address), true
			}
		}
		previous = addresses
	}
	return union, nil
}

func dumpAddresses() (addresses []linkAddress, _ error) {
	entries, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	for _, entry := range entries {
		prefix, err := netip.ParsePrefix(entry.IPNet.String())
		// The kernel refuses to send from an address until duplicate address detection has passed.
		if err == nil && entry.Flags&unix.IFA_F_TENTATIVE == 0 {
			addresses = append(addresses, linkAddress{linkIndex: entry.LinkIndex, prefix: prefix})
		}
	}
	return addresses, nil
}

// WatchLinks calls onChange with the state of all interfaces at once and after
// each change of a link or an address, until ctx is done. It repeats a failed reading, and calls onError for the first of a series.
func WatchLinks(ctx context.Context, onChange func(links []Link), onError func(err error)) {
	changes := rtnl.WatchChanges(ctx)
	for isFailing := false; ctx.Err() == nil; {
		var retryTimer <-chan time.Time
		links, err := ReadLinks()
		if err == nil {
			onChange(links)
		} else {
			retryTimer = time.After(rtnl.RetryInterval)
			if !isFailing {
				onError(err)
			}
		}
		isFailing = err != nil
		select {
		case <-changes:
		case <-retryTimer:
		}
	}
}
