package metrics

import (
	"slices"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// HubLoad describes the control datagrams that one named site read.
type HubLoad struct {
	Site       string  `json:"site"`
	CPUPercent float64 `json:"cpu_percent"`
	// A backlog is the mean wait of the urgent datagrams between two samples.
	PeakBacklogMs  float64 `json:"peak_backlog_ms"`
	FinalBacklogMs float64 `json:"final_backlog_ms"`
	// The rates are in datagrams per second, by the name of their wire.Kind.
	MeanRates map[string]float64 `json:"messages_per_s"`
	PeakRates map[string]float64 `json:"messages_per_s_peak"`
}

func (a *analysis) computeHubLoads() (loads []HubLoad) {
	for _, site := range a.Topology.Sites {
		samples := slices.DeleteFunc(slices.Clone(a.History.Site(site.ID).Usage), func(sample history.UsageSample) bool { return sample.Received == nil })
		if len(samples) > 0 {
			loads = append(loads, a.measureHubLoad(site.Name, samples))
		}
	}
	return loads
}

func (a *analysis) measureHubLoad(name string, samples []history.UsageSample) HubLoad {
	load := HubLoad{Site: name, MeanRates: map[string]float64{}, PeakRates: map[string]float64{}}
	if cpu, _ := a.measureUsage(samples); cpu.seconds > 0 {
		load.CPUPercent = cpu.amount / cpu.seconds
	}
	var meters [wire.KindCount]rateMeter
	for index := 1; index < len(samples); index++ {
		previous, current := *samples[index-1].Received, samples[index].Received
		interval := history.Interval{Start: samples[index-1].Time, End: samples[index].Time}
		if !a.isIntervalCounted(interval) {
			continue
		}
		if samples[index].CPUTime < samples[index-1].CPUTime {
			previous = history.ReceivedDatagrams{} // the process was restarted
		}
		for kind := range meters {
			meters[kind].add(interval, max(0, float64(current.Counts[kind])-float64(previous.Counts[kind])))
		}
		if current.UrgentCount > previous.UrgentCount {
			load.FinalBacklogMs = units.ToMilliseconds(current.UrgentWaitTime-previous.UrgentWaitTime) / float64(current.UrgentCount-previous.UrgentCount)
			load.PeakBacklogMs = max(load.PeakBacklogMs, load.FinalBacklogMs)
		}
	}
	for kind := range wire.KindCount {
		if meter := meters[kind]; meter.seconds > 0 {
			load.MeanRates[kind.String()], load.PeakRates[kind.String()] = meter.amount/meter.seconds, meter.peakRate
		}
	}
	return load
}
