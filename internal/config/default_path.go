package config

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// FindDefaultPath returns the first tunnel between two sites in the default_path order of flowPolicy:
// by the less preferred of its two transports, and then by the inventory order of the uplinks.
func (v *inventory) FindDefaultPath(localSite, remoteSite mesh.SiteID, flowPolicy *policy.Policy) (path mesh.Path, ok bool) {
	tunnels := v.listTunnels(localSite, remoteSite, flowPolicy.Transports)
	if len(tunnels) == 0 {
		return mesh.Path{}, false
	}
	getRank := func(tunnel mesh.Path) int {
		local, remote := v.Site(localSite).Uplink(tunnel.Local), v.Site(remoteSite).Uplink(tunnel.Remote)
		return max(slices.Index(flowPolicy.DefaultPath, local.Transport), slices.Index(flowPolicy.DefaultPath, remote.Transport))
	}
	return slices.MinFunc(tunnels, func(a, b mesh.Path) int { return cmp.Compare(getRank(a), getRank(b)) }), true
}

// PermitsPath reports whether the inventory contains path, as localSite sees it, and flowPolicy permits it.
func (v *inventory) PermitsPath(localSite mesh.SiteID, path mesh.Path, flowPolicy *policy.Policy) bool {
	if !v.HasPath(localSite, path) {
		return false
	}
	if path.IsRelayed() {
		return flowPolicy.AllowRelay &&
			v.PermitsPath(localSite, path.FirstLeg(), flowPolicy) && v.PermitsPath(path.Relay, path.SecondLeg(), flowPolicy)
	}
	local, remote := v.Site(localSite).Uplink(path.Local), v.Site(path.Site).Uplink(path.Remote)
	return flowPolicy.Transports.Contains(local.Transport) && flowPolicy.Transports.Contains(remote.Transport)
}
