package metrics

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/units"
)

// inFlightTime is the end of a run that the endpoints' figures omit, because its packets may still have been in a queue.
const inFlightTime = 2 * time.Second

// Endpoints is what the applications of a run with real packets measured. The fields with the prefix Path
// are what the ground truth of the flows' paths predicts, so a difference arose in the gateways or in the lab.
type Endpoints struct {
	// GoodputPercent is the received share of the bytes that the flows offered during their lifetimes.
	GoodputPercent float64 `json:"goodput_percent"`
	// The other figures describe UDP flows. The distributions are over flow-seconds.
	SentPackets     int          `json:"sent_packets"`
	LossPercent     float64      `json:"loss_percent"`
	PathLossPercent float64      `json:"path_loss_percent"`
	RoundTripMs     Distribution `json:"round_trip_ms"`
	PathRoundTripMs Distribution `json:"path_round_trip_ms"`
	JitterMs        Distribution `json:"jitter_ms"`
	PathJitterMs    Distribution `json:"path_jitter_ms"`
}

// endpointTotals accumulates an Endpoints.
type endpointTotals struct {
	offeredBytes, receivedBytes                      float64
	sentCount, receivedCount                         int
	pathLossCount                                    float64
	roundTrips, pathRoundTrips, jitters, pathJitters []float64
}

// computeEndpoints returns nil unless the run had real packets.
func (a *analysis) computeEndpoints() *ByPriority[Endpoints] {
	if !a.hasRealPackets() {
		return nil
	}
	window := a.getSettledWindow()
	return new(mapClasses(a.flowsByClass, func(flows []*evaluatedFlow) Endpoints {
		var totals endpointTotals
		for _, flow := range flows {
			if !flow.pattern.IsTransaction {
				totals.addFlow(a.Model, flow, window, a.listEndpointSamples(flow, window))
			}
		}
		return totals.summarize()
	}))
}

func sumReceivedBytes(samples []history.EndpointSample) (byteCount float64) {
	for _, sample := range samples {
		byteCount += float64(sample.Forward.ReceivedBytes + sample.Reverse.ReceivedBytes)
	}
	return byteCount
}

func (t *endpointTotals) addFlow(model *groundtruth.Model, flow *evaluatedFlow, window history.Interval, samples []history.EndpointSample) {
	offeredBytes := 2 * getByteRate(flow) * flow.counted.Intersect(window).Length().Seconds()
	for _, sample := range samples {
		if !flow.Elastic {
			t.addSample(model, flow, sample)
		}
	}
	t.offeredBytes += offeredBytes
	if flow.pattern.Burst != 0 { // Its bursts offer more or less than its mean rate.
		share, hasSent := computeReceivedShare(samples)
		if hasSent || flow.GetState(flow.counted.End-1).Phase != history.PhaseRouted {
			offeredBytes *= share
		}
		t.receivedBytes += offeredBytes
		return
	}
	t.receivedBytes += min(sumReceivedBytes(samples), offeredBytes)
}

func (t *endpointTotals) addSample(model *groundtruth.Model, flow *evaluatedFlow, sample history.EndpointSample) {
	forward, reverse := sample.Forward, sample.Reverse
	t.sentCount += forward.SentPackets + reverse.SentPackets
	t.receivedCount += forward.ReceivedPackets + reverse.ReceivedPackets
	interval := flow.counted.Intersect(history.Interval{Start: sample.Time, End: sample.Time + history.EndpointInterval})
	losses := computeMeanPathLosses(groundtruth.NewDeliveryTracer(model, getLosses), flow, interval)
	t.pathLossCount += losses[0]*float64(forward.SentPackets) + losses[1]*float64(reverse.SentPackets)

	midpoint := interval.Start + interval.Length()/2
	state := flow.GetState(midpoint)
	if state.Phase == history.PhaseRouted && forward.ReceivedPackets > 0 && reverse.ReceivedPackets > 0 {
		quality := model.MeasureRoute(flow.getRoute(state), midpoint)
		t.roundTrips = append(t.roundTrips, units.ToMilliseconds(forward.MeanDelay+reverse.MeanDelay))
		t.pathRoundTrips = append(t.pathRoundTrips, units.ToMilliseconds(quality.Latency()))
		t.jitters = append(t.jitters, units.ToMilliseconds(max(forward.Jitter, reverse.Jitter)))
		t.pathJitters = append(t.pathJitters, units.ToMilliseconds(quality.Jitter()))
	}
}

// computeMeanPathLosses returns the mean loss of the flow's forward and return paths, over the parts of interval in which it has them.
func computeMeanPathLosses(lossTracer *groundtruth.DeliveryTracer[[2]float64], flow *evaluatedFlow, interval history.Interval) (losses [2]float64) {
	routedSeconds := math.SmallestNonzeroFloat64
	for period, state := range flow.States() {
		if state.Phase != history.PhaseRouted {
			continue
		}
		for _, span := range lossTracer.Trace(flow.getPacketRoute(state), period.Intersect(interval)) {
			seconds := span.Length().Seconds()
			losses[0], losses[1] = losses[0]+span.Class[0]*seconds, losses[1]+span.Class[1]*seconds
			routedSeconds += seconds
		}
	}
	return [2]float64{losses[0] / routedSeconds, losses[1] / routedSeconds}
}

func getLosses(quality underlay.Quality) [2]float64 {
	return [2]float64{1 - quality.Forward.Delivery, 1 - quality.Reverse.Delivery}
}

func (t *endpointTotals) summarize() Endpoints {
	return Endpoints{
		GoodputPercent:  computePercent(t.receivedBytes, t.offeredBytes),
		SentPackets:     t.sentCount,
		LossPercent:     computePercent(t.sentCount-t.receivedCount, t.sentCount),
		PathLossPercent: computePercent(t.pathLossCount, float64(t.sentCount)),
		RoundTripMs:     NewDistribution(t.roundTrips), PathRoundTripMs: NewDistribution(t.pathRoundTrips),
		JitterMs: NewDistribution(t.jitters), PathJitterMs: NewDistribution(t.pathJitters),
	}
}
