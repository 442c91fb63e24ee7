package breakoutcontrol

import (
	"context"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// connectionFilter selects the kernel's connections that break out and must be forgotten, so that their next packet is a new candidate.
type connectionFilter struct {
	controller *Controller
	status     *Status
}

// MatchConntrackFlow implements netlink.CustomConntrackFilter. An established TCP connection on a failed uplink stays, to get its reset.
func (f *connectionFilter) MatchConntrackFlow(tracked *netlink.ConntrackFlow) bool {
	segment, uplink, isBreakout := kernelfilter.ParseConnectionMark(tracked.Mark)
	source, _ := netip.AddrFromSlice(tracked.Forward.SrcIP)
	destination, isValid := netip.AddrFromSlice(tracked.Forward.DstIP)
	if !isBreakout || !isValid {
		return false
	}
	tuple := policy.FiveTuple{
		Protocol: policy.Protocol(tracked.Forward.Protocol),
		Source:   netip.AddrPortFrom(source, tracked.Forward.SrcPort), Destination: netip.AddrPortFrom(destination, tracked.Forward.DstPort),
	}
	if denial := f.status.Config.FindDenialInSegment(segment, f.controller.options.Site, policy.DefaultID, tuple); denial != nil {
		f.controller.endConnection(newKey(segment, tuple), func(event *flow.Event) {
			event.Kind, event.Cause, event.Policy = flow.EventClosed, flow.CauseDenied, denial.ID
		})
		return true
	}
	state := f.status.Selection.States[uplink][breakout.GetFamily(destination)]
	if tcp, isTCP := tracked.ProtoInfo.(*netlink.ProtoInfoTCP); isTCP {
		if state == breakout.LinkFailed && tcp.State == nl.TCP_CONNTRACK_ESTABLISHED {
			f.controller.endConnection(newKey(segment, tuple), func(event *flow.Event) {
				event.Kind, event.PreviousPath, event.Decision.Time = flow.EventMoved, event.Decision.Path, f.status.time
				event.Decision.Decision = mesh.Decision{Reason: mesh.ReasonPathFailed}
			})
		}
		return tcp.State == nl.TCP_CONNTRACK_SYN_SENT && state != breakout.LinkUp
	}
	return state == breakout.LinkFailed
}

// endConnection forgets the connection with key, if it is known, and publishes the event that editEvent describes.
func (c *Controller) endConnection(key mesh.ConnectionKey, editEvent func(*flow.Event)) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	if ended, now := c.connections.Find(key), clock.Read(); ended != nil {
		event := flow.Event{Info: ended.Describe(now), Time: now}
		editEvent(&event)
		c.queueEvent(event)
		c.connections.Remove(key)
	}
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
