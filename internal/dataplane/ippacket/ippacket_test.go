package ippacket

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
)

var (
	tuple4 = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.1.2:1000", "10.0.2.2:443")
	tuple6 = ippackettest.NewTuple(policy.ProtocolTCP, "[fd00:1::2]:1000", "[fd00:2::2]:443")
	syn    = ippackettest.NewSegment(tuple4, byte(FlagSYN))
)

func newTestPacket(tuple policy.FiveTuple, protocol policy.Protocol, parts ...[]byte) []byte {
	tuple.Protocol = protocol
	return ippackettest.NewPacket(tuple, 46, slices.Concat(parts...))
}

func TestParseFindsTheFlow(t *testing.T) {
	const tcp = policy.ProtocolTCP
	for name, testCase := range map[string]struct {
		packet                      []byte
		protocol                    policy.Protocol
		ports                       [2]uint16
		isFragment, isLaterFragment bool
	}{
		"IPv4":     {newTestPacket(tuple4, tcp, syn), tcp, [2]uint16{1000, 443}, false, false},
		"IPv6":     {newTestPacket(tuple6, tcp, syn), tcp, [2]uint16{1000, 443}, false, false},
		"no ports": {newTestPacket(tuple4, policy.ProtocolGRE, syn), policy.ProtocolGRE, [2]uint16{}, false, false},
		"echo request": {
			newTestPacket(tuple4, policy.ProtocolICMP, []byte{8, 0, 0, 0, 0, 7, 0, 1}), policy.ProtocolICMP, [2]uint16{7, 7}, false, false,
		},
		"IPv6 echo reply": {
			newTestPacket(tuple6, policy.ProtocolICMPv6, []byte{129, 0, 0, 0, 0, 7, 0, 1}), policy.ProtocolICMPv6, [2]uint16{7, 7}, false, false,
		},
		"extension header":    {newTestPacket(tuple6, headerDestination, []byte{6, 1, 15: 0}, syn), tcp, [2]uint16{1000, 443}, false, false},
		"first fragment":      {ippackettest.MarkFragment(newTestPacket(tuple4, tcp, syn), 9, 0), tcp, [2]uint16{1000, 443}, true, false},
		"later fragment":      {ippackettest.MarkFragment(newTestPacket(tuple4, tcp, syn), 9, 8), tcp, [2]uint16{}, true, true},
		"first IPv6 fragment": {newTestPacket(tuple6, headerFragment, []byte{6, 0, 0, 1, 7: 9}, syn), tcp, [2]uint16{1000, 443}, true, false},
		"later IPv6 fragment": {newTestPacket(tuple6, headerFragment, []byte{6, 0, 0, 8, 7: 9}, syn), tcp, [2]uint16{}, true, true},
	} {
		var header Header
		if !header.Parse(testCase.packet) || header.DSCP != 46 || header.Tuple.Protocol != testCase.protocol ||
			[2]uint16{header.Tuple.Source.Port(), header.Tuple.Destination.Port()} != testCase.ports ||
			header.IsFragment != testCase.isFragment || header.IsLaterFragment != testCase.isLaterFragment ||
			(header.FragmentID == 9) != testCase.isFragment {
			t.Errorf("%s: header %+v, expected %+v", name, header, testCase)
		}
	}
}

func TestParseRejectsMalformedPackets(t *testing.T) {
	valid := newTestPacket(tuple4, policy.ProtocolTCP, syn)
	for name, packet := range map[string][]byte{
		"empty":                 nil,
		"truncated":             valid[:len(valid)-1],
		"trailing byte":         slices.Concat(valid, []byte{0}),
		"unknown version":       slices.Concat([]byte{0x55}, valid[1:]),
		"short header":          slices.Concat([]byte{0x44}, valid[1:]),
		"header exceeds packet": slices.Concat([]byte{0x4f}, valid[1:]),
		"truncated extension":   newTestPacket(tuple6, headerRouting, []byte{6, 1, 7: 0}),
		"too many extensions":   newTestPacket(tuple6, headerHopByHop, make([]byte, maxExtensionCount*extensionUnit), []byte{6, 7: 0}, syn),
		"IPv4-mapped source":    newTestPacket(ippackettest.NewTuple(0, "[::ffff:10.0.1.2]:1", "[fd00::1]:1"), policy.ProtocolTCP, syn),
	} {
		if new(Header).Parse(packet) {
			t.Errorf("%s: packet %x was accepted", name, packet)
		}
	}
}

func TestClampMSS(t *testing.T) {
	for name, testCase := range map[string]struct {
		tuple            policy.FiveTuple
		flags            TCPFlags
		paddingCount     int
		mss, expectedMSS uint16
	}{
		"IPv4":         {tuple4, FlagSYN, 0, 1460, 1340},
		"IPv6":         {tuple6, FlagSYN, 0, 1440, 1320},
		"unaligned":    {tuple4, FlagSYN, 3, 8960, 1340},
		"small enough": {tuple4, FlagSYN, 0, 536, 536},
		"not a SYN":    {tuple4, 0, 0, 1460, 1460},
	} {
		options := bytes.Repeat([]byte{optionPadding}, 8)
		copy(options[testCase.paddingCount:], binary.BigEndian.AppendUint16([]byte{optionMSS, mssOptionSize}, testCase.mss))
		packet := newTestPacket(testCase.tuple, policy.ProtocolTCP, ippackettest.NewSegment(testCase.tuple, byte(testCase.flags), options...))
		initialSum := sumWords(0, packet)
		var header Header
		header.Parse(packet)
		header.ClampMSS(packet, 1380)
		mss := binary.BigEndian.Uint16(packet[len(packet)-len(options)+testCase.paddingCount+2:])
		if sum := sumWords(0, packet); mss != testCase.expectedMSS || sum != initialSum {
			t.Errorf("%s: MSS %d and sum %#x, expected %d and %#x", name, mss, sum, testCase.expectedMSS, initialSum)
		}
	}
}

func TestUnreachableErrorMatchesReferenceEncoder(t *testing.T) {
	for _, tuple := range []policy.FiveTuple{tuple4, tuple6} {
		for _, payloadSize := range []int{1, 1300} {
			packet := newTestPacket(tuple, policy.ProtocolTCP, syn, bytes.Repeat([]byte{0xf3}, payloadSize))
			reference := icmp.Message{
				Type: ipv4.ICMPTypeDestinationUnreachable, Code: 1, Body: &icmp.DstUnreach{Data: packet[:min(len(packet), 548)]},
			}
			var pseudoHeader []byte
			if tuple == tuple6 {
				pseudoHeader = icmp.IPv6PseudoHeader(tuple.Destination.Addr().AsSlice(), tuple.Source.Addr().AsSlice())
				reference = icmp.Message{
					Type: ipv6.ICMPTypeDestinationUnreachable, Code: 3, Body: &icmp.DstUnreach{Data: packet[:min(len(packet), 1232)]},
				}
			}
			expected, err := reference.Marshal(pseudoHeader)
			reply := NewUnreachableError(packet)
			var header Header
			if err != nil || !header.Parse(reply) || !bytes.Equal(reply[header.payloadOffset:], expected) {
				t.Fatalf("reply %x, expected ICMP message %x (error %v)", reply, expected, err)
			}
			if quoted, ok := header.ParseQuotedTuple(reply); !ok || quoted != tuple {
				t.Errorf("quoted tuple %v, expected %v", quoted, tuple)
			}
			if NewUnreachableError(reply) != nil {
				t.Error("an ICMP error caused another")
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, tuple := range []policy.FiveTuple{tuple4, tuple6} {
		packet := newTestPacket(tuple, policy.ProtocolTCP,
			ippackettest.NewSegment(tuple, byte(FlagSYN), 3, 3, 7, optionMSS, mssOptionSize, 0x23, 0, 0))
		f.Add(packet)
		f.Add(NewUnreachableError(packet))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var header Header
		if !header.Parse(input) {
			return
		}
		header.ParseQuotedTuple(input)
		if reply := NewUnreachableError(input); reply != nil && !new(Header).Parse(reply) {
			t.Errorf("error %x for packet %x is malformed", reply, input)
		}
		clamped := bytes.Clone(input)
		header.ClampMSS(clamped, 1280)
		if sumWords(0, clamped) != sumWords(0, input) {
			t.Errorf("clamping %x to %x changed its sum", input, clamped)
		}
	})
}
