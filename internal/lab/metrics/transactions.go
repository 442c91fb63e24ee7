package metrics

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/units"
)

// The first retransmission timeouts of TCP: that of a SYN (RFC 6298), and Linux's least margin over the round-trip time.
const (
	synTimeout       = time.Second
	minTimeoutMargin = 200 * time.Millisecond
)

// Transactions describes the transactions that began after warmup, and whose timeout was within the run.
type Transactions struct {
	// TimeoutCount did not complete. Each counts with its timeout in CompletionMs.
	TimeoutCount int `json:"timeouts"`
	// CompletionMs runs from the client's request for a flow until it has the response.
	CompletionMs TailDistribution `json:"completion_ms"`
}

// TailDistribution is a Distribution with its 99.9th percentile.
type TailDistribution struct {
	Distribution
	P999 float64 `json:"p99_9"`
}

// computeTransactions returns nil if the run had none.
func (a *analysis) computeTransactions() *Transactions {
	var result Transactions
	var times []float64
	random := a.History.Scenario.NewRandom("transactions", 0)
	for index := range a.flows {
		flow := &a.flows[index]
		if !flow.pattern.IsTransaction || flow.counted != (history.Interval{Start: flow.RequestTime, End: flow.EndTime}) {
			continue
		}
		completionTime := a.findCompletionTime(flow)
		if !a.hasRealPackets() {
			completionTime = a.drawCompletionTime(random, flow)
		}
		if completionTime == flow.EndTime {
			result.TimeoutCount++
		}
		times = append(times, units.ToMilliseconds(completionTime-flow.RequestTime))
	}
	if len(times) == 0 {
		return nil
	}
	result.CompletionMs.Distribution = NewDistribution(times)
	result.CompletionMs.P999 = roundToThousandths(times[(999*len(times)+999)/1000-1])
	return &result
}

// findCompletionTime returns when the client of a real transaction had the response, or the flow's end if it never did.
func (a *analysis) findCompletionTime(flow *evaluatedFlow) time.Duration {
	for _, sample := range a.collectEndpointSamples(flow) {
		if sample.CompletionTime != 0 {
			return min(sample.CompletionTime, flow.EndTime)
		}
	}
	return flow.EndTime
}

// findOverduePeriod returns the time for which a real transaction took longer than its two round trips may.
func (a *analysis) findOverduePeriod(flow *evaluatedFlow, sla policy.SLA) history.Interval {
	return history.Interval{Start: flow.RequestTime + 2*min(sla.Latency, flow.EndTime), End: a.findCompletionTime(flow)}
}

// drawCompletionTime plays a transaction's handshake and exchange over the true quality of its paths.
func (a *analysis) drawCompletionTime(random *rand.Rand, flow *evaluatedFlow) time.Duration {
	for interval, state := range flow.States() {
		if state.Phase == history.PhaseRouted {
			sendTime, roundTrip := a.drawExchange(random, flow, interval.Start, synTimeout)
			sendTime, roundTrip = a.drawExchange(random, flow, sendTime+roundTrip, roundTrip+max(2*roundTrip, minTimeoutMargin))
			return min(sendTime+roundTrip, flow.EndTime)
		}
	}
	return flow.EndTime
}

// drawExchange repeats a packet from sendTime on, with a doubling timeout. It returns when the one that was answered was sent.
func (a *analysis) drawExchange(random *rand.Rand, flow *evaluatedFlow, sendTime, timeout time.Duration) (_, roundTrip time.Duration) {
	for ; sendTime < flow.EndTime; sendTime, timeout = sendTime+timeout, 2*timeout {
		if state := flow.GetState(sendTime); state.Phase == history.PhaseRouted && a.IsRunning(flow.Source, sendTime) {
			if quality := a.MeasureRoute(flow.getPacketRoute(state), sendTime); random.Float64() < quality.RoundTripDelivery() {
				return sendTime, quality.Forward.DrawDelay(random) + quality.Reverse.DrawDelay(random)
			}
		}
	}
	return flow.EndTime, 0
}
