package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// replyTimeout is how long a stream waits for its last replies.
const replyTimeout = 2 * time.Second

// newPortPolicy returns a policy for the flows to port.
func newPortPolicy(name string, priority int, port uint16) policy.Spec {
	match := &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: port, Last: port}}}
	return policy.Spec{Name: name, Priority: &priority, Match: match}
}

func (s *testSite) getName() string { return fmt.Sprintf("site-%d", s.id) }

// getHostAddress returns the IPv4 address of the site's first host.
func (s *testSite) getHostAddress() string { return fmt.Sprintf("10.%d.%d.2", s.subnet, s.id) }

// connectAPI returns a client of the site's gateway.
func (s *testSite) connectAPI() *client.Client {
	api := client.New(s.directory + "/run/api.sock")
	s.gateway.tb.Cleanup(api.Close)
	return api
}

// sumMetrics adds the gateway's series whose name and labels start with "pathmesh_" and prefix.
func (s *testSite) sumMetrics(prefix string) int {
	return sumSeries(s.fetchMetrics(), "pathmesh_"+prefix)
}

func sumSeries(metrics, prefix string) (sum int) {
	for line := range strings.Lines(metrics) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += int(value)
		}
	}
	return sum
}

// logDrops logs the forwarders' drop counters if the test has failed or is verbose.
func (m *testMesh) logDrops() {
	if !m.tb.Failed() && !testing.Verbose() {
		return
	}
	for _, site := range m.sites[1:] {
		for line := range strings.Lines(site.fetchMetrics()) {
			if strings.HasPrefix(line, "pathmesh_forwarder_drops_total") && !strings.HasSuffix(line, " 0\n") {
				m.tb.Logf("%s: %s", site.getName(), line)
			}
		}
	}
}

// listenUDP returns a socket on all addresses of the namespace.
func (n *namespace) listenUDP(port int) *net.UDPConn { return n.listenUDPAt(&net.UDPAddr{Port: port}) }

func (n *namespace) listenUDPAt(address *net.UDPAddr) (socket *net.UDPConn) {
	n.runInside(func() (err error) { socket, err = net.ListenUDP("udp", address); return err })
	n.tb.Cleanup(func() { _ = socket.Close() })
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(enlargeReceiveBuffer)
	}
	return socket
}

// enlargeReceiveBuffer keeps a socket from dropping while the test's own process waits for a CPU.
func enlargeReceiveBuffer(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 8<<20)
}

// serveEcho returns every UDP datagram to port to its sender.
func (n *namespace) serveEcho(port int) { n.serveEchoAt(&net.UDPAddr{Port: port}) }

func (n *namespace) serveEchoAt(address *net.UDPAddr) {
	socket := n.listenUDPAt(address)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], source)
		}
	}()
}

// streamOptions describes UDP datagrams to an echo server.
type streamOptions struct {
	address            string
	port               int
	size               int // of the UDP payload
	interval           time.Duration
	allowFragmentation bool // clears DF
	trafficClass       int  // of the requests, over IPv4
}

// echoStream is one UDP flow that measures its round trips.
type echoStream struct {
	stopSignal chan struct{}
	sending    sync.WaitGroup
	sentCount  int

	mutex          sync.Mutex
	roundTrips     []time.Duration // of the first reply to each datagram
	duplicateCount int
	lastReplyTime  time.Time
	longestGap     time.Duration // between two such replies
}

func (n *namespace) startStream(options streamOptions) *echoStream {
	mode := unix.IP_PMTUDISC_DO
	if options.allowFragmentation {
		mode = unix.IP_PMTUDISC_DONT
	}
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			enlargeReceiveBuffer(descriptor)
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_TOS, options.trafficClass)
			// Only the option of the socket's family succeeds. Both have the same values.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_MTU_DISCOVER, mode)
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, mode)
		})
	}}
	var connection net.Conn
	n.runInside(func() (err error) {
		connection, err = dialer.Dial("udp", netip.AddrPortFrom(netip.MustParseAddr(options.address), uint16(options.port)).String())
		return err
	})
	stream, startTime := &echoStream{stopSignal: make(chan struct{})}, time.Now()
	stream.sending.Go(func() { stream.sendDatagrams(connection, options, startTime) })
	go stream.receiveReplies(connection, options.size, startTime)
	n.tb.Cleanup(func() { _ = connection.Close() })
	return stream
}

func (s *echoStream) sendDatagrams(connection net.Conn, options streamOptions, startTime time.Time) {
	for payload, ticks := make([]byte, options.size), time.Tick(options.interval); ; {
		binary.BigEndian.PutUint64(payload, uint64(time.Since(startTime)))
		if _, err := connection.Write(payload); isClosedError(err) {
			return
		}
		s.sentCount++ // any other error counts as loss
		select {
		case <-ticks:
		case <-s.stopSignal:
			return
		}
	}
}

func (s *echoStream) receiveReplies(connection net.Conn, expectedSize int, startTime time.Time) {
	isAnswered := make(map[time.Duration]bool) // by send time
	for buffer := make([]byte, 1<<16); ; {
		size, err := connection.Read(buffer)
		if isClosedError(err) {
			return
		}
		if size == expectedSize {
			sendTime := time.Duration(binary.BigEndian.Uint64(buffer))
			s.mutex.Lock()
			if isAnswered[sendTime] {
				s.duplicateCount++
			} else {
				isAnswered[sendTime], s.roundTrips = true, append(s.roundTrips, time.Since(startTime)-sendTime)
				if len(s.roundTrips) > 1 {
					s.longestGap = max(s.longestGap, time.Since(s.lastReplyTime))
				}
				s.lastReplyTime = time.Now()
			}
			s.mutex.Unlock()
		}
	}
}

func isClosedError(err error) bool { return errors.Is(err, net.ErrClosed) }

func (s *echoStream) countReplies() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.roundTrips)
}

func (s *echoStream) getLongestGap() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.longestGap
}

type streamResult struct {
	SentCount, LostCount, DuplicateCount int
	MedianRoundTrip, P99RoundTrip        time.Duration
}

func (r streamResult) String() string {
	return fmt.Sprintf("%d of %d datagrams lost, %d duplicated, median round trip %v",
		r.LostCount, r.SentCount, r.DuplicateCount, r.MedianRoundTrip)
}

func (s *echoStream) stopSending() {
	close(s.stopSignal)
	s.sending.Wait()
}

// finishStream stops sending and waits for the outstanding replies.
func (s *echoStream) finishStream() streamResult {
	s.stopSending()
	for deadline := time.Now().Add(replyTimeout); s.countReplies() < s.sentCount && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := streamResult{SentCount: s.sentCount, LostCount: s.sentCount - len(s.roundTrips), DuplicateCount: s.duplicateCount}
	if len(s.roundTrips) > 0 {
		sorted := slices.Sorted(slices.Values(s.roundTrips))
		result.MedianRoundTrip, result.P99RoundTrip = sorted[len(sorted)/2], sorted[len(sorted)*99/100]
	}
	return result
}

// measureStream runs a stream for duration.
func (n *namespace) measureStream(options streamOptions, duration time.Duration) streamResult {
	stream := n.startStream(options)
	time.Sleep(duration)
	return stream.finishStream()
}

// newVoiceOptions returns a stream of 100 small datagrams a second under the policy "voice".
func newVoiceOptions(address string) streamOptions {
	return streamOptions{address: address, port: voicePort, size: 160, interval: 10 * time.Millisecond}
}
