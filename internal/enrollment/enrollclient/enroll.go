// Package enrollclient issues enrollment tokens, and is the end of an enrollment that runs on the new machine.
package enrollclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// ErrRefused is wrapped by the error for an enrollment that will never apply.
var ErrRefused = errors.New("refused")

// ErrPortInUse is wrapped by the error for an uplink whose port another process has bound. Waiting would not help.
var ErrPortInUse error = syscall.EADDRINUSE

// Options configures Enroll.
type Options struct {
	Token *Token
	// Key becomes the site's key. It must be on disk, because only an enrollment with the same key can be repeated.
	Key config.PrivateKey
	// Dial returns a datagram socket on an uplink of the site that is connected to remote.
	Dial func(local Uplink, remote netip.AddrPort) (net.Conn, error)
	// OnWait is called with each reason why the enrollment has not yet ended, and repeatedly with the same.
	OnWait func(reason string)
}

// Enroll makes options.Key the key of the token's site, and returns a version that has it and that three replicas have signed.
// It tries the token's hubs in turn until the enrollment is refused or ctx is done.
func Enroll(ctx context.Context, options Options) (*config.Config, error) {
	socket, buffer := &dialedSocket{dial: options.Dial}, make([]byte, wire.MaxPacketSize)
	defer socket.disconnect()
	machine, startTime := NewMachine(options, socket, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))), time.Now()
	readClock := func() mesh.Time { return mesh.Time(time.Since(startTime)) }
	for ctx.Err() == nil {
		machine.Advance(readClock())
		if version, err := machine.GetResult(); version != nil || err != nil {
			return version, err
		}
		switch size, err := socket.readPacket(buffer, startTime.Add(time.Duration(machine.NextDeadline()))); {
		case err == nil:
			machine.Receive(readClock(), buffer[:size])
		case !errors.Is(err, os.ErrDeadlineExceeded):
			socket.disconnect()
			machine.HandleError(readClock(), err)
		}
	}
	return nil, context.Cause(ctx)
}

// dialedSocket implements Socket.
type dialedSocket struct {
	dial       func(local Uplink, remote netip.AddrPort) (net.Conn, error)
	connection net.Conn // may be nil
}

func (s *dialedSocket) Connect(local Uplink, remote netip.AddrPort) error {
	s.disconnect()
	connection, err := s.dial(local, remote)
	if err == nil {
		s.connection = connection
	}
	return err
}

func (s *dialedSocket) Send(packet []byte) error {
	_, err := s.connection.Write(packet)
	return err
}

func (s *dialedSocket) disconnect() {
	if s.connection != nil {
		_ = s.connection.Close()
		s.connection = nil
	}
}

func (s *dialedSocket) readPacket(buffer []byte, deadline time.Time) (int, error) {
	if s.connection == nil {
		time.Sleep(time.Until(deadline))
		return 0, os.ErrDeadlineExceeded
	}
	if err := s.connection.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return s.connection.Read(buffer)
}
