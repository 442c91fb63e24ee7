package uplink

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestFindLinkExplainsUnusableBinding(t *testing.T) {
	links := []Link{
		{Name: "eth0", Index: 2, IsUp: true, Addresses: []netip.Prefix{netip.MustParsePrefix("192.0.2.1/24")}},
		{Name: "eth1", Index: 3, Addresses: []netip.Prefix{netip.MustParsePrefix("192.0.2.2/24")}},
		{Name: "eth2", Index: 4, IsUp: true, Addresses: []netip.Prefix{netip.MustParsePrefix("fe80::1/64")}},
	}
	for name, testCase := range map[string]struct{ address, interfaceName, expected string }{
		"loopback":                     {"127.1.2.3:1", "", "0 <nil>"},
		"address":                      {"192.0.2.1:1", "", "2 <nil>"},
		"interface":                    {"0.0.0.0:1", "eth0", "2 <nil>"},
		"address without carrier":      {"192.0.2.2:1", "", "0 interface eth1 is down"},
		"unassigned address":           {"192.0.2.3:1", "", "0 no interface has address 192.0.2.3"},
		"waiting for DHCP":             {"[::]:1", "eth2", "0 interface eth2 has no address for [::]:1"},
		"missing interface":            {"0.0.0.0:1", "wwan0", "0 interface wwan0 does not exist"},
		"address of another interface": {"192.0.2.2:1", "eth0", "0 interface eth0 does not have address 192.0.2.2"},
	} {
		binding := Binding{Address: netip.MustParseAddrPort(testCase.address), Interface: testCase.interfaceName}
		if result := fmt.Sprint(binding.findLink(links)); result != testCase.expected {
			t.Errorf("%s: index and error %q, expected %q", name, result, testCase.expected)
		}
	}
}

// bindLoopbackPort binds uplink 1, and returns a connection to it and the descriptor that would wake the loop.
func bindLoopbackPort(t *testing.T) (ports *Ports, connection *net.UDPConn, watchedDescriptor int) {
	t.Helper()
	ports, err := NewPorts(Options{Readers: []Reader{watchingReader(func(descriptor int) error {
		watchedDescriptor = descriptor
		return nil
	})}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Close)
	if err := ports.Bind(1, Binding{Address: netip.MustParseAddrPort("127.0.0.1:0")}, nil); err != nil {
		t.Fatal(err)
	}
	connection, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(ports.ports[1].sockets[0].LocalAddr()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return ports, connection, watchedDescriptor
}

func sendPacket(t *testing.T, connection net.Conn, packet ...byte) {
	t.Helper()
	if _, err := connection.Write(packet); err != nil {
		t.Fatal(err)
	}
}

// waitForTimestamps waits for the kernel, which enables receive timestamps asynchronously.
func waitForTimestamps(t *testing.T, ports *Ports, connection net.Conn) {
	t.Helper()
	const queueDelay = 10 * time.Millisecond
	isEnabled := false
	for attempt := 0; attempt < 500 && !isEnabled; attempt++ {
		sendPacket(t, connection, 0)
		time.Sleep(queueDelay)
		ports.GetSocketSet(0).ReceiveDatagrams(0, func(now mesh.Time, datagram mesh.Datagram) { isEnabled = now.Sub(datagram.ArrivalTime) >= queueDelay })
	}
	if !isEnabled {
		t.Fatal("arrival times do not include the time in the socket buffer")
	}
}

func TestOnlyUrgentPacketsReachWatchedSocket(t *testing.T) {
	_, connection, watchedDescriptor := bindLoopbackPort(t)
	sendPacket(t, connection, 0)
	sendPacket(t, connection, wire.UrgentFlag)
	packet := make([]byte, 1)
	if _, err := unix.Read(watchedDescriptor, packet); err != nil || !wire.IsUrgent(packet) {
		t.Errorf("first packet on the watched socket is %v (error %v), expected the urgent one", packet, err)
	}
}

func TestDatagramsAreMergedInArrivalOrderWithTheirTrueAge(t *testing.T) {
	const packetCount, queueDelay = 5 * receiveBatchSize, 30 * time.Millisecond
	ports, connection, _ := bindLoopbackPort(t)
	waitForTimestamps(t, ports, connection)
	for index := range byte(packetCount) {
		sendPacket(t, connection, index%3/2*wire.UrgentFlag, index)
	}
	time.Sleep(queueDelay)
	var receivedCount byte
	ports.GetSocketSet(0).ReceiveDatagrams(0, func(now mesh.Time, datagram mesh.Datagram) {
		if age := now.Sub(datagram.ArrivalTime); datagram.Payload[1] != receivedCount || datagram.Uplink != 1 || age < queueDelay {
			t.Errorf("datagram %+v with age %v, expected index %d on uplink 1, at least %v old", datagram, age, receivedCount, queueDelay)
		}
		receivedCount++
	})
	if receivedCount != packetCount {
		t.Errorf("received %d datagrams, expected %d", receivedCount, packetCount)
	}
}

func TestDatagramAfterQuietTimeWaitsForNextRead(t *testing.T) {
	ports, connection, _ := bindLoopbackPort(t)
	quietTime := clock.Read()
	sendPacket(t, connection, wire.UrgentFlag)
	sendPacket(t, connection, 0)
	var received []byte
	for _, quietTime := range []mesh.Time{quietTime, 0} {
		ports.GetSocketSet(0).ReceiveDatagrams(quietTime, func(_ mesh.Time, datagram mesh.Datagram) { received = append(received, datagram.Payload...) })
	}
	if expected := []byte{0, wire.UrgentFlag}; !slices.Equal(received, expected) {
		t.Errorf("received %v, expected %v", received, expected)
	}
}

func TestReceiveReturnsWhileSocketKeepsFilling(t *testing.T) {
	ports, connection, _ := bindLoopbackPort(t)
	for range receiveBatchSize {
		sendPacket(t, connection, 0)
	}
	receivedCount := 0
	ports.GetSocketSet(0).ReceiveDatagrams(0, func(mesh.Time, mesh.Datagram) {
		receivedCount++
		if receivedCount > 10*receiveBatchSize {
			t.Fatalf("still receiving after %d datagrams", receivedCount)
		}
		sendPacket(t, connection, 0)
	})
}

func TestCountersSurviveUnbind(t *testing.T) {
	ports, connection, _ := bindLoopbackPort(t)
	datagram := mesh.Datagram{Uplink: 1, Remote: netip.MustParseAddrPort(connection.LocalAddr().String()), Payload: make([]byte, 10)}
	ports.GetSocketSet(0).SendDatagram(datagram)
	ports.GetSocketSet(0).Flush()
	ports.Unbind(1)
	ports.GetSocketSet(0).SendDatagram(datagram)
	if counters, expected := ports.ReadCounters(1), (Counters{SentPackets: 1, SentBytes: 10, SendDrops: 1}); counters != expected {
		t.Errorf("counters %+v, expected %+v", counters, expected)
	}
}

// watchingReader is a Reader that passes each watched descriptor to a function.
type watchingReader func(descriptor int) error

func (r watchingReader) WatchDescriptor(descriptor int) error { return r(descriptor) }
func (watchingReader) Wake()                                  {}

// A shard's handler waits for the core, which may be rebinding an uplink.
func TestUnbindDoesNotWaitForDatagramHandler(t *testing.T) {
	ports, connection, _ := bindLoopbackPort(t)
	for range 2 * receiveBatchSize {
		sendPacket(t, connection, 0)
	}
	for handledCount := 0; handledCount == 0; {
		ports.GetSocketSet(0).ReceiveDatagrams(0, func(mesh.Time, mesh.Datagram) {
			if handledCount++; handledCount > 1 {
				return
			}
			done := make(chan struct{})
			go func() { ports.Unbind(1); close(done) }()
			select {
			case <-done:
			case <-time.After(10 * time.Second):
				t.Error("Unbind waits for the handler")
			}
		})
	}
}
