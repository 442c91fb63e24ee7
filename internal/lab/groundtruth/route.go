package groundtruth

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Route is the paths of a round trip, all as Source sees them.
type Route struct {
	Source          mesh.SiteID
	Forward, Return mesh.Path
	// ForwardCopy and ReturnCopy carry a second copy of each packet. They are zero in a direction without copies.
	ForwardCopy, ReturnCopy mesh.Path
	// IsExpedited selects the links' priority queues.
	IsExpedited bool
	// HasIndependentCopies lets a link that both copies cross lose each by itself, as it does with
	// real packets. Without it the link takes both, which is the cautious rule by which flows are judged.
	HasIndependentCopies bool
	// OpensNAT means that a rebind blocks only a tunnel with a NAT at both ends, because one packet opens any other again.
	OpensNAT bool
}

func (r Route) isBlockedByRebind(m *Model, tunnel underlay.Tunnel) bool {
	return !r.OpensNAT || m.Topology.Uplink(tunnel.From).NAT
}

// NewSymmetricRoute returns the route that uses source's path in both directions.
func NewSymmetricRoute(source mesh.SiteID, path mesh.Path) Route {
	return Route{Source: source, Forward: path, Return: path}
}

// HasCopies reports whether either direction sends copies.
func (r Route) HasCopies() bool { return r.ForwardCopy.Site != 0 || r.ReturnCopy.Site != 0 }

// WithoutCopies returns the route of the first paths.
func (r Route) WithoutCopies() Route {
	return Route{Source: r.Source, Forward: r.Forward, Return: r.Return, IsExpedited: r.IsExpedited}
}

// GetSecondRoute returns the route of the copies, which r must have. A direction without copies has the other's path.
func (r Route) GetSecondRoute() Route {
	return Route{
		Source: r.Source, Forward: cmp.Or(r.ForwardCopy, r.ReturnCopy), Return: cmp.Or(r.ReturnCopy, r.ForwardCopy), IsExpedited: r.IsExpedited,
	}
}

// AppendTunnels appends the tunnels of r in the order in which a round trip crosses them, and then
// those of the copies. It also returns how many of them belong to the forward direction of the first path.
func (r Route) AppendTunnels(tunnels []underlay.Tunnel) (result []underlay.Tunnel, forwardCount int) {
	tunnels, forwardCount = r.appendFirstTunnels(tunnels)
	if r.HasCopies() {
		tunnels, _ = r.GetSecondRoute().appendFirstTunnels(tunnels)
	}
	return tunnels, forwardCount
}

func (r Route) appendFirstTunnels(tunnels []underlay.Tunnel) (result []underlay.Tunnel, forwardCount int) {
	forwardTunnels, forwardCount := underlay.SplitPath(r.Source, r.Forward)
	returnTunnels, returnCount := underlay.SplitPath(r.Return.Site, r.Return.Reverse(r.Source))
	return append(append(tunnels, forwardTunnels[:forwardCount]...), returnTunnels[:returnCount]...), forwardCount
}
