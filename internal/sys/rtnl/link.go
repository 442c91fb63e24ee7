package rtnl

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// EnableSourceValidationMark sets the IPv4 sysctl src_valid_mark of an interface, which works where /proc/sys is read-only.
// It ignores an interface that no longer exists.
func (c *Conn) EnableSourceValidationMark(linkIndex int) error {
	const settingSourceValidMark = 24 // IPV4_DEVCONF_SRC_VMARK
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK)
	request.Sockets = c.sockets
	header := nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(linkIndex)
	families := nl.NewRtAttr(unix.IFLA_AF_SPEC, nil)
	families.AddRtAttr(unix.AF_INET, nil).AddRtAttr(unix.IFLA_INET_CONF, nil).AddRtAttr(settingSourceValidMark, nl.Uint32Attr(1))
	request.AddData(header)
	request.AddData(families)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("set src_valid_mark of the interface with index %d: %w", linkIndex, err)
	}
	return nil
}
