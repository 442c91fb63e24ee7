package metrics

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

const (
	// A time series has at most maxBucketCount buckets, whose length is a multiple of minBucketLength.
	maxBucketCount  = 500
	minBucketLength = 100 * time.Millisecond

	bitsPerMegabit = 1e6
)

// Series holds the data of series.json.
type Series struct {
	TimeSeries
	Recoveries []ByPriority[[]float64] `json:"recovery_ms"` // sorted, by event index
	// Recovered is Recoveries without the flows that are unrecovered or still out of SLA.
	Recovered []ByPriority[[]float64] `json:"recovered_ms"`
}

// TimeSeries holds means over consecutive buckets, the first of which starts at the end of warmup.
type TimeSeries struct {
	BucketSeconds  float64               `json:"bucket_s"`
	OutOfSLAFlows  ByPriority[[]float64] `json:"out_of_sla_flows"`
	AvoidableFlows ByPriority[[]float64] `json:"avoidable_flows"`
	Trunks         []TrunkSeries         `json:"trunks"` // by region, then carrier
}

// TrunkSeries is the offered load of one trunk in its busier direction.
type TrunkSeries struct {
	Region       string    `json:"region"`
	Carrier      string    `json:"carrier"`
	CapacityMbit float64   `json:"capacity_mbit"` // without faults
	LoadMbit     []float64 `json:"load_mbit"`
}

// bucketGrid divides a window into buckets of one length. The last may be shorter.
type bucketGrid struct {
	window       history.Interval
	bucketLength time.Duration
}

func divideRoundingUp(dividend, divisor time.Duration) time.Duration {
	return (dividend + divisor - 1) / divisor
}

func (g bucketGrid) newSeries() []float64 {
	return make([]float64, divideRoundingUp(g.window.Length(), g.bucketLength))
}

// addValue adds a value that holds during interval, which must lie in the window, to the means in series.
func (g bucketGrid) addValue(series []float64, interval history.Interval, value float64) {
	for index := (interval.Start - g.window.Start) / g.bucketLength; g.window.Start+index*g.bucketLength < interval.End; index++ {
		start := g.window.Start + index*g.bucketLength
		bucket := g.window.Intersect(history.Interval{Start: start, End: start + g.bucketLength})
		series[index] += value * float64(bucket.Intersect(interval).Length()) / float64(bucket.Length())
	}
}

func (a *analysis) computeTimeSeries() TimeSeries {
	grid := bucketGrid{
		window: a.window, bucketLength: max(divideRoundingUp(a.window.Length(), maxBucketCount*minBucketLength), 1) * minBucketLength,
	}
	countFlows := func(isIncluded func(*breach) bool) ByPriority[[]float64] {
		return mapClasses(a.flowsByClass, func(flows []*evaluatedFlow) []float64 {
			counts := grid.newSeries()
			for _, flow := range flows {
				for index := range flow.breaches {
					if breach := &flow.breaches[index]; isIncluded(breach) {
						grid.addValue(counts, breach.Interval, 1)
					}
				}
			}
			for index, count := range counts {
				counts[index] = roundToThousandths(count)
			}
			return counts
		})
	}
	return TimeSeries{
		BucketSeconds:  grid.bucketLength.Seconds(),
		OutOfSLAFlows:  countFlows(func(*breach) bool { return true }),
		AvoidableFlows: countFlows(func(breach *breach) bool { return breach.avoidability == avoidable }),
		Trunks:         a.computeTrunkSeries(grid),
	}
}

func (a *analysis) computeTrunkSeries(grid bucketGrid) []TrunkSeries {
	loads := make([][]float64, 2*len(a.Topology.Trunks))
	for link := range loads {
		loads[link] = grid.newSeries()
	}
	for load := range a.iterateTrunkLoads(a.window) {
		grid.addValue(loads[load.link], load.Interval, load.bitsPerSecond/bitsPerMegabit)
	}
	series := make([]TrunkSeries, len(a.Topology.Trunks))
	for index, trunk := range a.Topology.Trunks {
		out, in := a.HealthyNetwork.TrunkLinks(index)
		for bucket := range loads[out] {
			loads[out][bucket] = roundToThousandths(max(loads[out][bucket], loads[in][bucket]))
		}
		series[index] = TrunkSeries{
			Region: a.Topology.Regions[trunk.Region].Name, Carrier: a.Topology.Carriers[trunk.Carrier].Name,
			CapacityMbit: float64(trunk.Capacity) / bitsPerMegabit, LoadMbit: loads[out],
		}
	}
	return series
}
