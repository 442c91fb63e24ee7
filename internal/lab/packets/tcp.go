package packets

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
)

const (
	// congestionControl is the default of Linux, Windows and macOS, whatever the default of this machine is.
	congestionControl = "cubic"
	// reconnectInterval is the time from a failed connection to the next attempt.
	reconnectInterval = time.Second

	// tcpOverhead is a segment's IPv4 and TCP headers, with timestamps, and its encapsulation.
	tcpOverhead = 52 + tunnelOverhead
	// tcpPayloadSize is that of a full segment.
	tcpPayloadSize = forwarder.DefaultMTU - 52
	// tcpWireSize is the load on the underlay for each full segment: the segment and, as both
	// directions send equally, one acknowledgement, since a slow flow's delayed ACK timer expires between segments.
	tcpWireSize = tcpPayloadSize + 2*tcpOverhead

	writeSize = 16 * tcpPayloadSize
)

// configureSocket sets the options of a TCP socket. Accepted sockets inherit them from the listener.
func configureSocket(_, _ string, conn syscall.RawConn) (optionErr error) {
	err := conn.Control(func(rawDescriptor uintptr) {
		descriptor := int(rawDescriptor)
		optionErr = errors.Join(
			unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl),
			unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeSize),
			// A closed socket sends nothing more, so it neither loads the links nor keeps its namespace alive.
			unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		)
	})
	if err := errors.Join(err, optionErr); err != nil {
		return fmt.Errorf("configure a TCP socket for congestion control %s: %w", congestionControl, err)
	}
	return nil
}

func listenTCP() (*net.TCPListener, error) {
	configuration := net.ListenConfig{Control: configureSocket, KeepAlive: -1}
	configuration.SetMultipathTCP(false)
	listener, err := configuration.Listen(context.Background(), "tcp4", fmt.Sprintf(":%d", serverPort))
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// acceptConnections serves a host's TCP flows until its listener is closed.
func (e *Endpoints) acceptConnections(h *host) {
	for {
		conn, err := h.listener.AcceptTCP()
		if err != nil {
			e.cancel(fmt.Errorf("accept a TCP flow: %w", err)) // no effect after Close
			return
		}
		id, _ := DecodeClient(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
		if f := e.findFlow(id); f != nil {
			e.connections.Go(func() { e.serveConnection(f.session.Load(), conn) })
		} else {
			_ = conn.Close()
		}
	}
}

func (e *Endpoints) serveConnection(s *session, conn *net.TCPConn) {
	if s.Pattern.IsTransaction {
		serveTransaction(s, conn)
	} else {
		e.exchangeData(s, conn, forward)
	}
}

// configureClientSocket also sets the flow's DSCP, which the server's kernel reflects.
func (s *session) configureClientSocket(network, address string, conn syscall.RawConn) (optionErr error) {
	err := conn.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_TOS, int(s.getTrafficClass()))
	})
	return errors.Join(err, optionErr, configureSocket(network, address, conn))
}

// runClient keeps a TCP flow connected until its session ends, or its transaction is complete.
func (e *Endpoints) runClient(h *host, s *session) {
	tuple := s.Tuple()
	dialer := net.Dialer{Control: s.configureClientSocket, KeepAlive: -1}
	for s.isActive() && !s.isComplete.Load() {
		var conn *net.TCPConn
		err := h.namespace.Run(func() (err error) {
			conn, err = dialer.DialTCP(s.ctx, "tcp4", tuple.Source, tuple.Destination)
			return err
		})
		switch {
		case err == nil && s.Pattern.IsTransaction:
			e.requestTransaction(s, conn)
		case err == nil:
			e.exchangeData(s, conn, reverse)
		case errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE):
			e.cancel(fmt.Errorf("connect a TCP flow; raise ulimit -n: %w", err))
		}
		select {
		case <-time.After(reconnectInterval):
		case <-s.ctx.Done():
		}
	}
}

// exchangeData sends as much as the flow's rate and the congestion window allow, and counts
// what it receives, until conn fails or the session ends. It closes conn.
func (e *Endpoints) exchangeData(s *session, conn *net.TCPConn, inbound direction) {
	closeConn := closeWithSession(s, conn)
	if err := setPacingRate(conn, int(s.Rate)/8*tcpPayloadSize/tcpWireSize); err != nil {
		e.cancel(fmt.Errorf("set the pacing rate of a TCP flow: %w", err))
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer closeConn()
	sender.Go(func() {
		defer closeConn()
		data := make([]byte, writeSize)
		for {
			if _, err := conn.Write(data); err != nil {
				return
			}
		}
	})
	buffer := make([]byte, writeSize)
	for {
		size, err := conn.Read(buffer)
		if err != nil {
			return
		}
		s.recordStreamBytes(inbound, e.now(), size*tcpWireSize/tcpPayloadSize)
	}
}

// setPacingRate makes the kernel pace conn, so that the application's rate needs no timer in this process.
func setPacingRate(conn *net.TCPConn, bytesPerSecond int) (optionErr error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	err = rawConn.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, uint64(max(bytesPerSecond, 1)))
	})
	return errors.Join(err, optionErr)
}
