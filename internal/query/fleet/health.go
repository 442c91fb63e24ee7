package fleet

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A site is degraded if more than one in maxUnreachableShare of its peers, and at least minWitnessCount, are unreachable.
// A hub nearly always has a few peers down, and one dead hub is a fault of that hub, not of each of its branches.
const maxUnreachableShare = 10

// SiteDetail holds everything that is wrong with a site.
type SiteDetail struct {
	Site     mesh.SiteID `cbor:"1,keyasint"`
	Problems []string    `cbor:"2,keyasint,omitempty"`
	// Uplinks holds the uplinks that are drained or not up, without their load and observations.
	Uplinks           []UplinkReport `cbor:"3,keyasint,omitempty"`
	OutOfSLAFlowCount uint64         `cbor:"4,keyasint,omitempty"`
	// Peers is zero unless too many are unreachable.
	Peers             PeerCounts       `cbor:"5,keyasint,omitzero"`
	WithdrawnServices []mesh.ServiceID `cbor:"6,keyasint,omitempty"`
}

// IsHealthy reports whether nothing is wrong.
func (d *SiteDetail) IsHealthy() bool {
	return len(d.Problems)+len(d.Uplinks)+len(d.WithdrawnServices) == 0 && d.OutOfSLAFlowCount == 0 && d.Peers == PeerCounts{}
}

// EvaluateHealth is the only judge of a site's health: its status, its live page and all fleet queries show this result.
func (r *Report) EvaluateHealth(site *config.Site) SiteDetail {
	detail := SiteDetail{Site: site.ID, WithdrawnServices: r.WithdrawnServices[:min(len(r.WithdrawnServices), maxProblemCount)]}
	for _, problem := range r.Problems[:min(len(r.Problems), maxProblemCount)] {
		detail.Problems = append(detail.Problems, truncateText(problem))
	}
	for _, uplink := range r.ListUplinks(site) {
		if uplink.IsDown || uplink.IsUnknown || uplink.IsDrained || uplink.Symptom != SymptomNone {
			uplink.FlowCount, uplink.Rate, uplink.Observations = 0, 0, nil
			detail.Uplinks = append(detail.Uplinks, uplink)
		}
	}
	for _, counts := range r.Flows {
		detail.OutOfSLAFlowCount += counts.OutOfSLA
	}
	unreachableCount := r.Peers.Total - min(r.Peers.Reachable, r.Peers.Total)
	if unreachableCount >= minWitnessCount && unreachableCount > r.Peers.Total/maxUnreachableShare {
		detail.Peers = r.Peers
	}
	return detail
}

// ListUplinks returns the first report of each uplink that site has.
func (r *Report) ListUplinks(site *config.Site) (uplinks []UplinkReport) {
	for _, uplink := range r.Uplinks {
		isListed := slices.ContainsFunc(uplinks, func(listed UplinkReport) bool { return listed.Index == uplink.Index })
		if site.Uplink(uplink.Index) != nil && !isListed {
			uplinks = append(uplinks, uplink)
		}
	}
	return uplinks
}
