package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/ipv4"
)

const (
	// The flows of a flowLoad differ in their source port and in the last byte of their destination, which has a socket of its own.
	loadPortCount, loadAddressCount = 60_000, 16
	firstLoadAddress                = 100
	loadBatchSize                   = 64
	loadTimeout                     = time.Second
)

// flowLoad sends UDP requests from the client's host through a raw socket, so that a flow needs no socket there.
type flowLoad struct {
	*testMesh
	socket    *ipv4.PacketConn
	flowCount int // that measureNewFlows has opened
}

// startFlowLoad keeps the runtime directories on a tmpfs, as a deployment does.
func startFlowLoad(b *testing.B) *flowLoad {
	l := &flowLoad{testMesh: newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity)})}
	for _, site := range []*testSite{l.client, l.server} {
		directory, err := os.MkdirTemp("/dev/shm", "pathmesh-")
		if err != nil {
			b.Skip(err)
		}
		b.Cleanup(func() { _ = os.RemoveAll(directory) })
		site.settings["runtime_directory"] = directory
	}
	for index := range loadAddressCount {
		l.server.host.runScript("ip address add %s/24 dev lan", getLoadAddress(index))
		l.server.host.serveEchoAt(&net.UDPAddr{IP: getLoadAddress(index), Port: echoPort})
	}
	l.client.host.runScript("nft 'add table ip host; add chain ip host output { type filter hook output priority 0; }; %s'",
		"add rule ip host output icmp type destination-unreachable drop")
	l.client.host.runInside(func() error {
		socket, err := net.ListenIP("ip4:udp", nil)
		if err != nil {
			return err
		}
		b.Cleanup(func() { _ = socket.Close() })
		l.socket = ipv4.NewPacketConn(socket)
		rawConn, _ := socket.SyscallConn() // fails only for a closed socket
		return rawConn.Control(enlargeReceiveBuffer)
	})
	l.startDaemons()
	return l
}

func getLoadAddress(index int) net.IP {
	return net.IPv4(10, 0, serverSite, byte(firstLoadAddress+index))
}

func newMessages(size int) []ipv4.Message {
	messages := make([]ipv4.Message, loadBatchSize)
	for index := range messages {
		messages[index].Buffers = [][]byte{make([]byte, size)}
	}
	return messages
}

// sendRequests sends count requests at ratePerSecond, whatever the replies, and returns their round trips, or 0 for none within loadTimeout.
func (l *flowLoad) sendRequests(count, ratePerSecond int, selectFlow func(index int) int) []time.Duration {
	const datagramSize, indexOffset, timeOffset = 44, 8, 12
	roundTrips, startTime, isDone := make([]time.Duration, count), time.Now(), make(chan struct{})
	_ = l.socket.SetReadDeadline(time.Time{})
	go func() {
		defer close(isDone)
		for messages := newMessages(ipv4.HeaderLen + datagramSize); ; {
			replyCount, err := l.socket.ReadBatch(messages, 0)
			if err != nil {
				return
			}
			for _, message := range messages[:replyCount] {
				datagram := message.Buffers[0][ipv4.HeaderLen:]
				index, sendTime := int(binary.BigEndian.Uint32(datagram[indexOffset:])), int64(binary.BigEndian.Uint64(datagram[timeOffset:]))
				if roundTrip := time.Since(time.Unix(0, sendTime)); index < count && roundTrip < loadTimeout {
					roundTrips[index] = roundTrip
				}
			}
		}
	}()
	for messages, sentCount := newMessages(datagramSize), 0; sentCount < count; {
		time.Sleep(time.Duration(sentCount)*time.Second/time.Duration(ratePerSecond) - time.Since(startTime))
		batch := messages[:max(1, min(loadBatchSize, count-sentCount, int(time.Since(startTime).Seconds()*float64(ratePerSecond))-sentCount))]
		for index := range batch {
			flow, datagram := selectFlow(sentCount), batch[index].Buffers[0]
			binary.BigEndian.PutUint64(datagram, uint64(1024+flow/loadAddressCount%loadPortCount)<<48|echoPort<<32|datagramSize<<16)
			binary.BigEndian.PutUint32(datagram[indexOffset:], uint32(sentCount))
			binary.BigEndian.PutUint64(datagram[timeOffset:], uint64(time.Now().UnixNano()))
			batch[index].Addr, sentCount = &net.IPAddr{IP: getLoadAddress(flow % loadAddressCount)}, sentCount+1
		}
		_, _ = l.socket.WriteBatch(batch, 0) // an error counts as loss
	}
	_ = l.socket.SetReadDeadline(time.Now().Add(loadTimeout))
	<-isDone
	return roundTrips
}

// readUsage returns the resident bytes of the client's gateway, and those that it has written to disks.
func (l *flowLoad) readUsage() (memorySize, writtenSize float64) {
	directory, err := procfs.NewProc(l.client.daemon.command.Process.Pid)
	if err != nil {
		l.tb.Fatal(err)
	}
	status, _ := directory.Stat()
	counters, _ := directory.IO()
	return float64(status.ResidentMemory()), float64(counters.WriteBytes)
}

func (l *flowLoad) measureNewFlows(count, ratePerSecond int) figures {
	initialMemorySize, initialWrittenSize := l.readUsage()
	startTime, firstFlow := time.Now(), l.flowCount
	roundTrips := l.sendRequests(count, ratePerSecond, func(index int) int { return firstFlow + index })
	seconds := (time.Since(startTime) - loadTimeout).Seconds()
	roundTrips = slices.DeleteFunc(roundTrips, func(roundTrip time.Duration) bool { return roundTrip == 0 })
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		l.tb.Fatal("no request was answered")
	}
	memorySize, writtenSize := l.readUsage()
	l.flowCount += count
	return figures{
		"offered/s": float64(count) / seconds, "answered/s": float64(len(roundTrips)) / seconds,
		"p50-ms": 1e3 * roundTrips[len(roundTrips)/2].Seconds(), "p99-ms": 1e3 * roundTrips[len(roundTrips)*99/100].Seconds(),
		"memory-B/flow": (memorySize - initialMemorySize) / float64(count), "disk-B/flow": (writtenSize - initialWrittenSize) / float64(count),
	}
}

// BenchmarkNewFlows offers a request of a new flow at fixed rates for three seconds. Use -benchtime 1x and -count.
func BenchmarkNewFlows(b *testing.B) {
	for _, rate := range []int{40, 25_000, 65_000, 130_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			l := startFlowLoad(b)
			for b.Loop() {
				for unit, value := range l.measureNewFlows(3*rate, rate) {
					b.ReportMetric(value, unit)
				}
			}
		})
	}
}

// BenchmarkRestartUnderFlows measures the time from the crash of a branch's gateway with 100,000 flows on lines of 10 Mbit/s
// to the last of a uniform sample of their requests that gets no reply.
func BenchmarkRestartUnderFlows(b *testing.B) {
	const flowCount, sampleRate, sampleSeconds, stride = 100_000, 2000, 10, 7919
	l := startFlowLoad(b)
	l.measureNewFlows(flowCount, 12_500)
	for _, uplink := range []string{"mpls", "isp"} {
		const limit = "tc qdisc add dev %s root tbf rate 10mbit burst 70000 latency 50ms"
		l.client.gateway.runScript(limit, uplink)
		l.underlay.runScript(limit, fmt.Sprint(uplink, clientSite))
	}
	var outages []float64
	for b.Loop() {
		l.restartDaemon(l.client)
		roundTrips := l.sendRequests(sampleRate*sampleSeconds, sampleRate, func(index int) int { return index * stride % flowCount })
		slices.Reverse(roundTrips)
		outage := 0.0
		if index := slices.Index(roundTrips, 0); index >= 0 {
			outage = float64(len(roundTrips)-index) / sampleRate
		}
		outages = append(outages, outage)
	}
	reportMedian(b, outages, "outage-s")
}
