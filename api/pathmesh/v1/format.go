// Package pathmeshv1 holds the messages of a gateway's local API.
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
	if x.SiteId == InternetSiteID {
		return formatName(x.LocalUplink, x.LocalUplinkIndex) + " > " + InternetSiteName
	}
	relay := ""
	if x.RelayId != 0 {
		relay = fmt.Sprintf("%s:%s/%s > ", formatName(x.Relay, x.RelayId),
			formatName(x.RelayInUplink, x.RelayInUplinkIndex), formatName(x.RelayOutUplink, x.RelayOutUplinkIndex))
	}
	return fmt.Sprintf("%s > %s%s:%s", formatName(x.LocalUplink, x.LocalUplinkIndex), relay,
		formatName(x.Site, x.SiteId), formatName(x.RemoteUplink, x.RemoteUplinkIndex))
}

// A Path of Internet breakout has these in place of a remote site, and no remote uplink.
const (
	InternetSiteID   = 1<<32 - 1
	InternetSiteName = "Internet"
)

func formatName(name string, number uint32) string { return cmp.Or(name, fmt.Sprint("#", number)) }

// Format returns the path, followed by its measurements if it is alive and by its state otherwise.
func (x *PathStatus) Format() string {
	measurements := x.GetMeasurements()
	if measurements == nil || x.GetState() != "alive" {
		return fmt.Sprintf("%s (%s)", x.GetPath().Format(), x.GetState())
	}
	return fmt.Sprintf("%s (latency %.1fms, jitter %.1fms, loss %.2f%%)",
		x.GetPath().Format(), measurements.LatencyMs, measurements.JitterMs, measurements.LossPercent)
}

// Format returns x in the form "udp 10.1.0.5:5004 > 10.2.0.9:5004", or "" for a nil tuple.
func (x *FiveTuple) Format() string {
	if x == nil {
		return ""
	}
	return fmt.Sprintf("%s %s > %s", x.Protocol, x.Source, x.Destination)
}
