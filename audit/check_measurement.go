package main

import (
	"fmt"
	"sort"
)

// minSampleCount is the 9 samples that one probe a second leaves in a window, less 3 for the links' own loss.
const minSampleCount = 6

// checkWindows checks that the delay of a fault has left a tunnel's measurements 10 s after the fault.
func (a auditor) checkWindows(siteIndex int) {
	s := a.Sites[siteIndex]
	for _, sample := range s.Windows {
		window := sample.getWindow()
		_, earlierRoundTrip := a.getNetwork(lookBack(window.Start, maxFaultDuration)).getWorstQuality(sample.Path)
		if sample.SampleCount == 0 || earlierRoundTrip <= maxTunnelRoundTrip || !a.getNetwork(window).isHealthy(sample.Path) {
			continue
		}
		// A gateway that stalls between taking a probe's timestamp and sending it adds that stall to a new sample.
		limit := maxTunnelRoundTrip + timingTolerance + s.getLongestLoggedStall(window) +
			a.Sites[sample.Path.Remote.Site].getLongestLoggedStall(window)
		a.expect(checkHardWindow, sample.MaxLatency <= limit, siteIndex, window.End, func() string {
			return fmt.Sprintf("%s has been healthy for 10 s, and its maximum latency is %v, expected at most %v",
				a.formatPath(sample.Path), sample.MaxLatency, limit)
		})
	}
}

// checkSampleCounts checks that the path of decision was measured once a second while it was healthy and carried the flow.
func (a auditor) checkSampleCounts(f *flowHistory, decision *flowEvent, tenure interval) {
	if tenure.length() < maxMeasurementAge {
		return
	}
	samples := a.Sites[f.owner].Windows
	firstIndex := sort.Search(len(samples), func(index int) bool { return samples[index].getWindow().Start >= tenure.Start })
	for _, sample := range samples[firstIndex:] {
		window := sample.getWindow()
		if window.End > tenure.End {
			return
		}
		if sample.Path == decision.Path && a.getNetwork(window).isHealthy(sample.Path) {
			a.expect(checkProbeRate, sample.SampleCount >= minSampleCount, f.owner, window.End, func() string {
				return fmt.Sprintf("%s has been healthy and in use for 10 s, and has %d samples", a.formatPath(sample.Path), sample.SampleCount)
			})
		}
	}
}

// getWindow returns the period in which the samples behind s must have been taken.
func (s windowSample) getWindow() interval {
	return interval{s.Call.Start - maxMeasurementAge, s.Call.End}
}
