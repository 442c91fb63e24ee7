package metrics

import (
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// deliverySteps is the number of delivery probabilities that goodput distinguishes. The links' loss has the same resolution.
const deliverySteps = 10_000

// Goodput is the delivered share of the bytes that flows offered, in percent.
type Goodput struct {
	All float64 `json:"all"`
	// ByPriority has nil for a priority that offered nothing.
	ByPriority [policy.LowestPriority + 1]*float64 `json:"by_priority"`
}

// dataVolume holds byte counts of both directions of flows.
type dataVolume struct {
	offered, sent, delivered float64 // each packet counted once
	metered                  float64 // counted once for each metered uplink, copies included
	copies, meteredCopies    float64
	savedPacketCount         float64 // the packets of which only the second copy arrived

	criticalSent, criticalLost float64 // by critical UDP flows
}

func (v *dataVolume) add(other dataVolume) {
	v.offered, v.delivered, v.metered = v.offered+other.offered, v.delivered+other.delivered, v.metered+other.metered
	v.sent, v.copies, v.meteredCopies = v.sent+other.sent, v.copies+other.copies, v.meteredCopies+other.meteredCopies
	v.savedPacketCount += other.savedPacketCount
	v.criticalSent, v.criticalLost = v.criticalSent+other.criticalSent, v.criticalLost+other.criticalLost
}

// scale multiplies all but the offered bytes by factor.
func (v *dataVolume) scale(factor float64) {
	for _, field := range [...]*float64{&v.sent, &v.delivered, &v.metered, &v.copies, &v.meteredCopies, &v.savedPacketCount} {
		*field *= factor
	}
}

// computeGoodput also returns the delivered share of the offered bytes of each of a.flows.
func (a *analysis) computeGoodput() (goodput Goodput, total dataVolume, deliveredShares []float64) {
	volumes := slices.Concat(parallel.MapChunks(a.flows, flowsPerChunk, func(flows []evaluatedFlow) []dataVolume {
		volumes, chunk := make([]dataVolume, len(flows)), *a
		chunk.deliveryTracer = groundtruth.NewDeliveryTracer(a.Model, getDeliveries)
		lossTracer := groundtruth.NewDeliveryTracer(a.Model, getLosses)
		for index := range flows {
			volumes[index] = chunk.measureVolume(&flows[index], lossTracer)
		}
		return volumes
	})...)
	var byPriority [len(goodput.ByPriority)]dataVolume
	for index, volume := range volumes {
		total.add(volume)
		byPriority[a.flows[index].priority].add(volume)
		deliveredShares = append(deliveredShares, computePercent(volume.delivered, volume.offered)/100)
	}
	goodput.All = roundToThousandths(computePercent(total.delivered, total.offered))
	for priority, volume := range byPriority {
		if volume.offered > 0 {
			goodput.ByPriority[priority] = new(roundToThousandths(computePercent(volume.delivered, volume.offered)))
		}
	}
	return goodput, total, deliveredShares
}

// convertToGigabytes rounds byteCount to kilobytes.
func convertToGigabytes(byteCount float64) float64 {
	const bytesPerKilobyte = 1000
	return math.Round(byteCount/bytesPerKilobyte) * bytesPerKilobyte / bytesPerGigabyte
}

func (a *analysis) measureVolume(flow *evaluatedFlow, lossTracer *groundtruth.DeliveryTracer[[2]float64]) dataVolume {
	volume := dataVolume{offered: 2 * getByteRate(flow) * flow.counted.Length().Seconds()}
	for interval, state := range flow.States() {
		for remainder := interval.Intersect(a.window); state.Phase == history.PhaseRouted && !remainder.IsEmpty(); {
			sourceState, period := a.GetProcessState(flow.Source, remainder.Start)
			if sourceState == history.ProcessRunning {
				volume.add(a.measureRouteVolume(flow, flow.getRoute(state), remainder.Intersect(period)))
				volume.add(a.measureRepairVolume(flow, flow.getRoute(state), remainder.Intersect(period)))
			}
			remainder.Start = period.End
		}
	}
	volume.add(a.measureLateResends(flow))
	if a.hasRealPackets() {
		a.applyReceivedVolume(flow, &volume)
	}
	if flow.isCritical() && !flow.Elastic && !flow.pattern.IsTransaction {
		volume.criticalSent, volume.criticalLost = volume.sent, volume.sent-volume.delivered
		if !a.hasRealPackets() {
			losses := computeMeanPathLosses(lossTracer, flow, flow.counted)
			volume.criticalLost = volume.sent * (losses[0] + losses[1]) / 2
		}
	}
	return volume
}

// getByteRate returns the bytes per second that flow offers in each direction.
func getByteRate(flow *evaluatedFlow) float64 { return float64(flow.Rate) / 8 }

// measureRouteVolume returns what flow sent and delivered on route during interval.
func (a *analysis) measureRouteVolume(flow *evaluatedFlow, route groundtruth.Route, interval history.Interval) dataVolume {
	volume := a.measureDirections(flow, route.WithoutCopies(), interval, [2]bool{true, true})
	if !route.HasCopies() {
		return volume
	}
	copies := a.measureDirections(flow, route.GetSecondRoute(), interval, [2]bool{route.ForwardCopy.Site != 0, route.ReturnCopy.Site != 0})
	savedBytes := a.measureDirections(flow, route, interval, [2]bool{true, true}).delivered - volume.delivered
	volume.add(dataVolume{delivered: savedBytes, metered: copies.metered, copies: copies.sent, meteredCopies: copies.metered})
	if savedBytes > 0 {
		volume.savedPacketCount = savedBytes / getByteRate(flow) * traffic.GetPacketRate(flow.Rate, flow.Elastic)
	}
	return volume
}

// getDeliveries returns the mean delivery of both directions, in deliverySteps.
func getDeliveries(quality underlay.Quality) [2]float64 {
	return [2]float64{math.Round(quality.Forward.MeanDelivery * deliverySteps), math.Round(quality.Reverse.MeanDelivery * deliverySteps)}
}

// measureDirections returns the volume of the forward and the return direction of route, where isIncluded is true.
// A metered uplink of the first paths counts all that its own site sends, and otherwise what is delivered.
func (a *analysis) measureDirections(
	flow *evaluatedFlow, route groundtruth.Route, interval history.Interval, isIncluded [2]bool,
) (volume dataVolume) {
	senders := [2]mesh.SiteID{route.Source, route.Return.Site}
	paths := [2]mesh.Path{route.Forward, route.Return.Reverse(route.Source)}
	for _, span := range a.deliveryTracer.Trace(route, interval) {
		for direction, sender := range senders {
			if !isIncluded[direction] {
				continue
			}
			path, sent := paths[direction], 0.0
			for part, withheld := range a.SplitByThrottle(flow.Flow, route, span.Interval) {
				sendingTime := part.Length()
				if flow.Elastic {
					sendingTime = a.IntegrateElasticShare(sender, path, part)
				}
				sent += getByteRate(flow) * sendingTime.Seconds() * (1 - withheld[direction])
			}
			delivered := sent * span.Class[direction] / deliverySteps
			volume.sent += sent
			volume.delivered += delivered
			volume.metered += delivered * float64(a.countMeteredUplinks(sender, path))
			if a.Topology.Uplink(scenario.UplinkID{Site: sender, Index: path.Local}).Metered && a.IsRunning(sender, span.Start) {
				volume.metered += sent - delivered
			}
		}
	}
	return volume
}
