package pathmeshv1

import (
	"cmp"
	"fmt"
)

// Format returns x as the CLI and the logs show it: "mpls > east-1:mpls" for a
// direct path, and "lte > hub:isp/mpls > east-1:mpls" for a relayed one.
// It returns "" for a nil path.
func (x *Path) Format() string {
	if x == nil {
		return ""
	}
	relay := ""
	if x.RelayId != 0 {
		relay = fmt.Sprintf("%s:%s/%s > ", formatName(x.Relay, x.RelayId),
			formatName(x.RelayInUplink, x.RelayInUplinkIndex), formatName(x.RelayOutUplink, x.RelayOutUplinkIndex))
	}
	return fmt.Sprintf("%s > %s%s:%s", formatName(x.LocalUplink, x.LocalUplinkIndex), relay,
		formatName(x.Site, x.SiteId), formatName(x.RemoteUplink, x.RemoteUplinkIndex))
}

func formatName(name string, number uint32) string { return cmp.Or(name, fmt.Sprint("#", number)) }
