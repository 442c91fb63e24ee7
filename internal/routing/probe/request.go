package probe

import "pathmesh.example/pathmesh/internal/mesh"

// SendRequest asks for one round trip on the path of monitor, for an operator. Unlike Test, it starts no test, so its loss fails no path.
func (p *Prober) SendRequest(now mesh.Time, monitor *Monitor) {
	if shard := monitor.shard; shard.options.Sender.HasBudget(now, monitor.Path, mesh.ClassSearch) {
		shard.sendProbe(now, monitor, mesh.Urgent, mesh.ClassSearch, true)
	}
}
