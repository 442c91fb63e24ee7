package udp

import "testing"

func TestICMPErrorsAffectNoOtherDatagram(t *testing.T) {
	socket := listenGroup(t, loopbackOptions, nil, Queue{Blocking: true, ReportsQueueDrops: true})[0]
	closed := listenSocket(t, loopbackOptions)
	_ = closed.Close()
	refused, delivered := Message{Payload: []byte{1}, Remote: closed.LocalAddr()}, Message{Payload: []byte{2}, Remote: socket.LocalAddr()}
	for range 100 {
		// The first error is pending at a send, and the last at a read.
		sendMessages(t, socket, refused)
		sendMessages(t, socket, refused, refused, delivered, refused)
		if payload := receiveMessage(t, socket).Payload; len(payload) != 1 || payload[0] != 2 {
			t.Fatalf("payload %v, expected %v", payload, delivered.Payload)
		}
	}
	_ = socket.Control(func(descriptor int) error {
		if discardErrors(uintptr(descriptor)) {
			t.Error("errors remain queued, where they would fill the receive buffer")
		}
		return nil
	})
}
