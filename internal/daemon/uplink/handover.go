package uplink

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/udp"
)

// ExportedPort describes a port whose sockets stay open for the next program. Later releases decode it, so its fields keep their names and types.
type ExportedPort struct {
	Address   netip.AddrPort
	Interface string
	LinkIndex int
	// SocketInodes identifies the sockets, whose descriptors may change, in the order in which they were bound.
	SocketInodes []uint64
	descriptors  []int
}

// ExportPorts ends the reading of the data sockets, and calls visit with every socket's descriptor, which is valid during that call.
func (p *Ports) ExportPorts(visit func(descriptor uintptr)) (exported []ExportedPort) {
	for _, current := range p.ports {
		if current == nil {
			continue
		}
		description := ExportedPort{Address: current.binding.Address, Interface: current.binding.Interface, LinkIndex: current.linkIndex}
		for _, socket := range current.sockets {
			socket.StopReading()
			_ = socket.Control(func(descriptor int) error { // It fails only for a closed socket.
				visit(uintptr(descriptor))
				description.SocketInodes = append(description.SocketInodes, readSocketInode(descriptor))
				return nil
			})
		}
		exported = append(exported, description)
	}
	return exported
}

// readSocketInode returns 0 if descriptor is not a socket.
func readSocketInode(descriptor int) uint64 {
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFSOCK {
		return 0
	}
	return status.Ino
}

// InheritedPorts holds the sockets that the previous program has left open. It is not safe for concurrent use, and may be nil.
type InheritedPorts struct{ ports []ExportedPort }

// NewInheritedPorts takes ownership of those of descriptors that belong to one of exported, and returns the others.
func NewInheritedPorts(exported []ExportedPort, descriptors []int) (inherited *InheritedPorts, others []int) {
	inherited, others = &InheritedPorts{ports: exported}, slices.Clone(descriptors)
	descriptorsByInode := map[uint64]int{}
	for _, descriptor := range descriptors {
		descriptorsByInode[readSocketInode(descriptor)] = descriptor
	}
	delete(descriptorsByInode, 0)
	for index := range exported {
		for _, inode := range exported[index].SocketInodes {
			if descriptor, isOpen := descriptorsByInode[inode]; isOpen {
				exported[index].descriptors = append(exported[index].descriptors, descriptor)
				others = slices.DeleteFunc(others, func(other int) bool { return other == descriptor })
			}
		}
	}
	return inherited, others
}

// openGroup continues with the inherited sockets for options if there is one for each of queues, and otherwise binds new ones.
func (i *InheritedPorts) openGroup(options udp.Options, linkIndex int, queues []udp.Queue, classify func(byte) int) ([]*udp.Socket, error) {
	if i == nil {
		return udp.ListenGroup(options, queues, classify)
	}
	for index, port := range i.ports {
		if port.Address == options.Address && port.Interface == options.Interface && port.LinkIndex == linkIndex &&
			len(port.descriptors) == len(queues) && len(port.SocketInodes) == len(queues) {
			i.ports = slices.Delete(i.ports, index, index+1)
			return udp.AdoptGroup(port.descriptors, options, queues, classify)
		}
	}
	sockets, err := udp.ListenGroup(options, queues, classify)
	if err != nil && len(i.ports) > 0 { // An inherited socket may hold the port.
		i.Close()
		return udp.ListenGroup(options, queues, classify)
	}
	return sockets, err
}

// Close closes the sockets that no port has taken.
func (i *InheritedPorts) Close() {
	for _, port := range i.ports {
		for _, descriptor := range port.descriptors {
			_ = unix.Close(descriptor)
		}
	}
	i.ports = nil
}
