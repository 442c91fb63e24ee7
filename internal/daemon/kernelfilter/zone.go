package kernelfilter

import (
	"encoding/binary"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

// listZoneChains returns the zone that each chain must set, by the chain's name.
func (s *SegmentSpec) listZoneChains() map[string]uint16 {
	zones := make(map[string]uint16)
	for segment := range s.iterateClientSegments {
		zones[getZoneChainName(segment.ID)] = zoneBase + uint16(segment.ID)
	}
	for _, id := range s.Breakout.Segments {
		if id != mesh.DefaultSegment {
			zones[getBreakoutZoneChainName(id)] = breakoutZoneBase + uint16(id)
		}
	}
	return zones
}

// addZoneChain returns a chain that drops each packet until addZoneRules has run. Without its zone,
// a packet would belong to the default segment's connection with the same tuple, or begin another one.
func (b *rulesetBuilder) addZoneChain(name string) *nftables.Chain {
	chain := b.addNamedChain(name)
	b.addRule(chain, discardPacket)
	return chain
}

// addZoneRules puts "ct original zone set" and "accept" first in each chain of zones in table, in one transaction.
// Package nftables cannot encode the direction of a zone, so these rules follow the table.
func addZoneRules(conn *netlink.Conn, table *nftables.Table, zones map[string]uint16) (err error) {
	if len(zones) == 0 {
		return nil
	}
	batchHeader := binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, unix.NFNL_SUBSYS_NFTABLES)
	messages := []netlink.Message{{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batchHeader}}
	for chainName, zone := range zones {
		attributes, err := encodeZoneRule(table, chainName, zone)
		if err != nil {
			return err
		}
		messages = append(messages, netlink.Message{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWRULE, Flags: netlink.Request | netlink.Create},
			Data:   append([]byte{byte(table.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		})
	}
	messages[len(messages)-1].Header.Flags |= netlink.Acknowledge // An error of an earlier rule precedes this acknowledgement.
	messages = append(messages, netlink.Message{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batchHeader})
	if _, err = conn.SendMessages(messages); err == nil {
		_, err = conn.Receive()
	}
	if err != nil {
		return fmt.Errorf("add the conntrack zones of the segments: %w", err)
	}
	return nil
}

func encodeZoneRule(table *nftables.Table, chainName string, zone uint16) ([]byte, error) {
	loadZone, err := expr.Marshal(byte(table.Family), &expr.Immediate{Register: register, Data: binary.NativeEndian.AppendUint16(nil, zone)})
	if err != nil {
		return nil, err
	}
	accept, err := expr.Marshal(byte(table.Family), acceptPacket[0])
	if err != nil {
		return nil, err
	}
	rule := netlink.NewAttributeEncoder()
	rule.ByteOrder = binary.BigEndian
	rule.String(unix.NFTA_RULE_TABLE, table.Name)
	rule.String(unix.NFTA_RULE_CHAIN, chainName)
	rule.Nested(unix.NFTA_RULE_EXPRESSIONS, func(list *netlink.AttributeEncoder) error {
		list.Bytes(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, loadZone)
		list.Nested(unix.NFTA_LIST_ELEM, func(expression *netlink.AttributeEncoder) error {
			expression.String(unix.NFTA_EXPR_NAME, "ct")
			expression.Nested(unix.NFTA_EXPR_DATA, func(data *netlink.AttributeEncoder) error {
				data.Uint32(unix.NFTA_CT_KEY, unix.NFT_CT_ZONE)
				data.Uint32(unix.NFTA_CT_SREG, register)
				data.Uint8(unix.NFTA_CT_DIRECTION, expr.CtDirOriginal)
				return nil
			})
			return nil
		})
		list.Bytes(unix.NLA_F_NESTED|unix.NFTA_LIST_ELEM, accept)
		return nil
	})
	return rule.Encode()
}
