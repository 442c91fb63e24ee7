package probe

import "pathmesh.example/pathmesh/internal/mesh"

// CarriesFlows reports whether either end owns flows on path.
func (p *Prober) CarriesFlows(path mesh.Path) bool {
	monitor := p.FindPeer(path.Site).findMonitor(path)
	return monitor != nil && monitor.CarriesFlows()
}
