package gossip

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxFormerEndpoints lets an endpoint outlast a wrong edit and two wrong corrections.
const maxFormerEndpoints = 3

// maxStoredUplinks is the longest array that the CBOR decoder accepts.
const maxStoredUplinks = 1 << 17

type uplinkKey struct {
	site   mesh.SiteID
	uplink mesh.UplinkIndex
}

// endpointHistory holds the endpoints that the uplinks had in this gateway's earlier versions, newest first. It is
// immutable. A compaction stores it whole, and each later record of the log what its version changed.
type endpointHistory map[uplinkKey][]netip.AddrPort

// extend returns the history after the step from previous to next.
func (h endpointHistory) extend(previous, next *config.Config) endpointHistory {
	if next.SharesInventory(previous) {
		return h
	}
	extended := endpointHistory{}
	maps.Copy(extended, h)
	for site := range previous.Sites() {
		for index := range mesh.UplinkIndex(len(site.Uplinks)) {
			key, former, uplink := uplinkKey{site.ID, index}, site.Uplinks[index].Endpoint, next.Site(site.ID).Uplink(index)
			if uplink == nil {
				delete(extended, key)
			} else if former.IsValid() && former != uplink.Endpoint {
				older := slices.DeleteFunc(slices.Clone(h[key]), func(other netip.AddrPort) bool { return other == former || other == uplink.Endpoint })
				extended[key] = slices.Insert(older[:min(len(older), maxFormerEndpoints-1)], 0, former)
			}
		}
	}
	return extended
}

// encode returns the entries of h in a fixed order.
func (h endpointHistory) encode() (entries []wire.FormerEndpoints) {
	for key, endpoints := range h {
		entries = append(entries, wire.FormerEndpoints{Site: key.site, Uplink: key.uplink, Endpoints: endpoints})
	}
	slices.SortFunc(entries, func(a, b wire.FormerEndpoints) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Uplink, b.Uplink))
	})
	return entries[:min(len(entries), maxStoredUplinks)]
}

// encodeChanges returns the entries in which h differs from previous. A deleted one has no endpoints.
func (h endpointHistory) encodeChanges(previous endpointHistory) []wire.FormerEndpoints {
	changes := endpointHistory{}
	for _, history := range []endpointHistory{previous, h} {
		for key := range history {
			if !slices.Equal(h[key], previous[key]) {
				changes[key] = h[key]
			}
		}
	}
	return changes.encode()
}

// merge returns h with the result of encode or encodeChanges applied.
func (h endpointHistory) merge(entries []wire.FormerEndpoints) endpointHistory {
	if len(entries) == 0 {
		return h
	}
	merged := endpointHistory{}
	maps.Copy(merged, h)
	for _, entry := range entries {
		merged[uplinkKey{entry.Site, entry.Uplink}] = entry.Endpoints
	}
	maps.DeleteFunc(merged, func(_ uplinkKey, endpoints []netip.AddrPort) bool { return len(endpoints) == 0 })
	return merged
}

func (h endpointHistory) listEndpoints(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
	return h[uplinkKey{site, uplink}]
}

// ListFormerEndpoints returns the endpoints that earlier versions gave an uplink, newest first. The caller must not modify them.
func (g *Gossip) ListFormerEndpoints(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
	return g.current.formerEndpoints.listEndpoints(site, uplink)
}

// SnapshotFormerEndpoints returns ListFormerEndpoints as of the active version. The result is safe for concurrent use.
func (g *Gossip) SnapshotFormerEndpoints() func(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
	return g.current.formerEndpoints.listEndpoints
}
