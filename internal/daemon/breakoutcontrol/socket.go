package breakoutcontrol

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

var echoProtocols = [breakout.FamilyCount]struct {
	network        string
	request, reply icmp.Type
}{
	breakout.IPv4: {"ip4:icmp", ipv4.ICMPTypeEcho, ipv4.ICMPTypeEchoReply},
	breakout.IPv6: {"ip6:ipv6-icmp", ipv6.ICMPTypeEchoRequest, ipv6.ICMPTypeEchoReply},
}

// answer is an echo reply with the time at which it was read.
type answer struct {
	breakout.Probe
	time mesh.Time
}

// probeSocket is a raw ICMP socket that is bound to the interface of one uplink.
type probeSocket struct {
	conn    net.PacketConn
	link    breakout.Link
	probeID uint16
}

// openProbeSocket sends the replies to answers until the socket is closed, and drops those that do not fit.
func openProbeSocket(link breakout.Link, interfaceName string, probeID uint16, answers chan<- answer) (*probeSocket, error) {
	listener := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(descriptor uintptr) { err = unix.BindToDevice(int(descriptor), interfaceName) }), err)
	}}
	conn, err := listener.ListenPacket(context.Background(), echoProtocols[link.Family].network, "")
	if err != nil {
		return nil, fmt.Errorf("open a socket for the breakout probes on interface %s, which requires CAP_NET_RAW: %w", interfaceName, err)
	}
	s := &probeSocket{conn: conn, link: link, probeID: probeID}
	go s.readAnswers(answers)
	return s, nil
}

func (s *probeSocket) readAnswers(answers chan<- answer) {
	const maxMessageSize = 256 // A longer message is cut short, and is no answer.
	replyType := echoProtocols[s.link.Family].reply
	for buffer := make([]byte, maxMessageSize); ; {
		size, sender, err := s.conn.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		message, parseErr := icmp.ParseMessage(replyType.Protocol(), buffer[:size])
		if err != nil || parseErr != nil || message.Type != replyType {
			continue
		}
		if echo, isEcho := message.Body.(*icmp.Echo); isEcho && echo.ID == int(s.probeID) {
			source, _ := netip.AddrFromSlice(sender.(*net.IPAddr).IP)
			select {
			case answers <- answer{breakout.Probe{Link: s.link, Target: source.Unmap(), Sequence: uint16(echo.Seq)}, clock.Read()}:
			default:
			}
		}
	}
}

// sendProbe does not block. A probe that cannot be sent counts as lost.
func (s *probeSocket) sendProbe(probe breakout.Probe) error {
	message := icmp.Message{Type: echoProtocols[s.link.Family].request, Body: &icmp.Echo{ID: int(s.probeID), Seq: int(probe.Sequence)}}
	encoded, err := message.Marshal(nil) // The kernel computes the checksum of ICMPv6.
	if err == nil {
		err = s.conn.SetWriteDeadline(time.Now().Add(time.Millisecond))
	}
	if err == nil {
		_, err = s.conn.WriteTo(encoded, &net.IPAddr{IP: probe.Target.AsSlice()})
	}
	return err
}
