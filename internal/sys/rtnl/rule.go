package rtnl

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Rule is a policy routing rule. A zero selector matches every packet. A rule with neither Table nor Goto does nothing.
type Rule struct {
	Family   Family
	Priority uint32
	Protocol uint8 // of the program that installed the rule

	From, To        netip.Prefix
	InputInterface  string // "lo" selects the host's own packets
	OutputInterface string // of a socket that is bound to an interface
	UDPSourcePort   uint16
	// FirstICMPType and LastICMPType select the ICMP messages, of the rule's family, that the host itself sends.
	FirstICMPType, LastICMPType uint8
	IsICMP                      bool // selects all ICMP messages of the family
	IsTCP                       bool
	// Mark is compared with the bits of a packet's mark that MarkMask has.
	Mark, MarkMask uint32

	Table uint32
	// MinPrefixLength makes the lookup in Table fail if its result has a shorter prefix.
	MinPrefixLength int
	// SuppressedGroup makes the lookup fail if the interface of its result is in that group.
	SuppressedGroup uint32
	Goto            uint32 // the priority at which the evaluation continues
}

// ListRules returns the IPv4 and IPv6 rules with protocol.
func (c *Conn) ListRules(protocol uint8) ([]Rule, error) {
	rules, err := dumpEntries(c, unix.RTM_GETRULE, &message{}, func(data []byte) (Rule, bool) {
		rule, ok := parseRule(data)
		return rule, ok && rule.Protocol == protocol
	})
	if err != nil {
		return nil, fmt.Errorf("list routing rules: %w", err)
	}
	return rules, nil
}

// AddRule adds rule after those with the same priority.
func (c *Conn) AddRule(rule Rule) error {
	if err := c.sendChange(unix.RTM_NEWRULE, unix.NLM_F_CREATE, encodeRule(rule)); err != nil {
		return fmt.Errorf("add routing rule with priority %d: %w", rule.Priority, err)
	}
	return nil
}

// DeleteRule deletes the first rule that equals rule in its non-zero fields.
func (c *Conn) DeleteRule(rule Rule) error {
	if err := c.sendChange(unix.RTM_DELRULE, 0, encodeRule(rule)); err != nil {
		return fmt.Errorf("delete routing rule with priority %d: %w", rule.Priority, err)
	}
	return nil
}

var icmpProtocols = map[Family]byte{IPv4: unix.IPPROTO_ICMP, IPv6: unix.IPPROTO_ICMPV6}

func encodeRule(rule Rule) *message {
	m := &message{header: unix.RtMsg{
		Family: uint8(rule.Family), Src_len: uint8(max(rule.From.Bits(), 0)), Dst_len: uint8(max(rule.To.Bits(), 0)), Type: unix.FR_ACT_NOP,
	}}
	if rule.Table != 0 {
		m.header.Type = unix.FR_ACT_TO_TBL
	} else if rule.Goto != 0 {
		m.header.Type = unix.FR_ACT_GOTO
	}
	m.addUint32(unix.FRA_PRIORITY, rule.Priority)
	m.addBytes(unix.FRA_PROTOCOL, []byte{rule.Protocol})
	m.addBytes(unix.FRA_SRC, rule.From.Addr().AsSlice())
	m.addBytes(unix.FRA_DST, rule.To.Addr().AsSlice())
	m.addUint32(unix.FRA_TABLE, rule.Table)
	m.addUint32(unix.FRA_GOTO, rule.Goto)
	if rule.InputInterface != "" {
		m.addBytes(unix.FRA_IIFNAME, nl.ZeroTerminated(rule.InputInterface))
	}
	if rule.OutputInterface != "" {
		m.addBytes(unix.FRA_OIFNAME, nl.ZeroTerminated(rule.OutputInterface))
	}
	if rule.UDPSourcePort != 0 {
		m.addBytes(unix.FRA_IP_PROTO, []byte{unix.IPPROTO_UDP})
		m.addBytes(unix.FRA_SPORT_RANGE, slices.Repeat(nl.Uint16Attr(rule.UDPSourcePort), 2)) // first and last port
	}
	if rule.LastICMPType != 0 {
		// In the kernel's lookup key, a message's type and code are the high and the low byte of the destination port.
		m.addBytes(unix.FRA_IP_PROTO, []byte{icmpProtocols[rule.Family]})
		m.addBytes(unix.FRA_DPORT_RANGE, slices.Concat(nl.Uint16Attr(uint16(rule.FirstICMPType)<<8), nl.Uint16Attr(uint16(rule.LastICMPType)<<8|0xff)))
	}
	if rule.IsICMP {
		m.addBytes(unix.FRA_IP_PROTO, []byte{icmpProtocols[rule.Family]})
	}
	if rule.IsTCP {
		m.addBytes(unix.FRA_IP_PROTO, []byte{unix.IPPROTO_TCP})
	}
	m.addUint32(unix.FRA_FWMARK, rule.Mark)
	m.addUint32(unix.FRA_FWMASK, rule.MarkMask)
	m.addUint32(unix.FRA_SUPPRESS_IFGROUP, rule.SuppressedGroup)
	if rule.MinPrefixLength > 0 {
		m.addBytes(unix.FRA_SUPPRESS_PREFIXLEN, nl.Uint32Attr(uint32(rule.MinPrefixLength-1)))
	}
	return m
}

func parseRule(data []byte) (Rule, bool) {
	if len(data) < unix.SizeofRtMsg {
		return Rule{}, false
	}
	header := nl.DeserializeRtMsg(data)
	rule := Rule{Family: Family(header.Family)}
	for attributeType, value := range iterateAttributes(data[unix.SizeofRtMsg:]) {
		switch number := decodeUint32(value); {
		case attributeType == unix.FRA_PRIORITY:
			rule.Priority = number
		case attributeType == unix.FRA_PROTOCOL && len(value) == 1:
			rule.Protocol = value[0]
		case attributeType == unix.FRA_SRC:
			rule.From = netip.PrefixFrom(decodeAddress(value), int(header.Src_len))
		case attributeType == unix.FRA_DST:
			rule.To = netip.PrefixFrom(decodeAddress(value), int(header.Dst_len))
		case attributeType == unix.FRA_IIFNAME:
			rule.InputInterface = unix.ByteSliceToString(value)
		case attributeType == unix.FRA_OIFNAME:
			rule.OutputInterface = unix.ByteSliceToString(value)
		case attributeType == unix.FRA_SPORT_RANGE && len(value) == 4:
			rule.UDPSourcePort = binary.NativeEndian.Uint16(value)
		case attributeType == unix.FRA_DPORT_RANGE && len(value) == 4:
			rule.FirstICMPType, rule.LastICMPType = uint8(binary.NativeEndian.Uint16(value)>>8), uint8(binary.NativeEndian.Uint16(value[2:])>>8)
		case attributeType == unix.FRA_SUPPRESS_IFGROUP && number != math.MaxUint32:
			rule.SuppressedGroup = number
		case attributeType == unix.FRA_TABLE:
			rule.Table = number
		case attributeType == unix.FRA_SUPPRESS_PREFIXLEN && number != math.MaxUint32:
			rule.MinPrefixLength = int(number) + 1
		case attributeType == unix.FRA_IP_PROTO && len(value) == 1:
			rule.IsICMP, rule.IsTCP = value[0] == icmpProtocols[rule.Family], value[0] == unix.IPPROTO_TCP
		case attributeType == unix.FRA_FWMARK:
			rule.Mark = number
		case attributeType == unix.FRA_FWMASK:
			rule.MarkMask = number
		case attributeType == unix.FRA_GOTO:
			rule.Goto = number
		}
	}
	rule.IsICMP = rule.IsICMP && rule.LastICMPType == 0
	return rule, rule.Family == IPv4 || rule.Family == IPv6
}
