package conntrack

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// A flow is judged in the direction in which it was opened, and the verdict holds for both directions. Each end judges by its own
// version. A denial fails closed: while the initiator is unknown, a denial of either direction applies.
//
// A remote site may claim to have opened a connection, because it could open a new one just as well. Its claim that the local host
// opened one would bypass a one-way denial, so it counts only with the cookie that this gateway computed at that opening.

// getOutboundTuple returns the tuple of the packets that the local host sends.
func getOutboundTuple(key *mesh.ConnectionKey) policy.FiveTuple {
	return policy.FiveTuple{Protocol: policy.Protocol(key.Protocol), Source: key.LocalEndpoint(), Destination: key.RemoteEndpoint()}
}

// NewKey returns the key of the connection on which the local host sends tuple.
func NewKey(segment mesh.SegmentID, tuple policy.FiveTuple) mesh.ConnectionKey {
	return mesh.NewConnectionKey(segment, uint8(tuple.Protocol), tuple.Source, tuple.Destination)
}

// listSites returns the site of address, or the sites of its service.
func listSites(routes *rib.Table, address netip.Addr) []mesh.SiteID {
	destination, _ := routes.LookupDestination(address)
	return routes.ListDestinationSites(destination)
}

// isMultiSiteAddress reports whether the gateways of several sites may carry the packets of address.
func isMultiSiteAddress(routes *rib.Table, address netip.Addr) bool {
	destination, _ := routes.LookupDestination(address)
	return destination.Service != 0 && len(routes.ListDestinationSites(destination)) > 1
}

// findDenials returns the policies that would deny c if the local host had opened it, and if the remote one had.
// It omits the direction that the initiator excludes.
func (t *Table) findDenials(routes *rib.Table, c *connection) (local, remote *policy.Policy) {
	if !routes.HasDenials() {
		return nil, nil
	}
	tuple := getOutboundTuple(&c.key)
	if c.initiator != mesh.InitiatorRemote {
		local = routes.FindDenial(t.options.Site, policy.DefaultID, tuple)
	}
	switch {
	case c.initiator == mesh.InitiatorRemote && c.remoteSite != 0:
		remote = routes.FindDenial(c.remoteSite, policy.DefaultID, tuple.Reverse())
	case c.initiator != mesh.InitiatorLocal:
		for _, site := range listSites(routes, tuple.Destination.Addr()) {
			if remote = routes.FindDenial(site, policy.DefaultID, tuple.Reverse()); remote != nil {
				break
			}
		}
	}
	return local, remote
}

// judgeConnection sets the verdict and the policy of c under routes, and returns that policy. For a denied
// connection it is the one that denies. isHopeless means that no answer to a query could admit c.
func (t *Table) judgeConnection(routes *rib.Table, c *connection, dscp policy.DSCP) (selected *policy.Policy, isHopeless bool) {
	local, remote := t.findDenials(routes, c)
	switch {
	case local != nil:
		selected = local
	case remote != nil:
		selected = remote
	default:
		selected = t.classifyConnection(routes, c, dscp)
	}
	c.setFlag(flagDenied, local != nil || remote != nil)
	c.policy, c.version = selected.ID, uint32(routes.Version)
	return selected, c.hasFlags(flagDenied) && (c.initiator != mesh.InitiatorUnknown || local != nil && remote != nil)
}

// classifyConnection tries both directions if the initiator is unknown, because a server may send first.
func (t *Table) classifyConnection(routes *rib.Table, c *connection, dscp policy.DSCP) *policy.Policy {
	tuple := getOutboundTuple(&c.key)
	if c.initiator != mesh.InitiatorRemote {
		selected := routes.Classify(t.options.Site, tuple, dscp)
		if c.initiator == mesh.InitiatorLocal || selected.ID != policy.DefaultID {
			return selected
		}
	}
	return routes.Classify(c.remoteSite, tuple.Reverse(), dscp)
}

// computeCookie returns 8 bytes of the HMAC-SHA-256 of key, and never 0. The caller holds the mutex of s.
func (s *shard) computeCookie(key *mesh.ConnectionKey) uint64 {
	if s.cookieMAC == nil {
		s.cookieMAC = hmac.New(sha256.New, s.table.options.CookieKey)
	}
	data := append(append(s.cookieBuffer[:0], key.LocalAddress[:]...), key.RemoteAddress[:]...)
	data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(data, key.LocalPort), key.RemotePort)
	s.cookieMAC.Reset()
	s.cookieMAC.Write(append(binary.BigEndian.AppendUint16(data, uint16(key.Segment)), key.Protocol))
	return max(binary.BigEndian.Uint64(s.cookieMAC.Sum(s.cookieBuffer[:0])), 1)
}
