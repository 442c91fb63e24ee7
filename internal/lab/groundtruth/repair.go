package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// RepairPeriod is a time in which one end of a flow repaired the loss of its packets by one method.
type RepairPeriod struct {
	history.Interval
	Path            mesh.Path // as the flow's source sees it
	IsReturn        bool      // the far end sent the packets
	Method          mesh.RepairMethod
	RetryInterval   time.Duration
	OtherPacketRate float64
}

func buildRepairPeriods(h *history.History) map[history.FlowID][]RepairPeriod {
	periods := map[history.FlowID][]RepairPeriod{}
	for _, site := range h.ListSiteIDs() {
		isRepairing := map[history.FlowID]bool{}
		for _, change := range h.Site(site).RepairChanges {
			id := change.FlowID
			if isRepairing[id] {
				periods[id][len(periods[id])-1].End = change.Time
			}
			if isRepairing[id] = change.Path != (mesh.Path{}); !isRepairing[id] {
				continue
			}
			period := RepairPeriod{
				Interval: history.Interval{Start: change.Time, End: scenario.Forever},
				Path:     change.Path, IsReturn: site != id.Source, Method: change.Method, RetryInterval: change.RetryInterval,
				OtherPacketRate: change.OtherPacketRate,
			}
			if period.IsReturn {
				period.Path = change.Path.Reverse(site)
			}
			periods[id] = append(periods[id], period)
		}
	}
	return periods
}

// ListRepairPeriods returns the periods of the flow with id. Those of each end are in time order.
func (m *Model) ListRepairPeriods(id history.FlowID) []RepairPeriod { return m.repairPeriods[id] }

// MeasureBursts returns the loss bursts of both directions of source's path at instant, and until when they hold.
func (m *Model) MeasureBursts(source mesh.SiteID, path mesh.Path, instant time.Duration) (forward, reverse underlay.Bursts, endTime time.Duration) {
	network, period := m.networks.get(instant)
	return network.MeasureBursts(source, path), network.MeasureBursts(path.Site, path.Reverse(source)), period.End
}
