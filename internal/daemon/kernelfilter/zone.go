package kernelfilter

import (
	"encoding/binary"
	"fmt"

	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// addZoneRules adds "ct original zone set" to the zone chain of each client segment in ownTable, in one transaction.
// Package nftables cannot encode the direction of a zone, so these rules follow the table. Until then no packet crosses.
func addZoneRules(spec *SegmentSpec) error {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	batchHeader := binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, unix.NFNL_SUBSYS_NFTABLES)
	messages := []netlink.Message{{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batchHeader}}
	for segment := range spec.iterateClientSegments {
		attributes, err := encodeZoneRule(segment)
		if err != nil {
			return err
		}
		messages = append(messages, netlink.Message{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWRULE, Flags: netlink.Request | netlink.Create},
			Data:   append([]byte{byte(ownTable.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		})
	}
	messages[len(messages)-1].Header.Flags |= netlink.Acknowledge // An error of an earlier rule precedes this acknowledgement.
	messages = append(messages, netlink.Message{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batchHeader})
	if _, err = conn.SendMessages(messages); err == nil {
		_, err = conn.Receive()
	}
	if err != nil {
		return fmt.Errorf("add the conntrack zones of the shared services: %w", err)
	}
	return nil
}

func encodeZoneRule(segment *Segment) ([]byte, error) {
	loadZone, err := expr.Marshal(byte(ownTable.Family), &expr.Immediate{Register: register, Data: encodeZone(segment.ID)})
	if err != nil {
		return nil, err
	}
	rule := netlink.NewAttributeEncoder()
	rule.ByteOrder = binary.BigEndian
	rule.String(unix.NFTA_RULE_TABLE, ownTable.Name)
	rule.String(unix.NFTA_RULE_CHAIN, getZoneChainName(segment.ID))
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
		return nil
	})
	return rule.Encode()
}
