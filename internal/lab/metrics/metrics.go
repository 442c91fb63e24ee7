// Package metrics computes the performance figures of a run from its history
// and ground truth. Warmup is not counted. docs/lab/report.md defines each figure.
package metrics

import (
	"math"
	"slices"
	"sync"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/mesh"
)

const flowsPerChunk = 1024

// Metrics holds the figures of report.json.
type Metrics struct {
	MeanPeerCount float64 `json:"mean_peer_count"`
	AllRoutingMs  float64 `json:"all_routing_ms"`
	FlowMetrics
	GoodputPercent Goodput `json:"goodput_percent"`
	// ElasticGoodputRatio is what transfers received over what the links could fairly have given them. It is nil without any.
	ElasticGoodputRatio *float64               `json:"elastic_goodput_ratio"`
	Redundancy          Redundancy             `json:"redundancy"`
	MeteredDataGB       float64                `json:"metered_data_gb"`
	Policies            map[string]FlowMetrics `json:"policies"`
	Decisions           Decisions              `json:"decisions"`
	Events              []Event                `json:"events"`
	Phases              []Phase                `json:"phases"`
	Edits               Edits                  `json:"edits"`
	Branch              Resources              `json:"branch"`
	Hub                 Resources              `json:"hub"`
	HubLoads            []HubLoad              `json:"hub_loads"`
	// Endpoints is nil unless the run had real packets.
	Endpoints *ByPriority[Endpoints] `json:"endpoints,omitempty"`
	// Transactions is nil unless the run had any.
	Transactions *Transactions `json:"transactions,omitempty"`
	// CriticalLossPercent is the share of their packets that critical flows lost, other than TCP flows.
	CriticalLossPercent float64 `json:"critical_loss_percent"`
}

// analysis holds what all figures of one run share.
type analysis struct {
	*groundtruth.Model
	window history.Interval // the counted part of the run
	flows  []evaluatedFlow  // the counted flows
	// flowsByClass points into flows.
	flowsByClass ByPriority[[]*evaluatedFlow]

	endpointSamples  map[history.FlowID][]history.EndpointSample
	disturbedPeriods map[mesh.SiteID][]history.Interval // see mergeDisturbances
	faultRegions     [][]int                            // the affected regions of each of Activations

	// deliveryTracer classifies by getDeliveries. Only the copy of the analysis that one goroutine of computeGoodput owns has one.
	deliveryTracer *groundtruth.DeliveryTracer[[2]float64]
}

// Compute returns the figures of a run, and the series from which charts and pooled percentiles are made.
func Compute(model *groundtruth.Model) (Metrics, Series) {
	a := &analysis{Model: model, window: history.Interval{Start: model.History.Scenario.Warmup, End: model.History.Scenario.EndTime()}}
	a.endpointSamples = groupEndpointSamples(model.History)
	a.disturbedPeriods = mergeDisturbances(model.History.Disturbances)
	for _, activation := range a.Activations {
		a.faultRegions = append(a.faultRegions, a.listAffectedRegions(activation.Event))
	}
	a.flows = slices.Concat(parallel.MapChunks(model.Flows, flowsPerChunk, a.evaluateFlows)...)
	pointers := make([]*evaluatedFlow, len(a.flows))
	for index := range a.flows {
		pointers[index] = &a.flows[index]
	}
	a.flowsByClass = groupFlowsByClass(pointers)

	var metrics Metrics
	var series Series
	var tasks sync.WaitGroup
	tasks.Go(func() {
		metrics.MeanPeerCount, metrics.AllRoutingMs = a.computeMeanPeerCount(), a.computeAllRoutingTime()
	})
	tasks.Go(func() { metrics.FlowMetrics, metrics.Policies = a.computeFlowMetrics() })
	tasks.Go(func() {
		goodput, volume, deliveredShares := a.computeGoodput()
		metrics.ElasticGoodputRatio = a.computeElasticGoodputRatio(deliveredShares)
		metrics.CriticalLossPercent = computePercent(math.Round(volume.criticalLost), volume.criticalSent)
		metrics.GoodputPercent, metrics.MeteredDataGB = goodput, convertToGigabytes(volume.metered)
		metrics.Redundancy = a.computeRedundancy(volume)
	})
	tasks.Go(func() { metrics.Decisions = a.computeDecisions() })
	tasks.Go(func() { metrics.Events, series.Recoveries, series.Recovered = a.computeEvents() })
	tasks.Go(func() { metrics.Phases = a.computePhases() })
	tasks.Go(func() { metrics.Edits = a.computeEdits() })
	tasks.Go(func() { metrics.Branch, metrics.Hub = a.computeResources() })
	tasks.Go(func() { metrics.HubLoads = a.computeHubLoads() })
	tasks.Go(func() { series.TimeSeries = a.computeTimeSeries() })
	tasks.Go(func() { metrics.Endpoints = a.computeEndpoints() })
	tasks.Go(func() { metrics.Transactions = a.computeTransactions() })
	tasks.Wait()
	return metrics, series
}
