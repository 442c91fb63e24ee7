package e2e

import (
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	lineRoundTrip = 30 * time.Millisecond
	lineBuffer    = 200 * time.Millisecond
	// minGoodputShare is the least goodput with rate control, as a share of that without.
	minGoodputShare = 0.85
)

// connectToServer returns both ends of a TCP connection from the host of branch to bulkPort at the server's host.
func (m *testMesh) connectToServer(branch *testSite) (client, server net.Conn) {
	address := net.JoinHostPort(serverIPv4, fmt.Sprint(bulkPort))
	if m.bulkListener == nil {
		m.server.host.runInside(func() (err error) { m.bulkListener, err = net.Listen("tcp", address); return err })
		m.tb.Cleanup(func() { _ = m.bulkListener.Close() })
	}
	branch.host.runInside(func() (err error) { client, err = net.Dial("tcp", address); return err })
	m.server.host.runInside(func() (err error) { server, err = m.bulkListener.Accept(); return err })
	m.tb.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

// byteCounter is an io.Writer that discards its input.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// trafficSource starts traffic from the server to branch until the test ends, and returns the function that counts what has arrived.
type trafficSource func(m *testMesh, branch *testSite) (countReceived func() int64)

// newDownloadSource returns one TCP connection with the congestion control algorithm.
func newDownloadSource(algorithm string) trafficSource {
	return func(m *testMesh, branch *testSite) func() int64 {
		client, server := m.connectToServer(branch)
		socket, err := server.(syscall.Conn).SyscallConn()
		if err == nil {
			_ = socket.Control(func(descriptor uintptr) {
				err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
			})
		}
		if err != nil {
			m.tb.Skipf("this test requires the congestion control algorithm %s: %v", algorithm, err)
		}
		received := new(byteCounter)
		go func() { _, _ = io.Copy(received, client) }()
		go writeUntilClosed(server)
		return received.Load
	}
}

func writeUntilClosed(connection net.Conn) {
	for buffer, err := make([]byte, 1<<16), error(nil); err == nil; {
		_, err = connection.Write(buffer)
	}
}

// startSmallStream is a trafficSource of 74 kbit/s in each direction, under the default policy. It counts the echoes.
func startSmallStream(_ *testMesh, branch *testSite) func() int64 {
	const size = 156
	stream := branch.host.startStream(streamOptions{address: serverIPv4, port: businessPort, size: size, interval: 20 * time.Millisecond})
	return func() int64 { return int64(size * stream.countReplies()) }
}

// impairmentCase is an impairment that lower rates do not reduce.
type impairmentCase struct {
	name       string
	source     trafficSource
	addedDelay time.Duration // to the round trip
	loss       float64
	flapPeriod int // in seconds; the impairment is absent in the second half of each, unless that is 0
	// stallDuration is how long the branch's gateway is stopped every stallInterval seconds.
	stallDuration time.Duration
}

const stallInterval = 4

// stallDaemon stops the gateway's process for duration, and returns at once.
func (s *testSite) stallDaemon(duration time.Duration) {
	daemon := s.daemon.command.Process
	if err := daemon.Signal(syscall.SIGSTOP); err != nil {
		s.gateway.tb.Fatal(err)
	}
	time.AfterFunc(duration, func() { _ = daemon.Signal(syscall.SIGCONT) }) // fails only once the test has ended
}

// compareGoodput runs each case on two branches at once, of which one has no rate control, and returns the ratios of their goodputs.
func compareGoodput(tb testing.TB, lineRate units.Rate, cases []impairmentCase) (shares []float64) {
	const warmup, secondCount = 10 * time.Second, 35
	options := meshOptions{isFlooded: true, policies: []policy.Spec{newPortPolicy("bulk", 7, bulkPort)}}
	m := newLineMesh(tb, options, 2*len(cases), func(_ int, uplink *config.UplinkSpec) { uplink.Capacity = lineRate })
	branches := m.sites[clientSite:]
	var lines []*accessLine
	for index, branch := range branches {
		branch.settings["rate_control"] = fmt.Sprint(index%2 == 0)
		lines = append(lines, m.insertLine(branch, lineRates{lineRate, lineRate, lineBuffer}, lineConditions{roundTrip: lineRoundTrip}))
	}
	m.server.host.serveEcho(businessPort)
	m.startBranches()
	var counters []func() int64
	for index, branch := range branches {
		counters = append(counters, cases[index/2].source(m, branch))
	}
	time.Sleep(warmup)
	counts := make([][]int64, len(branches)) // by second
	for second, ticks := 0, time.Tick(time.Second); second <= secondCount; second++ {
		<-ticks
		for index, line := range lines {
			impairment, conditions := cases[index/2], lineConditions{roundTrip: lineRoundTrip}
			if impairment.flapPeriod == 0 || second%impairment.flapPeriod < impairment.flapPeriod/2 {
				conditions = lineConditions{lineRoundTrip + impairment.addedDelay, impairment.loss}
			}
			line.setConditions(conditions)
			if impairment.stallDuration != 0 && second%stallInterval == 0 {
				branches[index].stallDaemon(impairment.stallDuration)
			}
			counts[index] = append(counts[index], counters[index]())
		}
	}
	for index, impairment := range cases {
		with, without := counts[2*index], counts[2*index+1]
		referenceCount := float64(without[secondCount] - without[0])
		shares = append(shares, float64(with[secondCount]-with[0])/referenceCount)
		var percentages []int64
		for second := range secondCount {
			percentages = append(percentages, 100*secondCount*(with[second+1]-with[second])/max(int64(referenceCount), 1))
		}
		tb.Logf("%s: %.0f%% of %.2f Mbit/s; by second %v", impairment.name, 100*shares[index], 8*referenceCount/secondCount/1e6, percentages)
	}
	return shares
}

var impairmentCases = []impairmentCase{
	{name: "CUBIC, 20 ms longer", source: newDownloadSource("cubic"), addedDelay: 20 * time.Millisecond},
	{name: "CUBIC, 80 ms longer", source: newDownloadSource("cubic"), addedDelay: 80 * time.Millisecond},
	{name: "CUBIC, 20 ms longer for 5 s in 10", source: newDownloadSource("cubic"), addedDelay: 20 * time.Millisecond, flapPeriod: 10},
	{name: "BBR, 1% loss", source: newDownloadSource("bbr"), loss: 0.01},
	{name: "74 kbit/s, 15% loss", source: startSmallStream, loss: 0.15},
}

func TestImpairmentThatIsNotCongestionCostsLittleGoodput(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for a minute")
	}
	t.Parallel()
	for index, share := range compareGoodput(t, 10*units.Mbit, impairmentCases) {
		if !(share >= minGoodputShare) {
			t.Errorf("%s: %.2f of the goodput without rate control, expected at least %v", impairmentCases[index].name, share, minGoodputShare)
		}
	}
}

// BenchmarkGoodputUnderImpairments has more cases than the test, on a faster line.
func BenchmarkGoodputUnderImpairments(b *testing.B) {
	cubic, bbr := newDownloadSource("cubic"), newDownloadSource("bbr")
	shares := compareGoodput(b, 20*units.Mbit, slices.Concat(impairmentCases, []impairmentCase{
		{name: "CUBIC, no impairment", source: cubic},
		{name: "CUBIC, 12 ms longer", source: cubic, addedDelay: 12 * time.Millisecond},
		{name: "CUBIC, 40 ms longer", source: cubic, addedDelay: 40 * time.Millisecond},
		{name: "CUBIC, 200 ms longer", source: cubic, addedDelay: 200 * time.Millisecond},
		{name: "CUBIC, 80 ms longer for 5 s in 10", source: cubic, addedDelay: 80 * time.Millisecond, flapPeriod: 10},
		{name: "CUBIC, 30 ms longer for 1 s in 2", source: cubic, addedDelay: 30 * time.Millisecond, flapPeriod: 2},
		{name: "BBR, 28 ms longer", source: bbr, addedDelay: 28 * time.Millisecond},
		{name: "BBR, 0.3% loss", source: bbr, loss: 0.003},
		{name: "BBR, 5% loss", source: bbr, loss: 0.05},
		{name: "BBR, 3% loss and 60 ms longer", source: bbr, loss: 0.03, addedDelay: 60 * time.Millisecond},
		{name: "CUBIC, 1% loss", source: cubic, loss: 0.01},
		{name: "CUBIC, stalls of 100 ms", source: cubic, stallDuration: 100 * time.Millisecond},
		{name: "CUBIC, stalls of 1 s", source: cubic, stallDuration: time.Second},
	}))
	b.ReportMetric(slices.Min(shares), "least-share")
}
