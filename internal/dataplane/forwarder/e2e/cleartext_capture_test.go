package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A marked datagram's payload is its marker, a description and markerEnd. No ciphertext contains a marker.
const (
	secretMarker = "pathmesh-secret "
	// controlMarker is for packets to the Internet, which the capture must see.
	controlMarker = "pathmesh-control "
	markerEnd     = ";"
	markedPort    = 7777
)

// cleartextCapture searches every frame that reaches the underlay for the markers, also within ICMP errors.
// It is beyond the gateways' namespaces, so it sees what a carrier would, whatever their interfaces are called.
type cleartextCapture struct {
	socket *os.File

	mutex             sync.Mutex
	secrets, controls map[markedPacket]bool
}

// markedPacket is the text behind a marker, with the destination and the protocol of the outermost IP header.
type markedPacket struct {
	description string
	destination netip.Addr
	protocol    uint8
}

func (p markedPacket) String() string {
	return fmt.Sprintf("%s, in a packet of protocol %d to %v", p.description, p.protocol, p.destination)
}

func startCleartextCapture(underlay *namespace) *cleartextCapture {
	c := &cleartextCapture{secrets: map[markedPacket]bool{}, controls: map[markedPacket]bool{}}
	underlay.runInside(func() error {
		const allProtocols = unix.ETH_P_ALL << 8 // in network byte order on a little-endian machine; the controls would reveal another
		descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, allProtocols)
		if err != nil {
			return err
		}
		c.socket = os.NewFile(uintptr(descriptor), "capture")
		if err := unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1); err != nil {
			return err
		}
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20)
	})
	underlay.tb.Cleanup(func() { _ = c.socket.Close() })
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, err := c.socket.Read(buffer)
			if err != nil {
				return
			}
			c.recordFrame(buffer[:size])
		}
	}()
	return c
}

func (c *cleartextCapture) recordFrame(frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for marker, packets := range map[string]map[markedPacket]bool{secretMarker: c.secrets, controlMarker: c.controls} {
		if headers, payload, isMarked := bytes.Cut(frame, []byte(marker)); isMarked {
			description, _, _ := bytes.Cut(payload, []byte(markerEnd))
			packet := markedPacket{string(description), netip.AddrFrom4([4]byte(headers[16:])), headers[9]}
			if headers[0]>>4 == 6 {
				packet.destination, packet.protocol = netip.AddrFrom16([16]byte(headers[24:])), headers[6]
			}
			packets[packet] = true
		}
	}
}

// takePackets returns the distinct marked packets since the last call.
func (c *cleartextCapture) takePackets() (secrets, controls []markedPacket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	secrets, controls = slices.Collect(maps.Keys(c.secrets)), slices.Collect(maps.Keys(c.controls))
	clear(c.secrets)
	clear(c.controls)
	return secrets, controls
}

// countDrops returns the frames that the kernel could not queue for the capture since the last call.
func (c *cleartextCapture) countDrops() (dropCount uint32, err error) {
	connection, err := c.socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		var statistics *unix.TpacketStats
		if statistics, err = unix.GetsockoptTpacketStats(int(descriptor), unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
			dropCount = statistics.Drops
		}
	})
	return dropCount, cmp.Or(err, controlErr)
}

// markedSender sends one marked datagram to each destination in every round.
type markedSender struct {
	connection   *net.UDPConn
	text         string // the marker and the sender's name
	destinations []netip.Addr
	ports        []uint16 // of the destinations, one for each round
}

// newMarkedSender binds to source, which may be unspecified.
func newMarkedSender(n *namespace, marker, name string, source netip.Addr, destinations []netip.Addr) markedSender {
	sender := markedSender{text: marker + name, ports: []uint16{markedPort}}
	n.runInside(func() (err error) {
		sender.connection, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)))
		return err
	})
	n.tb.Cleanup(func() { _ = sender.connection.Close() })
	for _, destination := range destinations {
		if destination.Is4() == source.Is4() {
			sender.destinations = append(sender.destinations, destination)
		}
	}
	return sender
}

// withExemptPorts also sends to the ports of the traffic that a gateway may send for itself: DNS, DHCP and tunnels.
func (s markedSender) withExemptPorts() markedSender {
	s.ports = []uint16{markedPort, 53, 67, 547, 7470}
	return s
}

// sendRound puts the marker in a later fragment in every seventh round.
func (s markedSender) sendRound(roundIndex int) {
	var padding []byte
	if roundIndex%7 == 6 {
		padding = make([]byte, 1600)
	}
	_ = s.connection.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)) // Packets that wait for a neighbor may fill the buffer.
	for _, address := range s.destinations {
		destination := netip.AddrPortFrom(address, s.ports[roundIndex%len(s.ports)])
		// An error is the expected result for a packet that the guard discards.
		_, _ = s.connection.WriteToUDPAddrPort(fmt.Append(padding, s.text, " to ", destination, markerEnd), destination)
	}
}
