package shard

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// SealEndpointProbes returns the probes by their tunnels.
func (t *Transport) SealEndpointProbes(
	now mesh.Time, site mesh.SiteID, uplink mesh.UplinkIndex, source netip.AddrPort,
) (probes map[mesh.Path]mesh.Datagram) {
	t.getSet().readShard(site, func(shard *Shard) { probes = shard.transport.SealEndpointProbes(now, site, uplink, source) })
	return probes
}

// OpenEndpointEcho takes a packet whose header names site as its sender.
func (t *Transport) OpenEndpointEcho(site mesh.SiteID, packet []byte) (probe wire.EndpointProbe, ok bool) {
	t.getSet().readShard(site, func(shard *Shard) { probe, ok = shard.transport.OpenEndpointEcho(packet) })
	return probe, ok
}
