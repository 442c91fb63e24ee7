package config

import (
	"iter"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// HasPath reports whether the inventory contains every tunnel of path, as localSite sees it, and its relay if it has one.
func (v *inventory) HasPath(localSite mesh.SiteID, path mesh.Path) bool {
	if path.IsRelayed() {
		return v.HasPath(localSite, path.FirstLeg()) && v.HasPath(path.Relay, path.SecondLeg()) && v.Site(path.Relay).Relay
	}
	local, remote := v.Site(localSite).Uplink(path.Local), v.Site(path.Site).Uplink(path.Remote)
	return local != nil && remote != nil && local.CanReach(remote) && !v.Site(path.Site).IsPlanned()
}

// PermittedPaths iterates over the paths between two sites that flowPolicy permits, direct ones first.
func (v *inventory) PermittedPaths(localSite, remoteSite mesh.SiteID, flowPolicy *policy.Policy) iter.Seq[mesh.Path] {
	return func(yield func(mesh.Path) bool) {
		paths := v.listTunnels(localSite, remoteSite, flowPolicy.Transports)
		for relays := v.relays; ; relays = relays[1:] {
			for _, path := range paths {
				if !yield(path) {
					return
				}
			}
			if !flowPolicy.AllowRelay || len(relays) == 0 {
				return
			}
			paths = listLegCombinations(v.listTunnels(localSite, relays[0], flowPolicy.Transports),
				v.listTunnels(relays[0], remoteSite, flowPolicy.Transports))
		}
	}
}

func (v *inventory) listTunnels(localSite, remoteSite mesh.SiteID, transports policy.TransportSet) []mesh.Path {
	if localSite == remoteSite || !v.Site(localSite).IsInstalled() || !v.Site(remoteSite).IsInstalled() {
		return nil
	}
	var tunnels []mesh.Path
	for localIndex, local := range v.Site(localSite).Uplinks {
		for remoteIndex, remote := range v.Site(remoteSite).Uplinks {
			if local.CanReach(&remote) && transports.Contains(local.Transport) && transports.Contains(remote.Transport) {
				tunnels = append(tunnels, mesh.Path{Site: remoteSite, Local: mesh.UplinkIndex(localIndex), Remote: mesh.UplinkIndex(remoteIndex)})
			}
		}
	}
	return tunnels
}

func listLegCombinations(firstLegs, secondLegs []mesh.Path) []mesh.Path {
	var paths []mesh.Path
	for _, first := range firstLegs {
		for _, second := range secondLegs {
			paths = append(paths, mesh.JoinLegs(first, second))
		}
	}
	return paths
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
