package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	month            = 30 * 24 * time.Hour
	kilobitsPerByte  = 8.0 / 1000
	bytesPerMegabyte = 1e6
	bytesPerGigabyte = 1e9
)

// Resources holds distributions over a set of sites. A simulation models CPU time, and measures no memory.
type Resources struct {
	ControlKbit           Distribution `json:"control_kbit"`
	ControlKbitPeak       Distribution `json:"control_kbit_peak"`
	IdleMeteredGBPerMonth Distribution `json:"idle_metered_gb_per_month"` // over the sites' metered uplinks
	CPUPercent            Distribution `json:"cpu_percent"`
	MemoryMB              Distribution `json:"memory_mb"`
}

// uplinkUse is an interval in which a flow used a metered uplink.
type uplinkUse struct {
	history.Interval
	uplink scenario.UplinkID
}

type uplinkIntervals map[scenario.UplinkID][]history.Interval

func (a *analysis) computeResources() (branch, hub Resources) {
	busyIntervals := uplinkIntervals{}
	for _, use := range slices.Concat(parallel.MapChunks(a.Flows, flowsPerChunk, a.listMeteredUses)...) {
		busyIntervals[use.uplink] = append(busyIntervals[use.uplink], use.Interval)
	}
	branches := slices.DeleteFunc(slices.Clone(a.Topology.Sites), func(site scenario.Site) bool { return site.Named })
	hubs := slices.DeleteFunc(slices.Clone(a.Topology.Sites), func(site scenario.Site) bool { return !site.Named })
	return a.summarizeResources(branches, busyIntervals), a.summarizeResources(hubs, busyIntervals)
}

func (a *analysis) listMeteredUses(flows []history.FlowLog) []uplinkUse {
	var uses []uplinkUse
	for index := range flows {
		for interval, state := range flows[index].States() {
			if state.Phase != history.PhaseRouted {
				continue
			}
			for _, uplink := range a.appendMeteredUplinks(nil, flows[index].Source, state.Owner.Path) {
				uses = append(uses, uplinkUse{Interval: interval, uplink: uplink})
			}
		}
	}
	return uses
}

func (a *analysis) summarizeResources(sites []scenario.Site, busyIntervals uplinkIntervals) Resources {
	var meanRates, peakRates, idleVolumes, cpuPercents, memorySizes []float64
	for _, site := range sites {
		traffic, idleTraffic := a.measureTraffic(&site, busyIntervals)
		meanRates, peakRates = traffic.appendMean(meanRates), traffic.appendPeak(peakRates)
		for uplink := range idleTraffic {
			idleVolumes = idleTraffic[uplink].appendMean(idleVolumes)
		}
		cpu, peakMemory := a.measureUsage(a.History.Site(site.ID).Usage)
		cpuPercents = cpu.appendMean(cpuPercents)
		if peakMemory > 0 {
			memorySizes = append(memorySizes, float64(peakMemory)/bytesPerMegabyte)
		}
	}
	return Resources{
		ControlKbit: NewDistribution(meanRates), ControlKbitPeak: NewDistribution(peakRates), IdleMeteredGBPerMonth: NewDistribution(idleVolumes),
		CPUPercent: NewDistribution(cpuPercents), MemoryMB: NewDistribution(memorySizes),
	}
}

// measureTraffic returns a site's control traffic in kbit/s and, by uplink index, that of its idle metered uplinks in GB per month.
func (a *analysis) measureTraffic(
	site *scenario.Site, busyIntervals uplinkIntervals,
) (traffic rateMeter, idleTraffic [mesh.MaxUplinks]rateMeter) {
	samples := a.History.Site(site.ID).Traffic
	for index := 1; index < len(samples); index++ {
		interval, byteCount := history.Interval{Start: samples[index-1].Time, End: samples[index].Time}, 0.0
		if !a.isIntervalCounted(interval) {
			continue
		}
		for uplink := range mesh.UplinkIndex(len(site.Uplinks)) {
			uplinkByteCount := float64(samples[index].UplinkBytes[uplink] - samples[index-1].UplinkBytes[uplink])
			byteCount += uplinkByteCount
			if site.Uplinks[uplink].Metered &&
				!slices.ContainsFunc(busyIntervals[scenario.UplinkID{Site: site.ID, Index: uplink}], interval.Overlaps) {
				idleTraffic[uplink].add(interval, uplinkByteCount*month.Seconds()/bytesPerGigabyte)
			}
		}
		traffic.add(interval, byteCount*kilobitsPerByte)
	}
	return traffic, idleTraffic
}

// measureUsage returns a process's CPU use in percent of a core, and its highest memory use in bytes.
func (a *analysis) measureUsage(samples []history.UsageSample) (cpu rateMeter, peakMemory int64) {
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		interval := history.Interval{Start: previous.Time, End: current.Time}
		if !a.isIntervalCounted(interval) {
			continue
		}
		if current.CPUTime < previous.CPUTime {
			previous.CPUTime = 0 // the process was restarted
		}
		cpu.add(interval, 100*(current.CPUTime-previous.CPUTime).Seconds())
		peakMemory = max(peakMemory, previous.MemoryBytes, current.MemoryBytes)
	}
	return cpu, peakMemory
}

// isIntervalCounted reports whether the interval between two samples counts. The midpoint
// decides, because a process run takes its samples slightly after the whole second.
func (a *analysis) isIntervalCounted(interval history.Interval) bool {
	return !interval.IsEmpty() && a.window.Contains(interval.Start+interval.Length()/2)
}

// rateMeter computes the mean and the peak rate, per second, of amounts that accrue over intervals.
type rateMeter struct {
	amount, seconds, peakRate float64
}

func (m *rateMeter) add(interval history.Interval, amount float64) {
	m.amount += amount
	m.seconds += interval.Length().Seconds()
	m.peakRate = max(m.peakRate, amount/max(interval.Length(), time.Second).Seconds())
}

// appendMean appends the mean rate, unless no interval was added.
func (m *rateMeter) appendMean(samples []float64) []float64 {
	if m.seconds == 0 {
		return samples
	}
	return append(samples, m.amount/m.seconds)
}

// appendPeak appends the peak rate, unless no interval was added.
func (m *rateMeter) appendPeak(samples []float64) []float64 {
	if m.seconds == 0 {
		return samples
	}
	return append(samples, m.peakRate)
}
