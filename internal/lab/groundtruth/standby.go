package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// StandbyPeriod is a time in which one end of a flow sent copies on one standby.
type StandbyPeriod struct {
	history.Interval
	Path     mesh.Path // as the flow's source sees it
	IsReturn bool      // the far end sent the copies
	// ResendDuration is the time before Start whose packets were sent again at Start.
	ResendDuration time.Duration
}

func buildStandbyPeriods(h *history.History) map[history.FlowID][]StandbyPeriod {
	periods := map[history.FlowID][]StandbyPeriod{}
	for _, site := range h.ListSiteIDs() {
		isCopying := map[history.FlowID]bool{}
		for _, change := range h.Site(site).StandbyChanges {
			id := change.FlowID
			if isCopying[id] {
				periods[id][len(periods[id])-1].End = change.Time
			}
			// A flow's client is at one gateway of its site, so copies to another member only load the links.
			if isCopying[id] = change.Path != (mesh.Path{}) && (site == id.Source || change.Path.Site == id.Source); !isCopying[id] {
				continue
			}
			period := StandbyPeriod{
				Interval: history.Interval{Start: change.Time, End: scenario.Forever},
				Path:     change.Path, IsReturn: site != id.Source, ResendDuration: change.ResendDuration,
			}
			if period.IsReturn {
				period.Path = change.Path.Reverse(site)
			}
			periods[id] = append(periods[id], period)
		}
	}
	return periods
}

// ListStandbyPeriods returns the periods of the flow with id. Those of each end are in time order.
func (m *Model) ListStandbyPeriods(id history.FlowID) []StandbyPeriod { return m.standbyPeriods[id] }
