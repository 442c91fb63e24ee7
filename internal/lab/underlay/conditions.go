package underlay

import (
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// LinkConditions is the part of a link's behavior that varies with time and not with
// the mesh's load. A driver that keeps queues of real packets needs nothing else from Dynamics.
type LinkConditions struct {
	Capacity    units.Rate // 0 means unlimited
	ForeignLoad units.Rate
	Buffer      time.Duration // see scenario.Queue
	AddedDelay  time.Duration // of scenario.DelayVariation
	Outage      bool          // a loss burst is in progress

	HasPriorityQueue bool
}

// GetConditions returns a link's conditions as of the last Step.
func (d *Dynamics) GetConditions(id LinkID) LinkConditions {
	return LinkConditions{
		Capacity: d.Capacity(id), ForeignLoad: d.network.ForeignLoad(id), Buffer: d.network.Queue(id).Buffer,
		AddedDelay: d.queues[id].addedDelay, Outage: d.queues[id].published.Outage, HasPriorityQueue: d.network.Queue(id).HasPriorityQueue,
	}
}
