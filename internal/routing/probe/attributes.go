package probe

import (
	"iter"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// Attributes are the properties of a path that follow from the inventory.
type Attributes struct {
	Transports policy.TransportSet // of every uplink on the path
	estimator.Topology
}

// DescribePath returns the attributes of path. ok is false if the inventory has no such path.
func (p *Shard) DescribePath(path mesh.Path) (attributes Attributes, ok bool) {
	local, remote := p.config.Site(p.options.Site), p.config.Site(path.Site)
	if path.IsRelayed() {
		relay := p.config.Site(path.Relay)
		ok = attributes.addTunnel(local, relay, path.FirstLeg()) && relay.Relay &&
			attributes.addTunnel(relay, remote, path.SecondLeg()) && local != remote
	} else {
		ok = attributes.addTunnel(local, remote, path)
	}
	if !ok {
		return Attributes{}, false
	}
	firstLeg := path.FirstLeg()
	attributes.LocalTrunk, attributes.NextTrunk = getTrunk(local, path.Local), getTrunk(p.config.Site(firstLeg.Site), firstLeg.Remote)
	lastTrunk := attributes.LocalTrunk
	if path.IsRelayed() {
		lastTrunk = getTrunk(p.config.Site(path.Relay), path.RelayOut)
	}
	attributes.CrossesRemoteTrunk = lastTrunk != getTrunk(remote, path.Remote)
	return attributes, true
}

// listUplinkNames returns the names of the uplinks on the path of site, which active must have.
func listUplinkNames(active *config.Config, site mesh.SiteID, path mesh.Path) (names [4]string) {
	names[0], names[1] = active.Site(site).Uplinks[path.Local].Name, active.Site(path.Site).Uplinks[path.Remote].Name
	if path.IsRelayed() {
		uplinks := active.Site(path.Relay).Uplinks
		names[2], names[3] = uplinks[path.RelayIn].Name, uplinks[path.RelayOut].Name
	}
	return names
}

func getTrunk(site *config.Site, uplink mesh.UplinkIndex) estimator.Trunk {
	return estimator.Trunk{Region: site.RegionID, Carrier: site.Uplinks[uplink].CarrierID}
}

// addTunnel adds the two uplinks of tunnel to a, and reports whether they reach each other.
func (a *Attributes) addTunnel(from, to *config.Site, tunnel mesh.Path) bool {
	if from == nil || !to.IsInstalled() || from == to || int(tunnel.Local) >= len(from.Uplinks) || int(tunnel.Remote) >= len(to.Uplinks) {
		return false
	}
	ends := [2]*config.Uplink{&from.Uplinks[tunnel.Local], &to.Uplinks[tunnel.Remote]}
	for _, uplink := range ends {
		a.Transports |= policy.NewTransportSet(uplink.Transport)
		if uplink.Metered {
			a.MeteredCount++
		}
	}
	return ends[0].CanReach(ends[1])
}

// Tunnels yields the direct paths to site in inventory order. site may be nil.
func (p *Shard) Tunnels(site *config.Site) iter.Seq2[mesh.Path, Attributes] {
	return func(yield func(mesh.Path, Attributes) bool) {
		if site == nil {
			return
		}
		for local := range p.site.Uplinks {
			for remote := range site.Uplinks {
				path := mesh.Path{Site: site.ID, Local: mesh.UplinkIndex(local), Remote: mesh.UplinkIndex(remote)}
				if attributes, ok := p.DescribePath(path); ok && !yield(path, attributes) {
					return
				}
			}
		}
	}
}
