package scenario

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// DefaultBuffer is the Queue.Buffer of a link whose file gives none.
	DefaultBuffer = 100 * time.Millisecond
	maxBuffer     = units.Duration(time.Minute)
	// minVariationPeriod is the interval at which the link model samples variations.
	minVariationPeriod = units.Duration(100 * time.Millisecond)
	// maxVariationDepth leaves every link some capacity.
	maxVariationDepth = units.Percent(99)
)

// Queue describes the queue of each direction of an uplink, a trunk or a peering.
type Queue struct {
	// Buffer is the longest backlog, as time at the link's capacity. 0 is a policer, which drops and never delays.
	Buffer time.Duration
	// ForeignLoad is the fraction of the capacity that traffic from outside the mesh offers.
	ForeignLoad       float64
	CapacityVariation CapacityVariation
	DelayVariation    DelayVariation
	// HasPriorityQueue gives the packets that IsExpedited selects a queue of their own, which is always served first.
	HasPriorityQueue bool
}

// CapacityVariation lowers a link's capacity by a fraction that is uniform from 0 to Depth.
// The fraction is drawn again at exponential intervals with mean Period. The zero value is a constant capacity.
type CapacityVariation struct {
	Depth  float64
	Period time.Duration
}

// DelayVariation adds one heavy-tailed delay with the given Mean to all packets of a link.
// The delay is drawn again at exponential intervals with mean Period. The zero value adds none.
type DelayVariation struct {
	Mean, Period time.Duration
}

type queueSpec struct {
	Buffer            *units.Duration        `json:"buffer,omitzero"`
	ForeignLoad       units.Percent          `json:"foreign_load,omitzero"`
	CapacityVariation *capacityVariationSpec `json:"capacity_variation,omitzero"`
	DelayVariation    *delayVariationSpec    `json:"delay_variation,omitzero"`
	PriorityQueue     bool                   `json:"priority_queue,omitzero"`
}

type capacityVariationSpec struct {
	Depth  units.Percent  `json:"depth"`
	Period units.Duration `json:"period"`
}

type delayVariationSpec struct {
	Mean   units.Duration `json:"mean"`
	Period units.Duration `json:"period"`
}

func (spec *queueSpec) resolveQueue() (Queue, error) {
	buffer := yamlfile.GetOrDefault(spec.Buffer, units.Duration(DefaultBuffer))
	queue := Queue{Buffer: buffer.Duration(), ForeignLoad: spec.ForeignLoad.Fraction(), HasPriorityQueue: spec.PriorityQueue}
	err := checkRange("buffer", buffer, 0, maxBuffer)
	if variation := spec.CapacityVariation; variation != nil {
		queue.CapacityVariation = CapacityVariation{Depth: variation.Depth.Fraction(), Period: variation.Period.Duration()}
		err = cmp.Or(err,
			checkRange("capacity_variation.depth", variation.Depth, 0, maxVariationDepth),
			checkRange("capacity_variation.period", variation.Period, minVariationPeriod, maxDuration))
	}
	if variation := spec.DelayVariation; variation != nil {
		queue.DelayVariation = DelayVariation{Mean: variation.Mean.Duration(), Period: variation.Period.Duration()}
		err = cmp.Or(err,
			checkRange("delay_variation.mean", variation.Mean, 0, maxBuffer),
			checkRange("delay_variation.period", variation.Period, minVariationPeriod, maxDuration))
	}
	return queue, err
}
