package policy

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

// FiveTuple identifies one direction of a flow. It is comparable.
type FiveTuple struct {
	Source      netip.AddrPort
	Destination netip.AddrPort
	Protocol    Protocol
}

// Reverse returns the tuple of the opposite direction.
func (t FiveTuple) Reverse() FiveTuple {
	return FiveTuple{Source: t.Destination, Destination: t.Source, Protocol: t.Protocol}
}

func (t FiveTuple) String() string {
	return fmt.Sprintf("%v %v -> %v", t.Protocol, t.Source, t.Destination)
}

// Protocol is an IP protocol number. Its text form is a name such as "tcp", or the number.
type Protocol uint8

// The protocols that have a name.
const (
	ProtocolICMP   Protocol = 1
	ProtocolTCP    Protocol = 6
	ProtocolUDP    Protocol = 17
	ProtocolGRE    Protocol = 47
	ProtocolESP    Protocol = 50
	ProtocolICMPv6 Protocol = 58
	ProtocolSCTP   Protocol = 132
)

var protocolNames = codeNames[Protocol]{
	ProtocolICMP: "icmp", ProtocolTCP: "tcp", ProtocolUDP: "udp", ProtocolGRE: "gre",
	ProtocolESP: "esp", ProtocolICMPv6: "icmpv6", ProtocolSCTP: "sctp",
}

// HasPorts reports whether port rules apply to p.
func (p Protocol) HasPorts() bool { return p == ProtocolTCP || p == ProtocolUDP || p == ProtocolSCTP }

func (p Protocol) String() string { return protocolNames.formatCode(p) }

// MarshalText implements encoding.TextMarshaler.
func (p Protocol) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Protocol) UnmarshalText(text []byte) error {
	protocol, ok := protocolNames.parseCode(string(text))
	if !ok {
		return fmt.Errorf("unknown protocol %q, expected tcp, udp, icmp, icmpv6, sctp, gre, esp or a number from 0 to 255", text)
	}
	*p = protocol
	return nil
}

// DSCP is a differentiated services code point. Its text form is a name such as "ef", or the number.
type DSCP uint8

// MaxDSCP is the highest code point.
const MaxDSCP DSCP = 63

var dscpNames = codeNames[DSCP]{
	0: "cs0", 8: "cs1", 16: "cs2", 24: "cs3", 32: "cs4", 40: "cs5", 48: "cs6", 56: "cs7",
	10: "af11", 12: "af12", 14: "af13", 18: "af21", 20: "af22", 22: "af23",
	26: "af31", 28: "af32", 30: "af33", 34: "af41", 36: "af42", 38: "af43",
	1: "le", 44: "va", 46: "ef",
}

func (d DSCP) String() string { return dscpNames.formatCode(d) }

// MarshalText implements encoding.TextMarshaler.
func (d DSCP) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *DSCP) UnmarshalText(text []byte) error {
	dscp, ok := dscpNames.parseCode(string(text))
	if !ok || dscp > MaxDSCP {
		return fmt.Errorf("unknown DSCP %q, expected ef, va, le, cs0 to cs7, af11 to af43 or a number from 0 to 63", text)
	}
	*d = dscp
	return nil
}

// codeNames names some values of an 8-bit header field.
type codeNames[Code ~uint8] map[Code]string

func (n codeNames[Code]) formatCode(code Code) string {
	if name, ok := n[code]; ok {
		return name
	}
	return strconv.Itoa(int(code))
}

func (n codeNames[Code]) parseCode(text string) (Code, bool) {
	for code, name := range n {
		if strings.EqualFold(name, text) {
			return code, true
		}
	}
	number, err := strconv.ParseUint(text, 10, 8)
	return Code(number), err == nil
}

// PortRange is an inclusive range of ports. Its text form is "443" or "8000-8100".
type PortRange struct{ First, Last uint16 }

func (r PortRange) String() string {
	if r.First == r.Last {
		return strconv.Itoa(int(r.First))
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// MarshalText implements encoding.TextMarshaler.
func (r PortRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *PortRange) UnmarshalText(text []byte) error {
	firstText, lastText, isRange := strings.Cut(string(text), "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 16)
	last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 16)
	if firstErr != nil || lastErr != nil || first > last {
		return fmt.Errorf("invalid port %q, expected a number from 0 to 65535 or an ascending range such as 8000-8100", text)
	}
	*r = PortRange{First: uint16(first), Last: uint16(last)}
	return nil
}
