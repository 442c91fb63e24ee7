package groundtruth

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// sortDeliveries returns each site's delivery periods in order of sending site, then of Start.
func sortDeliveries(h *history.History) [][]history.DeliveryPeriod {
	return parallel.Map(h.Sites, func(site history.Site) []history.DeliveryPeriod {
		return slices.SortedFunc(slices.Values(site.Deliveries), func(a, b history.DeliveryPeriod) int {
			return cmp.Or(cmp.Compare(a.FromSite, b.FromSite), cmp.Compare(a.Start, b.Start))
		})
	})
}

// ListDeliveries returns the periods in which any tunnel delivered packets from sender to receiver, in order of Start.
func (m *Model) ListDeliveries(sender, receiver mesh.SiteID) []history.DeliveryPeriod {
	periods := m.deliveries[receiver-1]
	start := sort.Search(len(periods), func(index int) bool { return periods[index].FromSite >= sender })
	end := sort.Search(len(periods), func(index int) bool { return periods[index].FromSite > sender })
	return periods[start:end]
}

// ListSenders returns the sites whose packets reached receiver during interval, in ascending order.
func (m *Model) ListSenders(receiver mesh.SiteID, interval history.Interval) []mesh.SiteID {
	var senders []mesh.SiteID
	for _, period := range m.deliveries[receiver-1] {
		if history.NewClosedInterval(period.Start, period.End).Overlaps(interval) {
			senders = append(senders, period.FromSite)
		}
	}
	return slices.Compact(senders)
}

// FindLastDelivery returns upper bounds on the send time and the arrival time of the newest
// packet that tunnel had delivered at instant. They are -scenario.Forever if there was none.
func (m *Model) FindLastDelivery(tunnel underlay.Tunnel, instant time.Duration) (sendTime, arrivalTime time.Duration) {
	sendTime, arrivalTime = -scenario.Forever, -scenario.Forever
	for _, period := range m.ListDeliveries(tunnel.From.Site, tunnel.To.Site) {
		if belongsToTunnel(period, tunnel) && period.Start <= instant {
			end := min(period.End, instant)
			sendTime, arrivalTime = max(sendTime, end-period.MinDelay), max(arrivalTime, end)
		}
	}
	return sendTime, arrivalTime
}

// FindLastDeliveryStart returns the start of the last delivery period of tunnel that began by instant, or -scenario.Forever.
// All packets of a period come from one process of the sender.
func (m *Model) FindLastDeliveryStart(tunnel underlay.Tunnel, instant time.Duration) time.Duration {
	for _, period := range slices.Backward(m.ListDeliveries(tunnel.From.Site, tunnel.To.Site)) {
		if belongsToTunnel(period, tunnel) && period.Start <= instant {
			return period.Start
		}
	}
	return -scenario.Forever
}

// FindNextDelivery returns a lower bound on the arrival time of the first packet
// that was sent into tunnel at or after instant, or scenario.Forever if none arrived.
func (m *Model) FindNextDelivery(tunnel underlay.Tunnel, instant time.Duration) time.Duration {
	isSelected := func(period history.DeliveryPeriod) bool { return belongsToTunnel(period, tunnel) }
	return findNextArrival(m.ListDeliveries(tunnel.From.Site, tunnel.To.Site), instant, isSelected)
}

// FindNextSiteDelivery is FindNextDelivery for all tunnels from sender to receiver.
func (m *Model) FindNextSiteDelivery(sender, receiver mesh.SiteID, instant time.Duration) time.Duration {
	return findNextArrival(m.ListDeliveries(sender, receiver), instant, func(history.DeliveryPeriod) bool { return true })
}

func findNextArrival(periods []history.DeliveryPeriod, sendTime time.Duration, isSelected func(history.DeliveryPeriod) bool) time.Duration {
	for _, period := range periods {
		if isSelected(period) && period.End-period.MinDelay >= sendTime {
			return max(period.Start, sendTime+period.MinDelay)
		}
	}
	return scenario.Forever
}

func belongsToTunnel(period history.DeliveryPeriod, tunnel underlay.Tunnel) bool {
	return period.FromUplink == tunnel.From.Index && period.ToUplink == tunnel.To.Index
}

func (m *Model) buildRebinds() {
	m.rebinds = map[scenario.UplinkID][]time.Duration{}
	for _, activation := range m.Activations {
		for _, uplink := range activation.Event.Uplinks {
			if activation.Event.Action == scenario.ActionRebind && m.Topology.Uplink(uplink).NAT {
				m.rebinds[uplink] = append(m.rebinds[uplink], activation.Start)
			}
		}
	}
}

// getNATState reports whether the receiver's NAT blocks tunnel at instant, and a period for which that answer holds.
// After either end rebinds, it blocks the tunnel until a packet arrives with the new address.
func (m *Model) getNATState(tunnel underlay.Tunnel, instant time.Duration) (isBlocked bool, period history.Interval) {
	period = history.Interval{Start: -scenario.Forever, End: scenario.Forever}
	if len(m.rebinds) == 0 || !m.Topology.Uplink(tunnel.To).NAT {
		return false, period
	}
	for _, rebind := range slices.Concat(m.rebinds[tunnel.From], m.rebinds[tunnel.To]) {
		if rebind <= instant {
			period.Start = max(period.Start, rebind)
		} else {
			period.End = min(period.End, rebind)
		}
	}
	if period.Start == -scenario.Forever {
		return false, period
	}
	for _, delivery := range m.ListDeliveries(tunnel.From.Site, tunnel.To.Site) {
		if !belongsToTunnel(delivery, tunnel) || !period.Contains(delivery.Start) {
			continue
		}
		if delivery.Start <= instant {
			return false, history.Interval{Start: delivery.Start, End: period.End}
		}
		return true, history.Interval{Start: period.Start, End: delivery.Start}
	}
	return true, period
}
