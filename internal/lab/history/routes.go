package history

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// RoutePeriod is a series of consecutive samples in which one process of a gateway had the same learned routes for Prefix.
type RoutePeriod struct {
	Prefix netip.Prefix  `json:"prefix"`
	Sites  []mesh.SiteID `json:"sites,omitempty"` // in ascending order
	Start  time.Duration `json:"start_ns"`        // read after the first answer
	End    time.Duration `json:"end_ns"`          // read before the last request, so it precedes Start if there was only one
	// IsFirst marks the first period of a process.
	IsFirst bool `json:"first,omitempty"`
}

// RecordRoute records that the gateway had prefix from sites at some time between requestTime and replyTime. It does not retain sites.
func (r *Recorder) RecordRoute(requestTime, replyTime time.Duration, prefix netip.Prefix, sites []mesh.SiteID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, isOpen := r.openRoutes[prefix]
	if isOpen && slices.Equal(r.site.Routes[index].Sites, sites) {
		r.site.Routes[index].End = requestTime
		return
	}
	if r.openRoutes == nil {
		r.openRoutes = map[netip.Prefix]int{}
	}
	r.openRoutes[prefix] = len(r.site.Routes)
	r.site.Routes = append(r.site.Routes, RoutePeriod{Prefix: prefix, Sites: slices.Clone(sites), Start: replyTime, End: requestTime, IsFirst: !isOpen})
}

func (v validator) validateRoutePeriod(period *RoutePeriod) (time.Duration, error) {
	for _, site := range period.Sites {
		if err := v.validateSiteID(site); err != nil {
			return period.Start, err
		}
	}
	return period.Start, validateIndex("watched prefix", slices.Index(v.Scenario.WatchedPrefixes, period.Prefix), len(v.Scenario.WatchedPrefixes))
}
