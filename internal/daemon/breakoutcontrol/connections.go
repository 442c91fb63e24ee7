package breakoutcontrol

import (
	"context"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
)

// connectionFilter selects the kernel's connections that break out and must be forgotten, so that their next packet is a new candidate.
type connectionFilter struct {
	config    *config.Config
	site      mesh.SiteID
	selection breakout.Selection
}

// MatchConntrackFlow implements netlink.CustomConntrackFilter. An established TCP connection on a failed uplink stays, to get its reset.
func (f *connectionFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	segment, uplink, isBreakout := kernelfilter.ParseConnectionMark(flow.Mark)
	source, _ := netip.AddrFromSlice(flow.Forward.SrcIP)
	destination, isValid := netip.AddrFromSlice(flow.Forward.DstIP)
	if !isBreakout || !isValid {
		return false
	}
	tuple := policy.FiveTuple{
		Protocol: policy.Protocol(flow.Forward.Protocol),
		Source:   netip.AddrPortFrom(source, flow.Forward.SrcPort), Destination: netip.AddrPortFrom(destination, flow.Forward.DstPort),
	}
	if f.config.FindDenialInSegment(segment, f.site, policy.DefaultID, tuple) != nil {
		return true
	}
	state := f.selection.States[uplink][breakout.GetFamily(destination)]
	if tcp, isTCP := flow.ProtoInfo.(*netlink.ProtoInfoTCP); isTCP {
		return tcp.State == nl.TCP_CONNTRACK_SYN_SENT && state != breakout.LinkUp
	}
	return state == breakout.LinkFailed
}

// runCleaner has its own goroutine, because reading a large connection table would delay the probes.
func (c *Controller) runCleaner(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.filterChanges:
		}
		for _, family := range []netlink.InetFamily{unix.AF_INET, unix.AF_INET6} {
			// A connection that ends meanwhile is an error too.
			if _, err := netlink.ConntrackDeleteFilters(netlink.ConntrackTable, family, c.filter.Load()); err != nil {
				c.options.Logger.Debug("some connections that break out were not deleted", "error", err)
			}
		}
	}
}
