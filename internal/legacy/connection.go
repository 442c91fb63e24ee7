package legacy

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// The core's goroutine calls the methods of this file. A gateway without a built-in forwarder has no connection, and a is then nil.

func (a *PacketAdapter) describeConnection(key mesh.ConnectionKey) conntrack.Description {
	if connections, _ := a.getTables(); connections != nil {
		return connections.DescribeConnection(key)
	}
	return conntrack.Description{}
}

func (a *PacketAdapter) moveConnection(key mesh.ConnectionKey, route *pathgroup.Route) {
	if connections, routes := a.getTables(); connections != nil && route != nil && routes.OwnsAddress(route.Site(), key.RemoteEndpoint().Addr()) {
		connections.MoveConnection(key, route)
	}
}

// computeCookie requires that a connection exists.
func (a *PacketAdapter) computeCookie(key mesh.ConnectionKey) uint64 {
	connections, _ := a.getTables()
	return connections.ComputeCookie(key)
}

// sendOriginQuery requires that a connection exists.
func (a *PacketAdapter) sendOriginQuery(path mesh.Path, key mesh.ConnectionKey) {
	(*a.forwarder.Load()).SendProbe(path, originProbe{Kind: kindOriginQuery, Tuple: encodeTuple(key)}.encode())
}

// needsProof reports whether key is that of a TCP connection that its host at site could not have opened.
func (a *PacketAdapter) needsProof(site mesh.SiteID, key mesh.ConnectionKey) bool {
	_, routes := a.getTables()
	reverse := policy.FiveTuple{Protocol: policy.Protocol(key.Protocol), Source: key.RemoteEndpoint(), Destination: key.LocalEndpoint()}
	return routes != nil && reverse.Protocol == policy.ProtocolTCP && routes.FindDenial(site, policy.DefaultID, reverse) != nil
}

// importProvenConnection restores a connection of the local host, whose cookie site has returned as proof, if it needsProof.
func (a *PacketAdapter) importProvenConnection(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey, proof uint64) {
	if connections, _ := a.getTables(); proof != 0 && a.needsProof(site, key) && proof == connections.ComputeCookie(key) {
		connections.ImportConnection(now, key, mesh.InitiatorLocal, site)
	}
}
