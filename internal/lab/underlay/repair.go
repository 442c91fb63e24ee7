package underlay

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Bursts describes the loss bursts of one direction of a path. The zero value has none.
type Bursts struct {
	Loss       float64       // the share of the time in outages
	MeanLength time.Duration // of the link with the longest
}

// MeasureBursts returns the loss bursts of path in the direction away from source.
func (n *Network) MeasureBursts(source mesh.SiteID, path mesh.Path) (bursts Bursts) {
	for _, id := range n.AppendPathLinks(make([]LinkID, 0, 2*maxTunnelLinks), source, path) {
		if link := &n.links[id]; link.hasLossBursts() {
			bursts = Bursts{1 - (1-bursts.Loss)*(1-link.impairments.burstLoss), max(bursts.MeanLength, link.impairments.burstLength)}
		}
	}
	return bursts
}

// RepairedFlow is one direction of a flow whose loss is repaired on its own path.
//
// The path's other flows are no help against loss: their packets reveal no gap and share no parity packet, but they do fill each group.
type RepairedFlow struct {
	Method        mesh.RepairMethod
	RetryInterval time.Duration
	// PacketInterval is the time between the packets of a flow that never pauses, and otherwise 0. PacketSize is in bytes.
	PacketInterval time.Duration
	PacketSize     int
	// OtherPacketRate is that of the other flows of its stream, per second. Their packets take the place of markers.
	OtherPacketRate float64
	// Bursts are those of the flow's direction, and ReverseBursts those that its requests meet.
	Bursts, ReverseBursts Bursts
	// LatencyLimit is the round trip beyond which a repaired packet counts as lost.
	LatencyLimit time.Duration
	// HasJitterLimit makes the packets of an outage count as lost too, because their retransmission compresses the gaps between them.
	HasJitterLimit bool
}

// RepairResult is the expected effect of repair.
type RepairResult struct {
	// Quality counts the packets that arrive within the latency limit. Its jitter includes the delay of every repaired packet.
	Quality OneWayQuality
	// Overhead is the bytes of parity, markers and retransmissions over those of the flow. The headers of its own packets are not included.
	Overhead float64
}

// markerSize is the size of a marker in bytes, with all its headers.
const markerSize = 68

// Evaluate returns the result on a path whose direction Forward carries the flow.
func (f *RepairedFlow) Evaluate(path Quality) RepairResult {
	result := RepairResult{Quality: path.Forward}
	if f.Method.IsZero() {
		return result
	}
	copyCount, slack := float64(f.Method.CopyCount), f.LatencyLimit-path.Latency()
	loss := 1 - min(path.Forward.MeanDelivery/max(1-f.Bursts.Loss, math.SmallestNonzeroFloat64), 1) // outside outages
	copyDelivery := 1 - math.Pow(loss, copyCount)
	// These are shares of the packets outside outages.
	missing, timely, delaySum := loss, 1-loss, 0.0
	if groupSize := float64(f.Method.ParityGroupSize); groupSize > 0 {
		restored := loss * copyDelivery * math.Pow(1-loss, groupSize-1)
		missing, delaySum = loss-restored, restored*float64(f.Method.MaxWait)
		if f.Method.MaxWait <= slack {
			timely += restored
		}
		result.Overhead = copyCount / f.getGroupFill()
	}
	burstShare := 0.0
	if f.Method.MaxDelay > 0 {
		exchange := f.describeExchange(path, loss)
		restored, inTime, meanDelay := exchange.integrate(min(slack, f.Method.MaxDelay), f.Method.MaxDelay)
		timely, delaySum = timely+missing*inTime, delaySum+missing*restored*meanDelay
		burstShare = exchange.getBurstShare(f.Bursts, min(slack, f.Method.MaxDelay))
		// Parity does not prevent the request of the packet that it restores.
		retransmitted := loss*restored + f.Bursts.Loss*exchange.getBurstShare(f.Bursts, f.Method.MaxDelay)
		result.Overhead += retransmitted*copyCount/max(copyDelivery, 0.01) + f.getMarkerOverhead()
	}
	if f.HasJitterLimit {
		burstShare = 0
	}
	result.Quality.MeanDelivery = max((1-f.Bursts.Loss)*timely+f.Bursts.Loss*burstShare, path.Forward.MeanDelivery)
	if delaySum > 0 {
		// A late packet differs from the one before it and from the one after it. The variance is that of a normal delay with this jitter.
		result.Quality.Variance, result.Quality.TailWeight = square(float64(path.Forward.Jitter())+2*delaySum)*math.Pi/4, 0
	}
	return result
}

// getGroupFill returns the number of the flow's own packets in each of its parity groups.
func (f *RepairedFlow) getGroupFill() float64 {
	if f.PacketInterval == 0 {
		return 1
	}
	return float64(min(1+f.Method.MaxWait/f.PacketInterval, time.Duration(f.Method.ParityGroupSize)))
}

func (f *RepairedFlow) getMarkerOverhead() float64 {
	markerCount := float64(mesh.RepairMarkerCount)
	if f.PacketInterval != 0 {
		markerCount = min(float64(f.PacketInterval/f.Method.MaxWait), markerCount)
	}
	// A marker is sent only if no other packet has followed. Those arrive at random.
	silentShare, sentCount := math.Exp(-f.OtherPacketRate*f.Method.MaxWait.Seconds()), 0.0
	for index := 1.0; index <= markerCount; index++ {
		sentCount += math.Pow(silentShare, index)
	}
	return sentCount * markerSize / float64(f.PacketSize)
}

// exchange describes the retransmission of one lost packet.
type exchange struct {
	// A packet or a marker follows every signalInterval, signalCount times, and reveals the gap unless it is lost too.
	signalInterval time.Duration
	signalCount    int
	signalLoss     float64
	// roundTime is the time from that arrival until the first retransmission arrives. A round succeeds with roundDelivery.
	roundTime, retryInterval time.Duration
	roundDelivery            float64
}

func (f *RepairedFlow) describeExchange(path Quality, loss float64) exchange {
	const maxSignalCount = 8
	copyCount := float64(f.Method.CopyCount)
	reverseLoss := 1 - min(path.Reverse.MeanDelivery/max(1-f.ReverseBursts.Loss, math.SmallestNonzeroFloat64), 1)
	// The receiver waits for a reordered packet, as long as the latest one of the stream was late.
	reorderTime := time.Millisecond + min(time.Duration(3*math.Sqrt(path.Forward.Variance)), path.Latency()/2)
	e := exchange{
		signalInterval: f.Method.MaxWait, signalCount: mesh.RepairMarkerCount, signalLoss: loss,
		roundTime: reorderTime + path.Latency(), retryInterval: f.RetryInterval,
		roundDelivery: (1 - math.Pow(reverseLoss, copyCount)) * (1 - f.ReverseBursts.Loss) * (1 - math.Pow(loss, copyCount)) * (1 - f.Bursts.Loss),
	}
	if f.PacketInterval != 0 && f.PacketInterval <= e.signalInterval {
		e.signalInterval, e.signalCount = f.PacketInterval, maxSignalCount
	}
	return e
}

// integrate returns the shares of the lost packets that arrive within maxDelay and within slack, and the mean delay of the former.
func (e *exchange) integrate(slack, maxDelay time.Duration) (restored, timely, meanDelay float64) {
	revealed := 1 - e.signalLoss
	for signal := 1; signal <= e.signalCount; signal, revealed = signal+1, revealed*e.signalLoss {
		delay, share := time.Duration(signal)*e.signalInterval+e.roundTime, revealed*e.roundDelivery
		for round := 0; round < mesh.MaxRepairRequestCount && delay <= maxDelay; round++ {
			if restored, meanDelay = restored+share, meanDelay+share*float64(delay); delay <= slack {
				timely += share
			}
			delay, share = delay+e.retryInterval, share*(1-e.roundDelivery)
		}
	}
	return restored, timely, meanDelay / max(restored, math.SmallestNonzeroFloat64)
}

// getBurstShare returns the share of the packets of outages whose retransmission arrives within slack. The rest of an outage
// has an exponential length, and the first signal after it reveals the gap.
func (e *exchange) getBurstShare(bursts Bursts, slack time.Duration) (share float64) {
	if e.signalCount == mesh.RepairMarkerCount { // No packet may follow, so the outage must end before the last marker.
		slack = min(slack, time.Duration(e.signalCount)*e.signalInterval+e.roundTime)
	}
	room, roundShare := slack-e.signalInterval-e.roundTime, (1-e.signalLoss)*e.roundDelivery
	for round := 0; round < mesh.MaxRepairRequestCount && room > 0 && bursts.Loss > 0; round++ {
		share += roundShare * -math.Expm1(-float64(room)/float64(bursts.MeanLength))
		room, roundShare = room-e.retryInterval, roundShare*(1-e.roundDelivery)
	}
	return share
}
