// Package packets is the lab's network for runs with real packets (docs/lab/packets.md).
//
// Each site is a network namespace that holds the site's gateway, with its forwarder, and the site's
// applications. The namespaces are connected to nothing; this process carries every packet between them:
//
//	application → TUN → gateway → [ NAT → queues, loss and delay → NAT ] → gateway → TUN → application
//
// A [Network] is the part in brackets. [Endpoints] are the applications, which send the scenario's
// flows and measure what arrives.
package packets

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/lab/netns"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

const (
	// underlayMTU is that of Ethernet.
	underlayMTU = 1500
	// socketBufferSize holds a hub's packets for longer than a valid run may lag.
	socketBufferSize = 16 << 20
	batchSize        = 64
)

// CheckPrivileges returns an error that names the cause unless this process can run gateways in network namespaces.
func CheckPrivileges() error {
	namespace, err := netns.New()
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("--data-plane packets requires root (CAP_SYS_ADMIN and CAP_NET_ADMIN); use sudo, or --data-plane model: %w", err)
	}
	if err != nil {
		return err
	}
	if _, err = os.Stat("/dev/net/tun"); err != nil {
		err = fmt.Errorf("--data-plane packets requires the kernel's TUN driver: %w", err)
	}
	return errors.Join(err, namespace.Close())
}

// kernelSettings are the files under /proc/sys/net, and their values, that docs/guide/forwarder.md requires of a gateway's host.
// The last one makes a TCP server answer with its client's DSCP.
var kernelSettings = map[string]string{"ipv4/ip_forward": "1", "ipv4/conf/all/rp_filter": "2", "ipv4/tcp_reflect_tos": "1"}

// configureNamespace applies kernelSettings to the calling thread's namespace, which must
// be the site's, and brings up its loopback interface with the addresses of the site's applications.
func configureNamespace(topology *scenario.Topology, site mesh.SiteID) error {
	for name, value := range kernelSettings {
		if err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	err = errors.Join(netlink.LinkSetMTU(loopback, underlayMTU), netlink.LinkSetUp(loopback))
	for _, prefix := range listLocalAddresses(topology, site) {
		address := &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
		err = errors.Join(err, netlink.AddrAdd(loopback, &netlink.Addr{IPNet: address}))
	}
	return err
}

// port is a UDP port on every address of one namespace. Only one goroutine at a time uses it.
type port struct {
	socket    *udp.Socket
	reader    *udp.Reader
	writer    *udp.Writer
	dropCount uint32 // as of the last drainDropCount
}

// listenPort binds number in the calling thread's namespace.
func listenPort(number uint16) (*port, error) {
	address := netip.AddrPortFrom(netip.IPv4Unspecified(), number)
	socket, err := udp.ListenShared(udp.Options{Address: address, BufferSize: socketBufferSize, Timestamps: true}, false)
	if err != nil {
		return nil, err
	}
	if err := socket.EnableTrafficClass(); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &port{socket: socket, reader: socket.NewReader(batchSize, underlayMTU), writer: socket.NewWriter(batchSize)}, nil
}

// readMessages calls handleMessage for each queued message, with the time at which the kernel received it.
func (p *port) readMessages(readClock func() time.Duration, handleMessage func(time.Duration, *udp.Message)) error {
	for {
		messages, err := p.reader.ReadQueued()
		if err != nil || len(messages) == 0 {
			return err
		}
		now, wallTime := readClock(), time.Now().UnixNano()
		for index := range messages {
			handleMessage(now-max(time.Duration(wallTime-messages[index].Timestamp), 0), &messages[index])
		}
		if p.reader.IsDrained() {
			return nil
		}
	}
}

// drainDropCount returns the number of messages that overflowed the receive buffer since the previous call.
// It may run concurrently with the port's goroutine, but calls must be serialized.
func (p *port) drainDropCount() (uint64, error) {
	total, err := p.socket.ReadDropCount()
	increase := total - p.dropCount
	p.dropCount = total
	return uint64(increase), err
}

func (p *port) close() {
	if p != nil {
		_ = p.socket.Close() // closing a UDP socket cannot lose data
	}
}
