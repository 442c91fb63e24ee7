package e2e

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/bpf"
	"golang.org/x/net/ipv4"
)

const (
	// The flows of a flowLoad differ in their source port and in the last byte of their destination, which has a socket of its own.
	loadPortCount, loadAddressCount = 60_000, 16
	firstLoadAddress                = 100
	loadBatchSize                   = 64
	loadTimeout                     = time.Second
	// The kernel forwards a request to the gateway's device in its sender's call, so one sender could not overload a gateway.
	loadSenderCount = 4
	// A request is a UDP datagram in an IPv4 packet of 64 bytes. It holds its index and its send time.
	requestSize, requestIndexOffset, requestTimeOffset = 44, 8, 12
)

// flowLoad sends UDP requests from the client's host through raw sockets, so that a flow needs no socket there.
type flowLoad struct {
	*testMesh
	senders  []*ipv4.PacketConn
	receiver *ipv4.PacketConn
}

func newFlowLoad(m *testMesh) *flowLoad {
	for index := range loadAddressCount {
		m.server.host.runScript("ip address add %s/24 dev lan", getLoadAddress(index))
		m.server.host.serveEchoAt(&net.UDPAddr{IP: getLoadAddress(index), Port: echoPort})
	}
	// The raw socket gets the replies. The filter keeps the kernel from answering each with an ICMP error.
	m.client.host.runScript("nft 'add table ip host; add chain ip host output { type filter hook output priority 0; }; %s'",
		"add rule ip host output icmp type destination-unreachable drop")
	l := &flowLoad{testMesh: m, receiver: m.client.host.openRawUDPSocket()}
	for range loadSenderCount {
		sender := m.client.host.openRawUDPSocket()
		dropAll, _ := bpf.RetConstant{}.Assemble() // fails for no value
		if err := sender.SetBPF([]bpf.RawInstruction{dropAll}); err != nil {
			m.tb.Fatal(err)
		}
		l.senders = append(l.senders, sender)
	}
	return l
}

func (n *namespace) openRawUDPSocket() (connection *ipv4.PacketConn) {
	n.runInside(func() error {
		socket, err := net.ListenIP("ip4:udp", nil)
		if err != nil {
			return err
		}
		n.tb.Cleanup(func() { _ = socket.Close() })
		connection = ipv4.NewPacketConn(socket)
		rawConn, _ := socket.SyscallConn() // fails only for a closed socket
		return rawConn.Control(enlargeReceiveBuffer)
	})
	return connection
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
func (l *flowLoad) sendRequests(count, ratePerSecond int, selectFlow func(index int) int) (roundTrips []time.Duration, sendDuration time.Duration) {
	roundTrips = make([]time.Duration, count)
	var receiving, sending sync.WaitGroup
	_ = l.receiver.SetReadDeadline(time.Time{})
	receiving.Go(func() { l.receiveReplies(roundTrips) })
	startTime := time.Now()
	getDueTime := func(index int) time.Time {
		return startTime.Add(time.Duration(index) * time.Second / time.Duration(ratePerSecond))
	}
	for firstIndex, sender := range l.senders {
		sending.Go(func() {
			for messages, index := newMessages(requestSize), firstIndex; index < count; {
				time.Sleep(time.Until(getDueTime(index)))
				batch := messages[:0]
				for now := time.Now(); index < count && len(batch) < loadBatchSize && !now.Before(getDueTime(index)); index += loadSenderCount {
					batch = messages[:len(batch)+1]
					writeRequest(&batch[len(batch)-1], now, index, selectFlow(index))
				}
				_, _ = sender.WriteBatch(batch, 0) // an error counts as loss
			}
		})
	}
	sending.Wait()
	sendDuration = time.Since(startTime)
	_ = l.receiver.SetReadDeadline(time.Now().Add(loadTimeout))
	receiving.Wait()
	return roundTrips, sendDuration
}

func writeRequest(message *ipv4.Message, now time.Time, index, flow int) {
	datagram := message.Buffers[0]
	binary.BigEndian.PutUint64(datagram, uint64(1024+flow/loadAddressCount%loadPortCount)<<48|echoPort<<32|requestSize<<16)
	binary.BigEndian.PutUint32(datagram[requestIndexOffset:], uint32(index))
	binary.BigEndian.PutUint64(datagram[requestTimeOffset:], uint64(now.UnixNano()))
	message.Addr = &net.IPAddr{IP: getLoadAddress(flow % loadAddressCount)}
}

// receiveReplies fills in roundTrips until the receiver's deadline.
func (l *flowLoad) receiveReplies(roundTrips []time.Duration) {
	for messages := newMessages(ipv4.HeaderLen + requestSize); ; {
		replyCount, err := l.receiver.ReadBatch(messages, 0)
		if err != nil {
			return
		}
		now := time.Now()
		for _, message := range messages[:replyCount] {
			datagram := message.Buffers[0][ipv4.HeaderLen:]
			index, sendTime := int(binary.BigEndian.Uint32(datagram[requestIndexOffset:])), int64(binary.BigEndian.Uint64(datagram[requestTimeOffset:]))
			if roundTrip := now.Sub(time.Unix(0, sendTime)); index < len(roundTrips) && roundTrip < loadTimeout {
				roundTrips[index] = roundTrip
			}
		}
	}
}

// measureRequests is sendRequests for loadDuration.
func (l *flowLoad) measureRequests(ratePerSecond int, selectFlow func(index int) int) figures {
	roundTrips, duration := l.sendRequests(int(loadDuration.Seconds())*ratePerSecond, ratePerSecond, selectFlow)
	offeredCount := len(roundTrips)
	roundTrips = slices.DeleteFunc(roundTrips, func(roundTrip time.Duration) bool { return roundTrip == 0 })
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		l.tb.Fatal("no request was answered")
	}
	seconds := max(duration, loadDuration).Seconds()
	return figures{
		"offered/s": float64(offeredCount) / seconds, "answered/s": float64(len(roundTrips)) / seconds,
		"p50-ms": 1e3 * roundTrips[len(roundTrips)/2].Seconds(), "p99-ms": 1e3 * roundTrips[len(roundTrips)*99/100].Seconds(),
	}
}

// openFlows sends one request of each of the first flowCount flows, slowly enough for every variant.
func (l *flowLoad) openFlows(flowCount int) {
	l.sendRequests(flowCount, 12_500, func(index int) int { return index })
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
