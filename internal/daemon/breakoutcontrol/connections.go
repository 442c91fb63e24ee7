package breakoutcontrol

import (
	"context"
	"net/netip"
	"slices"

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

// connectionFilter selects the kernel's connections to the Internet that must be forgotten, so that their next packet is a new candidate.
type connectionFilter struct {
	controller *Controller
	status     *Status
}

// MatchConntrackFlow implements netlink.CustomConntrackFilter. An established TCP connection on a failed uplink stays, to get its reset.
func (f *connectionFilter) MatchConntrackFlow(tracked *netlink.ConntrackFlow) bool {
	source, _ := netip.AddrFromSlice(tracked.Forward.SrcIP)
	destination, isValid := netip.AddrFromSlice(tracked.Forward.DstIP)
	segment, uplink, isBreakout := kernelfilter.ParseConnectionMark(tracked.Mark)
	isOrdinary, isAnswered := kernelfilter.ParseOrdinaryMark(tracked.Mark)
	if !isBreakout && !isOrdinary && tracked.Reverse.DstIP.Equal(tracked.Forward.SrcIP) {
		segment, isOrdinary = mesh.DefaultSegment, f.needsMasquerading(source, destination)
	}
	if !isBreakout && !isOrdinary || !isValid {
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
	if isOrdinary {
		return !isAnswered && f.mayBreakOut(segment, tuple)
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

// needsMasquerading takes a connection without a mark or a NAT, which may be older than the default segment's breakout.
// It reports whether that leads from a private address of the mesh to the Internet, and not through a hub.
func (f *connectionFilter) needsMasquerading(source, destination netip.Addr) bool {
	routes := f.status.Config.SegmentRoutes(mesh.DefaultSegment)
	_, isFromMesh := routes.Lookup(source)
	_, hasMeshRoute := routes.Lookup(destination)
	isExcluded := slices.ContainsFunc(f.status.Excluded, func(prefix netip.Prefix) bool { return prefix.Contains(destination) })
	return slices.Contains(f.status.Segments, mesh.DefaultSegment) && isFromMesh && !policy.IsPublicAddress(source) &&
		!hasMeshRoute && !isExcluded && policy.IsPublicAddress(destination)
}

// mayBreakOut takes an ordinary connection without a reply, which may have begun while no uplink qualified or no gateway ran.
// A policy may select it by a DSCP that the kernel has not recorded. So only TCP, which may be opening through another NAT, is classified.
func (f *connectionFilter) mayBreakOut(segment mesh.SegmentID, tuple policy.FiveTuple) bool {
	if _, hasMeshRoute := f.status.Config.SegmentRoutes(segment).Lookup(tuple.Destination.Addr()); hasMeshRoute {
		return false // It may be a one-way flow that works through a hub, and must stay there (P5).
	}
	options := &f.controller.options
	return tuple.Protocol != policy.ProtocolTCP || f.status.Config.ClassifyByNames(segment, options.Site, tuple, 0, options.Names).BreaksOut()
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
