package e2e

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	paymentPort    = 8583
	businessPort   = 6000
	serviceAddress = "172.16.0.2"
	// connectTimeout ends before the first retransmission of a SYN, so any lost packet fails a connection.
	connectTimeout = 900 * time.Millisecond
)

// serveConnections accepts and closes the TCP connections to port.
func (n *namespace) serveConnections(port int) {
	var listener net.Listener
	n.runInside(func() (err error) { listener, err = net.Listen("tcp", fmt.Sprintf(":%d", port)); return err })
	n.tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
}

// expectConnections opens 100 connections to each of ports within three seconds. At most one in twenty may fail.
func (n *namespace) expectConnections(address string, ports ...int) {
	n.tb.Helper()
	const attemptCount, interval = 100, 30 * time.Millisecond
	failureCounts := make([]atomic.Int32, len(ports))
	var attempts sync.WaitGroup
	for range attemptCount {
		for index, port := range ports {
			connect := n.prepareConnection(&unix.SockaddrInet4{Addr: netip.MustParseAddr(address).As4(), Port: port})
			attempts.Go(func() {
				if connect() != nil {
					failureCounts[index].Add(1)
				}
			})
		}
		time.Sleep(interval)
	}
	attempts.Wait()
	for index, port := range ports {
		n.tb.Logf("%d of %d connections to port %d failed", failureCounts[index].Load(), attemptCount, port)
		if failureCounts[index].Load() > attemptCount/20 {
			n.tb.Fail()
		}
	}
}

// prepareConnection creates a socket in the namespace, so that any goroutine can connect and close it.
func (n *namespace) prepareConnection(target unix.Sockaddr) (connect func() error) {
	var descriptor int
	n.runInside(func() (err error) {
		descriptor, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	})
	return func() error {
		defer unix.Close(descriptor)
		_ = unix.Connect(descriptor, target) // in progress
		time.Sleep(connectTimeout)
		_, err := unix.Getpeername(descriptor)
		return err
	}
}

// newSYN returns a TCP segment with a valid checksum.
func newSYN(source, target netip.AddrPort) []byte {
	const headerSize, checksumOffset = 20, 16
	segment := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, source.Port()), target.Port())
	segment = append(segment, 0, 0, 0, 1, 0, 0, 0, 0, headerSize/4<<4, 0x02, 0xff, 0xff, 0, 0, 0, 0)
	sum := sumWords(slices.Concat(source.Addr().AsSlice(), target.Addr().AsSlice(), segment), unix.IPPROTO_TCP+headerSize)
	binary.BigEndian.PutUint16(segment[checksumOffset:], ^sum)
	return segment
}

// sumWords adds the 16-bit words of data to initial in one's complement arithmetic.
func sumWords(data []byte, initial uint32) uint16 {
	for word := range slices.Chunk(data, 2) {
		initial += uint32(binary.BigEndian.Uint16(word))
	}
	return uint16(initial % 0xffff)
}

func TestIdleConnectionsOfOneHostBlockNoOtherHost(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{isFlooded: true})
	const portCount, connectionsPerPort = 5, 60_000  // more than the flow limit
	m.client.commandPrefix = "env GOMEMLIMIT=640MiB" // room for 262,144 connections
	for _, site := range m.sites[1:3] {
		site.host.runScript("ip address add %s/32 dev lo", serviceAddress)
		site.gateway.runScript("ip route add 172.16.0.0/24 via %s", site.getHostAddress())
		for index := range portCount {
			site.host.serveConnections(businessPort + index)
		}
	}
	otherHost := m.client.addHost(3)
	m.startDaemons()
	m.waitForPing(otherHost, serviceAddress)

	// To the gateways, an answered SYN that no reset follows is an idle connection. It needs no socket at either host.
	m.client.host.runScript("nft '%s'",
		"add table ip host; add chain ip host input { type filter hook input priority 0; }; add rule ip host input ip protocol tcp drop")
	source, target := netip.MustParseAddr(m.client.getHostAddress()), netip.MustParseAddr(serviceAddress)
	var socket net.Conn
	m.client.host.runInside(func() (err error) { socket, err = net.Dial("ip4:tcp", serviceAddress); return err })
	defer socket.Close()
	paceCalls(portCount*connectionsPerPort, 25_000, func(index int) bool {
		sourcePort, targetPort := uint16(1024+index%connectionsPerPort), uint16(businessPort+index/connectionsPerPort)
		_, err := socket.Write(newSYN(netip.AddrPortFrom(source, sourcePort), netip.AddrPortFrom(target, targetPort)))
		return err == nil
	})
	const minFlowCount = 100_000
	if flowCount := m.client.sumMetrics("forwarder_flows"); flowCount < minFlowCount {
		t.Fatalf("the gateway tracks %d flows, expected a load of at least %d", flowCount, minFlowCount)
	}
	otherHost.expectConnections(serviceAddress, businessPort)
}

// It does not run beside other tests: a forwarder that gets less CPU time than the flood's sender cannot even read the flood.
func TestFloodOfOneHostBlocksNoOtherHost(t *testing.T) {
	for name, flowCount := range map[string]int{"new flows": 1 << 20, "one flow": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{isFlooded: true, policies: []policy.Spec{newPortPolicy("payment", 0, paymentPort)}})
			otherHost := m.client.addHost(3)
			m.server.host.serveConnections(paymentPort)
			m.server.host.serveConnections(businessPort)
			m.server.gateway.runScript("ip route add blackhole 10.0.3.128/25")
			m.startDaemons()
			m.waitForPing(otherHost, serverIPv4)
			defer m.logDrops()
			m.client.host.startFlood(flowCount, 0)
			time.Sleep(time.Second)
			otherHost.expectConnections(serverIPv4, paymentPort, businessPort)
		})
	}
}

// startFlood sends small UDP datagrams of flowCount flows to the upper half of the server's prefix until the test ends.
func (n *namespace) startFlood(flowCount, ratePerSecond int) {
	socket, payload := n.listenUDP(0), make([]byte, 36)
	go paceCalls(math.MaxInt, ratePerSecond, func(index int) bool {
		flow := index % flowCount
		address := netip.AddrFrom4([4]byte{10, 0, serverSite, byte(128 + flow>>15)})
		_, err := socket.WriteToUDPAddrPort(payload, netip.AddrPortFrom(address, uint16(1<<15|flow)))
		return !isClosedError(err)
	})
}

func TestStuckWatchersShareOneMemoryLimit(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{isFlooded: true})
	m.startDaemons()
	const watcherCount, flowCount, maxMemorySize = 100, 30_000, 300 << 20
	request := strings.Join([]string{
		"POST /pathmesh.v1.FlowService/WatchFlows HTTP/1.1", "Host: localhost",
		"Content-Type: application/connect+json", "Content-Length: 7", "", "\x00\x00\x00\x00\x02{}",
	}, "\r\n")
	for range watcherCount {
		connection, err := net.Dial("unix", m.client.directory+"/run/api.sock")
		if err == nil {
			t.Cleanup(func() { _ = connection.Close() })
			_, err = connection.Write([]byte(request))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	api := m.client.connectAPI()
	paceCalls(flowCount, 5000, func(int) bool {
		if _, err := api.Flows.OpenFlow(t.Context(), &pathmeshv1.OpenFlowRequest{Site: m.server.getName(), LeaseSeconds: 600}); err != nil {
			t.Fatal(err)
		}
		return true
	})
	waitUntil(t, "the flows", func() bool { return m.client.sumMetrics("owned_flows") >= flowCount })
	memorySize := sumSeries(m.client.fetchMetrics(), "process_resident_memory_bytes")
	t.Logf("resident memory %d MiB", memorySize>>20)
	if memorySize == 0 || memorySize > maxMemorySize {
		t.Errorf("expected at most %d MiB", maxMemorySize>>20)
	}
}
