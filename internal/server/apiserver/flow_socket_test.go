package apiserver

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func newSocketPair(t *testing.T) (socket *streamSocket, peer *os.File) {
	t.Helper()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	file, peer := os.NewFile(uintptr(descriptors[0]), "socket"), os.NewFile(uintptr(descriptors[1]), "peer")
	defer file.Close()
	t.Cleanup(func() { _ = peer.Close() })
	connection, err := net.FileConn(file)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if socket, err = newStreamSocket(connection); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(socket.Close)
	return socket, peer
}

func TestStreamSocketWritesBeyondItsBufferUntilItIsClosed(t *testing.T) {
	socket, peer := newSocketPair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // It never fails.
	results := make(chan error)
	for _, transfer := range []func() (int, error){
		func() (int, error) { return socket.Write(sent) },
		func() (int, error) { return socket.Read(make([]byte, 1)) },
	} {
		go func() {
			_, err := transfer()
			results <- err
		}()
	}
	received := make([]byte, 4<<20)
	if _, err := io.ReadFull(peer, received); err != nil || !bytes.HasPrefix(sent, received) {
		t.Errorf("error %v or other data, expected the first %d bytes that were sent", err, len(received))
	}
	socket.Close()
	if firstErr, secondErr := <-results, <-results; firstErr == nil || secondErr == nil {
		t.Errorf("errors %v and %v, expected Close to interrupt the read and the write", firstErr, secondErr)
	}
}
