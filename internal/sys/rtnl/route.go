package rtnl

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// MainTable is the routing table that programs use by default.
const MainTable = unix.RT_TABLE_MAIN

// OwnProtocol marks the rules and routes that Pathmesh installs.
const OwnProtocol = 74

// RouteType is what a route does with a packet.
type RouteType uint8

// The route types that Pathmesh installs.
const (
	RouteUnicast     RouteType = unix.RTN_UNICAST
	RouteBlackhole   RouteType = unix.RTN_BLACKHOLE
	RouteUnreachable RouteType = unix.RTN_UNREACHABLE
	RouteThrow       RouteType = unix.RTN_THROW // continues with the next rule
)

// Route is an entry of a routing table.
type Route struct {
	Table    uint32
	Prefix   netip.Prefix
	Metric   uint32
	Type     RouteType
	Protocol uint8
	Source   netip.Addr // the preferred source address; invalid if there is none
	// NextHops is empty unless Type is RouteUnicast. It omits dead next hops. Only the first is installed.
	NextHops []NextHop

	nextHopID uint32 // of a next hop object, or 0
}

// NextHop is an interface and, unless the destination is on its link, a router.
type NextHop struct {
	LinkIndex int
	Gateway   netip.Addr // An IPv4 route may have an IPv6 router.
	IsOnLink  bool       // Gateway is reached without a route.
}

// parseGateway sets Gateway if the attribute holds one.
func (n *NextHop) parseGateway(attributeType uint16, value []byte) {
	if attributeType == unix.RTA_GATEWAY {
		n.Gateway = decodeAddress(value)
	} else if attributeType == unix.RTA_VIA && len(value) >= 2 {
		n.Gateway = decodeAddress(value[2:]) // after the family
	}
}

func (m *message) addNextHop(nextHop NextHop) {
	m.addUint32(unix.RTA_OIF, uint32(nextHop.LinkIndex))
	if nextHop.Gateway.Is6() && Family(m.header.Family) == IPv4 {
		m.addBytes(unix.RTA_VIA, append(nl.Uint16Attr(unix.AF_INET6), nextHop.Gateway.AsSlice()...))
	} else {
		m.addBytes(unix.RTA_GATEWAY, nextHop.Gateway.AsSlice())
	}
	if nextHop.IsOnLink {
		m.header.Flags |= unix.RTNH_F_ONLINK
	}
}

// Equal reports whether all fields are equal.
func (r Route) Equal(other Route) bool {
	return r.Table == other.Table && r.Prefix == other.Prefix && r.Metric == other.Metric && r.Type == other.Type &&
		r.Protocol == other.Protocol && r.Source == other.Source && slices.Equal(r.NextHops, other.NextHops)
}

// ListRoutes returns the IPv4 and IPv6 routes of one table.
func (c *Conn) ListRoutes(table uint32) ([]Route, error) {
	return c.ListMatchingRoutes(table, func(Route) bool { return true })
}

// ListMatchingRoutes is ListRoutes for the routes that isMatch accepts. The others take no memory.
// isMatch sees no next hop of a next hop object, and sees routes again if the dump is repeated.
func (c *Conn) ListMatchingRoutes(table uint32, isMatch func(Route) bool) ([]Route, error) {
	var routes []Route
	for _, family := range []Family{IPv4, IPv6} {
		filter := &message{header: unix.RtMsg{Family: uint8(family)}}
		filter.addUint32(unix.RTA_TABLE, table)
		found, err := dumpEntries(c, unix.RTM_GETROUTE, filter, func(data []byte) (Route, bool) {
			route, ok := parseRoute(data)
			return route, ok && route.Table == table && GetFamily(route.Prefix) == family && isMatch(route)
		})
		if err != nil {
			return nil, fmt.Errorf("list the routes of table %d: %w", table, err)
		}
		routes = append(routes, found...)
	}
	return routes, c.resolveNextHopObjects(routes)
}

// AddRoute fails if the table has a route with the same prefix and metric.
func (c *Conn) AddRoute(route Route) error {
	return c.changeRoute("add", unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_EXCL, route)
}

// ReplaceRoute atomically replaces the route with the same table, prefix and metric, or adds route.
func (c *Conn) ReplaceRoute(route Route) error {
	return c.changeRoute("replace", unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, route)
}

// DeleteRoute deletes the route with the same table, prefix, metric, type and protocol.
func (c *Conn) DeleteRoute(route Route) error {
	route.Source, route.NextHops = netip.Addr{}, nil
	return c.changeRoute("delete", unix.RTM_DELROUTE, 0, route)
}

func (c *Conn) changeRoute(verb string, messageType, flags int, route Route) error {
	m := &message{header: unix.RtMsg{
		Family: uint8(GetFamily(route.Prefix)), Dst_len: uint8(route.Prefix.Bits()), Protocol: route.Protocol, Type: uint8(route.Type),
	}}
	if messageType == unix.RTM_DELROUTE {
		m.header.Scope = unix.RT_SCOPE_NOWHERE // matches every scope
	}
	m.addBytes(unix.RTA_DST, route.Prefix.Addr().AsSlice())
	m.addUint32(unix.RTA_TABLE, route.Table)
	m.addUint32(unix.RTA_PRIORITY, route.Metric)
	m.addBytes(unix.RTA_PREFSRC, route.Source.AsSlice())
	if len(route.NextHops) > 0 {
		m.addNextHop(route.NextHops[0])
	}
	if err := c.sendChange(messageType, flags, m); err != nil {
		return fmt.Errorf("%s route %v in table %d: %w", verb, route.Prefix, route.Table, err)
	}
	return nil
}

// parseRoute reports false for a truncated message, another family, and a cached route such as a learned path MTU.
func parseRoute(data []byte) (Route, bool) {
	if len(data) < unix.SizeofRtMsg {
		return Route{}, false
	}
	header := nl.DeserializeRtMsg(data)
	family := Family(header.Family)
	route := Route{Table: uint32(header.Table), Type: RouteType(header.Type), Protocol: header.Protocol}
	destination := family.getUnspecifiedAddress()
	nextHop := NextHop{IsOnLink: header.Flags&unix.RTNH_F_ONLINK != 0}
	for attributeType, value := range iterateAttributes(data[unix.SizeofRtMsg:]) {
		switch attributeType {
		case unix.RTA_DST:
			destination = decodeAddress(value)
		case unix.RTA_TABLE:
			route.Table = decodeUint32(value)
		case unix.RTA_PRIORITY:
			route.Metric = decodeUint32(value)
		case unix.RTA_PREFSRC:
			route.Source = decodeAddress(value)
		case unix.RTA_OIF:
			nextHop.LinkIndex = int(decodeUint32(value))
		case unix.RTA_GATEWAY, unix.RTA_VIA:
			nextHop.parseGateway(attributeType, value)
		case attributeNextHopID:
			route.nextHopID = decodeUint32(value)
		case unix.RTA_MULTIPATH:
			route.NextHops = parseNextHops(value)
		}
	}
	if route.Type == RouteUnicast && nextHop.LinkIndex != 0 && header.Flags&unix.RTNH_F_DEAD == 0 {
		route.NextHops = []NextHop{nextHop}
	}
	route.Prefix = netip.PrefixFrom(destination, int(header.Dst_len))
	return route, (family == IPv4 || family == IPv6) && route.Prefix.IsValid() && header.Flags&unix.RTM_F_CLONED == 0
}

// parseNextHops decodes a list of struct rtnexthop: length (2), flags (1), weight (1), interface index (4), attributes.
func parseNextHops(data []byte) (nextHops []NextHop) {
	for len(data) >= unix.SizeofRtNexthop {
		length := int(binary.NativeEndian.Uint16(data))
		if length < unix.SizeofRtNexthop || length > len(data) {
			break
		}
		nextHop := NextHop{LinkIndex: int(decodeUint32(data[4:8])), IsOnLink: data[2]&unix.RTNH_F_ONLINK != 0}
		for attributeType, value := range iterateAttributes(data[unix.SizeofRtNexthop:length]) {
			nextHop.parseGateway(attributeType, value)
		}
		if data[2]&unix.RTNH_F_DEAD == 0 {
			nextHops = append(nextHops, nextHop)
		}
		data = data[min(alignLength(length), len(data)):]
	}
	return nextHops
}
