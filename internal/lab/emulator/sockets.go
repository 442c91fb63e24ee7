package emulator

import (
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/udp"
)

// socketBufferSize holds about 40,000 probes, which is half a second of a fully loaded shard.
const socketBufferSize = 16 << 20

// Ports are the UDP ports of one lab.
type Ports struct {
	Public  [2]uint16 // bound by the emulator; see underlay.AddressPlan
	Gateway uint16    // bound by every uplink on its own address
}

// Sockets are the sockets of an emulator. They accept packets from the loopback interface only.
type Sockets struct {
	Ports  Ports
	shards []shardSockets
	all    []*udp.Socket
}

// shardSockets has one socket for each of Ports.Public.
type shardSockets [2]*udp.Socket

// Listen binds the sockets of shardCount shards. If ports is the zero value it
// selects free ports, so that several labs can run at once. Given ports may be
// shared by the hosts of one run that are on the same machine.
func Listen(ports Ports, shardCount int) (_ *Sockets, err error) {
	sockets := &Sockets{Ports: ports, shards: make([]shardSockets, shardCount)}
	defer func() {
		if err != nil {
			sockets.Close()
		}
	}()
	// Holding the gateway port on one address keeps the kernel from assigning it to another lab.
	if _, err := sockets.bindPort(netip.AddrFrom4([4]byte{127, 0, 0, 1}), &sockets.Ports.Gateway); err != nil {
		return nil, err
	}
	for shardIndex := range shardCount {
		for portIndex := range ports.Public {
			sockets.shards[shardIndex][portIndex], err = sockets.bindPort(netip.IPv4Unspecified(), &sockets.Ports.Public[portIndex])
			if err != nil {
				return nil, err
			}
		}
	}
	for _, socket := range sockets.shards[0] {
		if err := distributeByTunnel(socket, shardCount); err != nil {
			return nil, err
		}
	}
	return sockets, nil
}

// bindPort replaces a *port of 0 with the port that the kernel selected.
func (s *Sockets) bindPort(address netip.Addr, port *uint16) (*udp.Socket, error) {
	options := udp.Options{Address: netip.AddrPortFrom(address, *port), Interface: "lo", BufferSize: socketBufferSize, Timestamps: true}
	socket, err := udp.ListenShared(options, *port != 0)
	if err != nil {
		return nil, err
	}
	*port = socket.LocalAddr().Port()
	s.all = append(s.all, socket)
	return socket, nil
}

// Close releases the ports. Emulator.Run must have returned.
func (s *Sockets) Close() {
	for _, socket := range s.all {
		_ = socket.Close() // closing a UDP socket cannot lose data
	}
}

// distributeByTunnel makes the kernel select a port's socket by both addresses of a packet.
// By default it hashes only the source on a wildcard socket, so one shard would get all of a hub's packets.
func distributeByTunnel(socket *udp.Socket, shardCount int) error {
	if shardCount == 1 {
		return nil
	}
	const (
		ipHeaderOffset = 0xfff00000 // SKF_NET_OFF
		hashMultiplier = 0x9e3779b1
	)
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: ipHeaderOffset + 12},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: ipHeaderOffset + 16},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: hashMultiplier},
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 16},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(shardCount)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	return socket.Control(func(descriptor int) error {
		return os.NewSyscallError("set SO_ATTACH_REUSEPORT_CBPF", unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program))
	})
}
