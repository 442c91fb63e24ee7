package udp

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var loopbackOptions = Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferSize: 1 << 20}

// listenGroup closes the sockets after 10 s, so that a missing datagram fails the test instead of blocking it.
func listenGroup(t testing.TB, options Options, classify func(byte) int, queues ...Queue) []*Socket {
	t.Helper()
	sockets, err := ListenGroup(options, queues, classify)
	if errors.Is(err, unix.EAFNOSUPPORT) {
		t.Skip("the kernel does not support IPv6")
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, socket := range sockets {
		timer := time.AfterFunc(10*time.Second, func() { _ = socket.Close() })
		t.Cleanup(func() { timer.Reset(0) })
	}
	return sockets
}

func listenSocket(t testing.TB, options Options) *Socket {
	t.Helper()
	return listenGroup(t, options, nil, Queue{Blocking: true})[0]
}

func sendMessages(t *testing.T, socket *Socket, messages ...Message) {
	t.Helper()
	writer := socket.NewWriter(8)
	for _, message := range messages {
		writer.WriteCopy(message)
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
}

func receiveMessage(t *testing.T, socket *Socket) Message {
	t.Helper()
	messages, err := socket.NewReader(1, MaxCoalescedSize).Read()
	if err != nil {
		t.Fatal(err)
	}
	return messages[0]
}

func TestGroupDemultiplexesByFirstByte(t *testing.T) {
	classify := func(firstByte byte) int { return int(firstByte) / 5 % 3 }
	queue := Queue{Blocking: true}
	group := listenGroup(t, loopbackOptions, classify, queue, queue, queue)
	sender := listenSocket(t, loopbackOptions)
	for value := range 256 {
		payload := []byte{byte(value), 1}
		sendMessages(t, sender, Message{Payload: payload, Remote: group[0].LocalAddr()})
		message := receiveMessage(t, group[classify(byte(value))])
		if !bytes.Equal(message.Payload, payload) || message.Remote != sender.LocalAddr() {
			t.Fatalf("received %v from %s, expected %v from %s", message.Payload, message.Remote, payload, sender.LocalAddr())
		}
	}
}

// ListenGroup calls classify after it has bound the sockets and before it attaches the selector.
func TestGroupDiscardsDatagramsThatPrecedeItsSelector(t *testing.T) {
	sender, probe := listenSocket(t, loopbackOptions), listenSocket(t, loopbackOptions)
	options := Options{Address: probe.LocalAddr()}
	_ = probe.Close()
	classify := func(firstByte byte) int {
		if firstByte < 2 {
			sendMessages(t, sender, Message{Payload: []byte{firstByte, 0}, Remote: options.Address})
		}
		return int(firstByte & 1)
	}
	sockets, err := ListenGroup(options, []Queue{{Blocking: true}, {Blocking: true}}, classify)
	if errors.Is(err, unix.EADDRINUSE) {
		t.Skip("another process took the port")
	} else if err != nil {
		t.Fatal(err)
	}
	for index, socket := range sockets {
		defer socket.Close()
		expected := []byte{byte(index), 1}
		sendMessages(t, sender, Message{Payload: expected, Remote: options.Address})
		if message := receiveMessage(t, socket); !bytes.Equal(message.Payload, expected) {
			t.Errorf("socket %d received %v, expected %v", index, message.Payload, expected)
		}
	}
}

func TestGroupRefusesPortOfAnotherGroup(t *testing.T) {
	classify := func(firstByte byte) int { return int(firstByte >> 7) }
	group := listenGroup(t, loopbackOptions, classify, Queue{}, Queue{})
	if _, err := ListenGroup(Options{Address: group[0].LocalAddr()}, []Queue{{}, {}}, classify); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("error %v, expected EADDRINUSE", err)
	}
}

func TestReplyLeavesFromAddressThatRequestReached(t *testing.T) {
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(wildcard, func(t *testing.T) {
			server := listenSocket(t, Options{Address: netip.MustParseAddrPort(wildcard), Interface: "lo", StickySource: true})
			client := listenSocket(t, loopbackOptions)
			for _, address := range []string{"127.0.0.7", "127.0.0.9"} {
				target := netip.AddrPortFrom(netip.MustParseAddr(address), server.LocalAddr().Port())
				sendMessages(t, client, Message{Payload: []byte("request"), Remote: target})
				sendMessages(t, server, Message{Payload: []byte("reply"), Remote: receiveMessage(t, server).Remote})
				if reply := receiveMessage(t, client); reply.Remote != target {
					t.Errorf("reply source %s, expected %s", reply.Remote, target)
				}
			}
		})
	}
}

func TestSourceTableIsBounded(t *testing.T) {
	table, local := newSourceTable(), netip.MustParseAddr("127.0.0.1")
	for index := range 3 * maxSourceCount {
		table.setSource(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(index >> 16)}), uint16(index)), local)
	}
	if entryCount := len(table.current) + len(table.previous); entryCount != 2*maxSourceCount {
		t.Errorf("%d entries, expected %d", entryCount, 2*maxSourceCount)
	}
}

func TestRefusedMessageDoesNotAffectItsBatch(t *testing.T) {
	sender, receiver := listenSocket(t, loopbackOptions), listenSocket(t, loopbackOptions)
	writer := sender.NewWriter(8)
	for _, payload := range [][]byte{[]byte("first"), make([]byte, MaxSegmentedSize+1), []byte("last")} {
		writer.WriteCopy(Message{Payload: payload, Remote: receiver.LocalAddr()})
	}
	if err := writer.Flush(); !errors.Is(err, unix.EMSGSIZE) || writer.DropCount() != 1 {
		t.Errorf("error %v and %d drops, expected EMSGSIZE and 1 drop", err, writer.DropCount())
	}
	for _, expected := range []string{"first", "last"} {
		if payload := receiveMessage(t, receiver).Payload; string(payload) != expected {
			t.Errorf("payload %q, expected %q", payload, expected)
		}
	}
}

func TestReaderDiscardsOversizedPayload(t *testing.T) {
	socket := listenSocket(t, loopbackOptions)
	reader := socket.NewReader(4, 100)
	for size, expectedSize := range map[int]int{100: 100, 101: 0} {
		sendMessages(t, socket, Message{Payload: make([]byte, size), Remote: socket.LocalAddr()})
		if messages, err := reader.Read(); err != nil || len(messages[0].Payload) != expectedSize {
			t.Errorf("size %d: messages %v (error %v), expected %d bytes", size, messages, err, expectedSize)
		}
	}
}

func TestSegmentationOffload(t *testing.T) {
	sender := listenSocket(t, loopbackOptions)
	coalescing := listenSocket(t, Options{Address: loopbackOptions.Address, Coalesce: true})
	sendMessages(t, sender,
		Message{Payload: make([]byte, 250), SegmentSize: 100, Remote: sender.LocalAddr()},
		Message{Payload: make([]byte, 250), SegmentSize: 100, Remote: coalescing.LocalAddr()})
	for _, expectedSize := range []int{100, 100, 50} {
		if size := len(receiveMessage(t, sender).Payload); size != expectedSize {
			t.Errorf("datagram size %d, expected %d", size, expectedSize)
		}
	}
	if message := receiveMessage(t, coalescing); len(message.Payload) != 250 || message.SegmentSize != 100 {
		t.Errorf("%d bytes in segments of %d, expected 250 in segments of 100", len(message.Payload), message.SegmentSize)
	}
}

func TestDropCountIncludesBufferOverflow(t *testing.T) {
	socket := listenSocket(t, Options{Address: loopbackOptions.Address, BufferSize: 4096})
	for range 100 {
		sendMessages(t, socket, Message{Payload: make([]byte, 1000), Remote: socket.LocalAddr()})
	}
	if dropCount, err := socket.ReadDropCount(); err != nil || dropCount == 0 || dropCount >= 100 {
		t.Errorf("drop count %d (error %v), expected 1 to 99", dropCount, err)
	}
}

func TestCloseUnblocksRead(t *testing.T) {
	socket := listenSocket(t, loopbackOptions)
	time.AfterFunc(10*time.Millisecond, func() { _ = socket.Close() })
	if _, err := socket.NewReader(1, 100).Read(); !errors.Is(err, os.ErrClosed) {
		t.Errorf("error %v, expected os.ErrClosed", err)
	}
}

// newEchoFunction returns a function that sends batchSize datagrams to a socket and reads them back.
func newEchoFunction(t testing.TB, batchSize int) func() {
	options := loopbackOptions
	options.Timestamps = true
	socket := listenGroup(t, options, nil, Queue{})[0]
	reader, writer := socket.NewReader(batchSize, 1500), socket.NewWriter(batchSize)
	message := Message{Payload: make([]byte, 64), Remote: socket.LocalAddr()}
	return func() {
		for range batchSize {
			writer.WriteCopy(message)
		}
		if _, err := reader.ReadQueued(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestIODoesNotAllocate(t *testing.T) {
	if allocationCount := testing.AllocsPerRun(100, newEchoFunction(t, 8)); allocationCount != 0 {
		t.Errorf("%v allocations per batch, expected 0", allocationCount)
	}
}

func BenchmarkSendAndReceive32Datagrams(b *testing.B) {
	echoBatch := newEchoFunction(b, 32)
	for b.Loop() {
		echoBatch()
	}
}
