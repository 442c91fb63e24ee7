package runner

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/launcher"
)

const (
	minSchedulerInterval = 100 * time.Millisecond
	// schedulerIntervalPerSite keeps the sampling below about 5% of a core.
	schedulerIntervalPerSite = 4 * time.Millisecond
)

// schedulerSample is what the kernel's scheduler reports about a gateway's process at one lab time.
type schedulerSample struct {
	time, cpuTime time.Duration
	waitTimes     map[int]time.Duration // in a run queue, by thread ID
}

// findStarvation reports whether other processes kept the gateway from a CPU for most of the time since previous.
// Its own CPU time is subtracted, because its threads may have waited for each other.
func (s schedulerSample) findStarvation(previous schedulerSample) (pause history.Disturbance, isFound bool) {
	var longestWait time.Duration
	for threadID, previousWait := range previous.waitTimes {
		longestWait = max(longestWait, s.waitTimes[threadID]-previousWait)
	}
	interval, delay := s.time-previous.time, longestWait-max(s.cpuTime-previous.cpuTime, 0)
	// The kernel accounts for a wait when it ends.
	return history.Disturbance{Start: previous.time - delay, End: s.time, Kind: history.DisturbancePause, Delay: delay}, delay > interval/2
}

// runSchedulerSampler records how the gateways spend their time, and those that get no CPU although the lab does, until the cluster stops.
func (c *Cluster) runSchedulerSampler() error {
	samples := map[*site]schedulerSample{}
	for {
		for id, site := range c.sites {
			state, isRunning := site.gateway.ReadSchedulerState()
			current := schedulerSample{time: c.group.Now(), cpuTime: state.CPUTime, waitTimes: state.WaitTimes}
			if pause, isFound := current.findStarvation(samples[site]); isFound {
				pause.Site = id
				c.disturbances.starvations.Add(pause)
			}
			samples[site] = current
			if isRunning {
				site.recordSchedulerState(state)
			}
		}
		if err := sleep(c.ctx, max(time.Duration(len(c.sites))*schedulerIntervalPerSite, minSchedulerInterval)); err != nil {
			return err
		}
	}
}

func (s *site) recordSchedulerState(state launcher.SchedulerState) {
	sample := history.SchedulerSample{
		Time: s.cluster.Now(), CPUTime: state.CPUTime, KernelTime: state.KernelTime,
		StolenTime: time.Duration(s.cluster.meanStealTime.Load()), IsOnDisk: state.IsOnDisk,
	}
	for _, waitTime := range state.WaitTimes {
		sample.QueueTime += waitTime
	}
	s.recorder.RecordScheduler(sample)
}
