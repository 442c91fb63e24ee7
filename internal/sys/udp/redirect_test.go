package udp

import (
	"bytes"
	"sync/atomic"
	"testing"
)

// Loopback delivers a segmented message whole, as GRO does on a physical interface.
func TestCoalescedDatagramsReachTheSocketOfTheirClass(t *testing.T) {
	var redirectCount atomic.Int32
	options := Options{Address: loopbackOptions.Address, Coalesce: true}
	group := listenGroup(t, options, func(firstByte byte) int { return int(min(firstByte, 2)) },
		Queue{Blocking: true}, Queue{OnRedirect: func() { redirectCount.Add(1) }}, Queue{Blocking: true})
	sender := listenSocket(t, loopbackOptions)
	blockedRead := make(chan []Message)
	go func() {
		messages, _ := group[2].NewReader(4, MaxCoalescedSize).Read()
		blockedRead <- messages
	}()
	sendMessages(t, sender, Message{Payload: []byte{0, 10, 1, 11, 2, 12, 0, 13, 1}, SegmentSize: 2, Remote: group[0].LocalAddr()})

	reader := group[0].NewReader(4, MaxCoalescedSize)
	first, _ := reader.Read()
	second, _ := group[1].NewReader(4, MaxCoalescedSize).ReadQueued()
	received := [][]Message{first, second, <-blockedRead}
	for class, expected := range [][][]byte{{{0, 10}, {0, 13}}, {{1, 11}, {1}}, {{2, 12}}} {
		if len(received[class]) != len(expected) {
			t.Fatalf("socket %d received %v, expected %v", class, received[class], expected)
		}
		for index, message := range received[class] {
			if !bytes.Equal(message.Payload, expected[index]) || message.Remote != sender.LocalAddr() {
				t.Errorf("socket %d received %v from %s, expected %v", class, message.Payload, message.Remote, expected[index])
			}
		}
	}
	if !reader.HasReceivedOtherClass() || redirectCount.Load() != 1 {
		t.Errorf("HasReceivedOtherClass %t after %d calls of OnRedirect, expected true and 1",
			reader.HasReceivedOtherClass(), redirectCount.Load())
	}
}

func TestRedirectedDatagramsAreBoundedAndCounted(t *testing.T) {
	socket := listenGroup(t, loopbackOptions, nil, Queue{})[0]
	const capacity, excessCount = maxRedirectedSize / 1024, 5
	for range capacity + excessCount {
		socket.queueRedirected(Message{Payload: make([]byte, 1024-redirectOverhead)})
	}
	messages, _ := socket.NewReader(1, MaxCoalescedSize).ReadQueued()
	if dropCount, _ := socket.ReadDropCount(); len(messages) != capacity || dropCount != excessCount {
		t.Errorf("%d messages and %d drops, expected %d and %d", len(messages), dropCount, capacity, excessCount)
	}
}
