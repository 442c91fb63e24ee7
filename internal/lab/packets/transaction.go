package packets

import (
	"context"
	"io"
	"net"
)

// transactionMessageSize is the size of a request and of a response: that of a card authorization.
const transactionMessageSize = 256

// requestTransaction sends the request and records when the whole response has arrived. It closes conn.
func (e *Endpoints) requestTransaction(s *session, conn *net.TCPConn) {
	defer closeWithSession(s, conn)()
	var message [transactionMessageSize]byte
	if _, err := conn.Write(message[:]); err != nil {
		return
	}
	if _, err := io.ReadFull(conn, message[:]); err == nil {
		s.recordCompletion(e.now())
	}
}

// serveTransaction answers the request. It leaves the close to the client, because a close discards unacknowledged data.
func serveTransaction(s *session, conn *net.TCPConn) {
	defer closeWithSession(s, conn)()
	var message [transactionMessageSize]byte
	for {
		if _, err := io.ReadFull(conn, message[:]); err != nil {
			return
		}
		if _, err := conn.Write(message[:]); err != nil {
			return
		}
	}
}

// closeWithSession closes conn, which ends its pending reads and writes, when s ends or the returned function is called.
func closeWithSession(s *session, conn *net.TCPConn) func() {
	stop := context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	return func() {
		stop()
		_ = conn.Close()
	}
}
