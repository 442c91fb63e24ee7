package history

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// DisturbanceKind states what a late host did to a site.
type DisturbanceKind string

// The kinds of a Disturbance.
const (
	// DisturbancePause means that the site's gateway may have had no CPU for Delay within the interval.
	DisturbancePause DisturbanceKind = "pause"
	// DisturbanceDelay means that packets arrived up to Delay later than the link model says.
	DisturbanceDelay DisturbanceKind = "delay"
	// DisturbanceLoss means that packets which the link model delivers may have been dropped.
	DisturbanceLoss DisturbanceKind = "loss"
	// DisturbanceClient means that the lab itself was up to Delay late to apply a fault, a link state or a step of the data plane.
	DisturbanceClient DisturbanceKind = "client"
	// DisturbanceSaturation is a DisturbanceClient during which the host's gateways could have filled its CPUs by themselves.
	DisturbanceSaturation DisturbanceKind = "saturation"
)

// Disturbance is a fault that the scenario lacks, and that a host of the lab caused. The lab measures
// it, never a gateway. For packets, the interval spans their send times and their arrivals.
type Disturbance struct {
	Start time.Duration   `json:"start_ns"`
	End   time.Duration   `json:"end_ns"`
	Kind  DisturbanceKind `json:"kind"`
	Site  mesh.SiteID     `json:"site"`
	// Peer, if not 0, restricts a delay or a loss to the packets from Peer to Site. Otherwise it applies to all packets to and from Site.
	Peer  mesh.SiteID   `json:"peer,omitempty"`
	Delay time.Duration `json:"delay_ns,omitempty"`
}

// DisturbanceLog merges the overlapping disturbances of each kind, site and peer. The zero value is ready for concurrent use.
type DisturbanceLog struct {
	mutex         sync.Mutex
	records       []Disturbance
	latestIndexes map[disturbanceKey]int
}

type disturbanceKey struct {
	kind       DisturbanceKind
	site, peer mesh.SiteID
}

// Add records added, by extending the latest record of its kind, site and peer if they overlap.
// Pauses stay separate: a gateway runs between two, so their sum would overstate them.
func (l *DisturbanceLog) Add(added Disturbance) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := disturbanceKey{kind: added.Kind, site: added.Site, peer: added.Peer}
	index, exists := l.latestIndexes[key]
	if exists && added.Kind != DisturbancePause && added.Start <= l.records[index].End && l.records[index].Start <= added.End {
		l.records[index].merge(added)
		return
	}
	if l.latestIndexes == nil {
		l.latestIndexes = map[disturbanceKey]int{}
	}
	l.latestIndexes[key] = len(l.records)
	l.records = append(l.records, added)
}

func (d *Disturbance) merge(other Disturbance) {
	d.Start, d.End, d.Delay = min(d.Start, other.Start), max(d.End, other.End), max(d.Delay, other.Delay)
}

// Drain returns the records since the previous call.
func (l *DisturbanceLog) Drain() []Disturbance {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := l.records
	l.records, l.latestIndexes = nil, nil
	return records
}

func (v validator) validateDisturbance(disturbance *Disturbance) (time.Duration, error) {
	if disturbance.End < disturbance.Start || disturbance.End > maxRunTime || disturbance.Delay < 0 || disturbance.Delay > maxRunTime {
		return disturbance.Start, fmt.Errorf("end is %v and delay %v, expected at least the start and 0s", disturbance.End, disturbance.Delay)
	}
	return disturbance.Start, cmp.Or(
		validateChoice("kind", disturbance.Kind, DisturbancePause, DisturbanceDelay, DisturbanceLoss, DisturbanceClient, DisturbanceSaturation),
		v.validateSiteID(disturbance.Site), v.validateSiteID(max(disturbance.Peer, 1)))
}
