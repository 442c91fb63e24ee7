package emulator

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/sys/udp"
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
	Ports    Ports
	sharding Sharding
	shards   []shardSockets
	all      []*udp.Socket
}

// shardSockets are indexed like Ports.Public. Gateways on every CPU write to the
// state of a receiving socket, so a shard sends on sockets that it alone uses.
type shardSockets struct {
	receiving, sending [2]*udp.Socket
}

// Listen binds the sockets of all shards. If ports is the zero value it
// selects free ports, so that several labs can run at once. Given ports may be
// shared by the hosts of one run that are on the same machine.
func Listen(ports Ports, sharding Sharding) (_ *Sockets, err error) {
	sockets := &Sockets{Ports: ports, sharding: sharding, shards: make([]shardSockets, sharding.ShardCount)}
	defer func() {
		if err != nil {
			sockets.Close()
		}
	}()
	localhost := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	// Holding the gateway port on one address keeps the kernel from assigning it to another lab.
	if _, err := sockets.bindPort(localhost, &sockets.Ports.Gateway); err != nil {
		return nil, err
	}
	for shardIndex := range sockets.shards {
		for portIndex := range ports.Public {
			shard, port := &sockets.shards[shardIndex], &sockets.Ports.Public[portIndex]
			if shard.receiving[portIndex], err = sockets.bindPort(netip.IPv4Unspecified(), port); err != nil {
				return nil, err
			}
			if shard.sending[portIndex], err = sockets.bindPort(localhost, port); err != nil {
				return nil, err
			}
		}
	}
	if sharding.ShardCount == 1 {
		return sockets, nil
	}
	for _, socket := range sockets.shards[0].receiving {
		if err := socket.AttachSelector(sharding.compileSelector()); err != nil {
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
