package rtnl

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// LinkSetting is a value for an IPv4 sysctl of one interface.
type LinkSetting struct {
	Name  string
	id    int // an IPV4_DEVCONF constant
	value uint32
}

// The settings.
var (
	SourceValidationMark     = LinkSetting{"src_valid_mark", 24, 1}
	ARPAnswersOwnAddresses   = LinkSetting{"arp_ignore", 19, 1}
	ARPAnnouncesOwnAddresses = LinkSetting{"arp_announce", 18, 2}
)

// SetLinkSetting works where /proc/sys is read-only. It ignores an interface that no longer exists.
func (c *Conn) SetLinkSetting(linkIndex int, setting LinkSetting) error {
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK)
	request.Sockets = c.sockets
	header := nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(linkIndex)
	families := nl.NewRtAttr(unix.IFLA_AF_SPEC, nil)
	families.AddRtAttr(unix.AF_INET, nil).AddRtAttr(unix.IFLA_INET_CONF, nil).AddRtAttr(setting.id, nl.Uint32Attr(setting.value))
	request.AddData(header)
	request.AddData(families)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("set %s of the interface with index %d: %w", setting.Name, linkIndex, err)
	}
	return nil
}
