package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// Replay reconstructs the network, queues included, at ascending instants. It is not safe for concurrent use.
type Replay struct {
	model   *Model
	network *underlay.Network
	faults  []history.Fault      // not applied yet
	links   []history.LinkSample // not applied yet
}

// NewReplay returns a replay that is positioned before the start of the run.
func (m *Model) NewReplay() *Replay {
	return &Replay{model: m, network: underlay.NewNetwork(m.Topology), faults: m.History.Faults, links: m.History.Links}
}

// Advance returns the paths at instant, which must not precede that of the previous call. It invalidates the previous result.
func (r *Replay) Advance(instant time.Duration) Snapshot {
	for ; len(r.faults) > 0 && r.faults[0].Time <= instant; r.faults = r.faults[1:] {
		if event := r.model.History.ResolveEvent(r.faults[0]); event.Action.IsLinkFault() {
			r.network.SetFault(event, r.faults[0].Active)
		}
	}
	for ; len(r.links) > 0 && r.links[0].Time <= instant; r.links = r.links[1:] {
		r.network.SetLinkState(r.links[0].LinkState)
	}
	return Snapshot{model: r.model, network: r.network, instant: instant}
}
