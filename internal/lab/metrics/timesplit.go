package metrics

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// TimeSplit is how gateways spent a period, in percent of its length. Their threads overlap, so the sum can exceed 100.
type TimeSplit struct {
	UserPercent float64 `json:"user_percent"`
	// KernelPercent is mostly the sending and receiving of packets, and the wake-ups for them.
	KernelPercent   float64 `json:"kernel_percent"`
	DiskPercent     float64 `json:"disk_percent"`
	RunQueuePercent float64 `json:"run_queue_percent"`
	// AsleepPercent is the remainder, a wait for a timer or a packet.
	AsleepPercent float64 `json:"asleep_percent"`
	// StolenPercent is the share of their hosts' CPU time that a hypervisor withheld. It overlaps the others.
	StolenPercent float64 `json:"stolen_percent"`
}

// schedulerTotals holds seconds.
type schedulerTotals struct{ elapsed, cpu, kernel, disk, queue, stolen float64 }

// splitTime covers at most maxLength of each completion. It returns nil if the history has no scheduler samples of that time.
func (a *analysis) splitTime(completions []completion, maxLength time.Duration) *TimeSplit {
	var totals schedulerTotals
	for _, next := range completions {
		totals.addSamples(a.History.Site(next.site).Scheduler, history.Interval{Start: next.Start, End: next.Start + min(next.Length(), maxLength)})
	}
	if totals.elapsed == 0 {
		return nil
	}
	getPercent := func(seconds float64) float64 { return roundToThousandths(computePercent(seconds, totals.elapsed)) }
	kernel := min(totals.kernel, totals.cpu) // The kernel time has a coarser resolution.
	return &TimeSplit{
		UserPercent: getPercent(totals.cpu - kernel), KernelPercent: getPercent(kernel),
		DiskPercent: getPercent(totals.disk), RunQueuePercent: getPercent(totals.queue), StolenPercent: getPercent(totals.stolen),
		AsleepPercent: getPercent(max(totals.elapsed-totals.cpu-totals.disk-totals.queue, 0)),
	}
}

// addSamples takes the growth between two samples as uniform, and the later one's disk wait as lasting since the earlier.
func (t *schedulerTotals) addSamples(samples []history.SchedulerSample, interval history.Interval) {
	firstIndex, _ := slices.BinarySearchFunc(samples, interval.Start, func(sample history.SchedulerSample, start time.Duration) int {
		return cmp.Compare(sample.Time, start)
	})
	for index := max(firstIndex, 1); index < len(samples) && samples[index-1].Time < interval.End; index++ {
		previous, current := &samples[index-1], &samples[index]
		period := history.Interval{Start: previous.Time, End: current.Time}
		if period.IsEmpty() || current.CPUTime < previous.CPUTime { // A new process counts from 0.
			continue
		}
		overlap := period.Intersect(interval).Length().Seconds()
		getShare := func(growth time.Duration) float64 {
			return max(growth, 0).Seconds() * overlap / period.Length().Seconds()
		}
		t.elapsed += overlap
		t.cpu += getShare(current.CPUTime - previous.CPUTime)
		t.kernel += getShare(current.KernelTime - previous.KernelTime)
		t.queue += getShare(current.QueueTime - previous.QueueTime)
		if previous.StolenTime > 0 {
			t.stolen += getShare(current.StolenTime - previous.StolenTime)
		}
		if current.IsOnDisk {
			t.disk += overlap
		}
	}
}
