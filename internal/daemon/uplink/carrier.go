package uplink

import (
	"maps"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel announces changes of carriers at most once a second, and only then updates IFF_RUNNING and the interfaces
// that are stacked on a port. IFF_LOWER_UP of the port itself is current whenever it is read.

var (
	// aggregateTypes are the interfaces that need a carrier on one of their ports.
	aggregateTypes = []string{"bridge", "bond", "team"}
	// childTypes are those that need one on their parent.
	childTypes = []string{"vlan", "macvlan", "ipvlan"}
)

// linkStack holds the interfaces of one dump.
type linkStack struct {
	byIndex      map[int]netlink.Link
	lowerIndexes map[int][]int
}

func newLinkStack(devices []netlink.Link) linkStack {
	stack := linkStack{make(map[int]netlink.Link), make(map[int][]int)}
	for _, device := range devices {
		stack.byIndex[device.Attrs().Index] = device
	}
	for _, device := range devices {
		attributes := device.Attrs()
		if master := stack.byIndex[attributes.MasterIndex]; master != nil && slices.Contains(aggregateTypes, master.Type()) {
			stack.lowerIndexes[attributes.MasterIndex] = append(stack.lowerIndexes[attributes.MasterIndex], attributes.Index)
		}
		isParentLocal := attributes.NetNsID < 0 && stack.byIndex[attributes.ParentIndex] != nil
		if isParentLocal && slices.Contains(childTypes, device.Type()) {
			stack.lowerIndexes[attributes.Index] = []int{attributes.ParentIndex}
		}
	}
	return stack
}

// maxStackDepth is the kernel's limit. It also ends a cycle in a dump that raced with a change.
const maxStackDepth = 8

// hasCarrier reports whether the interface with index has a carrier, down to one of its ports. depth counts the interfaces above it.
func (s linkStack) hasCarrier(index, depth int) bool {
	lowerIndexes := s.lowerIndexes[index]
	return isLowerUp(s.byIndex[index]) && depth <= maxStackDepth &&
		(lowerIndexes == nil || slices.ContainsFunc(lowerIndexes, func(lower int) bool { return s.hasCarrier(lower, depth+1) }))
}

// listCarrierIndexes returns the interfaces on which hasCarrier depends, the lower ones first.
func (s linkStack) listCarrierIndexes(index, depth int) (indexes []int) {
	for _, lower := range s.lowerIndexes[index] {
		if depth < maxStackDepth {
			indexes = append(indexes, s.listCarrierIndexes(lower, depth+1)...)
		}
	}
	return append(indexes, index)
}

func isLowerUp(device netlink.Link) bool { return device.Attrs().RawFlags&unix.IFF_LOWER_UP != 0 }

// CarrierPoller notices changes of carriers before the kernel announces them. The zero value is ready for use.
type CarrierPoller struct {
	carriers map[int]bool // by interface index
}

// PollLinks reports whether a carrier of links, or of an interface below them, differs from the previous call.
// It reads each by its index, which also makes a recent kernel announce a pending change to other programs.
func (p *CarrierPoller) PollLinks(links []Link) (hasChanged bool) {
	previous := p.carriers
	p.carriers = make(map[int]bool)
	for _, link := range links {
		for _, index := range link.carrierIndexes {
			device, err := netlink.LinkByIndex(index)
			p.carriers[index] = err == nil && isLowerUp(device)
		}
	}
	return !maps.Equal(previous, p.carriers)
}
