package runner

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/launcher"
)

const (
	stallSampleInterval = 20 * time.Millisecond
	// minStall is as long as the lag of a late packet.
	minStall = emulator.LateThreshold
	// cpuClocksPerSample bounds the mean number of processes whose CPU time one sample reads.
	cpuClocksPerSample = 10
	// maxStatisticsLineSize holds a CPU's line of /proc/stat: its name and ten 64-bit numbers.
	maxStatisticsLineSize = 256
)

// hostSample is what the kernel reports about a host at one time.
type hostSample struct {
	dueTime, time time.Duration
	stealTimes    []time.Duration // for which the hypervisor has withheld each CPU
	// labTime and gatewayTime are the CPU times of the lab and of its gateways, per CPU. They may be out of date unless the sample is late.
	labTime, gatewayTime time.Duration
}

// findStall returns how the host stalled between previous and s. A gateway cannot cause a pause:
// if the lab woke late while its own processes could have filled the CPUs, only the client was late.
func (s hostSample) findStall(previous hostSample) (stall history.Disturbance, isFound bool) {
	stall = history.Disturbance{Start: previous.time, End: s.time, Kind: history.DisturbancePause}
	for index, stealTime := range s.stealTimes {
		stall.Delay = max(stall.Delay, stealTime-previous.stealTimes[index])
	}
	lag := s.time - s.dueTime
	switch {
	case stall.Delay > max(minStall, lag/2):
		// The kernel accounts for stolen time when the CPU returns, and the lab may have run on another meanwhile.
		stall.Start = s.time - max(stall.Delay, lag) - stallSampleInterval
		return stall, true
	case s.gatewayTime-previous.gatewayTime >= (s.time-previous.time)/2:
		stall.Kind = history.DisturbanceSaturation
	case s.labTime+s.gatewayTime-previous.labTime-previous.gatewayTime >= lag/2:
		stall.Kind = history.DisturbanceClient
	}
	stall.Delay = lag
	return stall, lag > minStall
}

// runStallDetector records the stalls of this host until the cluster stops.
func (c *Cluster) runStallDetector() error {
	cpus, err := affinity.ListAllowedCPUs()
	if err != nil {
		return err
	}
	file, err := os.Open("/proc/stat")
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, maxStatisticsLineSize*(slices.Max(cpus)+2))
	var previous hostSample
	for index := 0; ; index++ {
		current := hostSample{dueTime: c.group.Now().Truncate(stallSampleInterval) + stallSampleInterval}
		current.labTime, current.gatewayTime = previous.labTime, previous.gatewayTime
		if index > 0 { // A stall may also interrupt the sampling.
			current.dueTime = previous.time.Truncate(stallSampleInterval) + stallSampleInterval
		}
		if err := sleep(c.ctx, current.dueTime-c.group.Now()); err != nil {
			return err
		}
		size, err := file.ReadAt(buffer, 0)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		current.time, current.stealTimes = c.group.Now(), parseStealTimes(buffer[:size], cpus)
		var totalStealTime time.Duration
		for _, stealTime := range current.stealTimes {
			totalStealTime += stealTime
		}
		c.meanStealTime.Store(int64(totalStealTime) / int64(len(cpus)))
		if index%(len(c.sites)/cpuClocksPerSample+1) == 0 || current.time-current.dueTime > minStall {
			labTime, _ := launcher.ReadProcessCPUTime(os.Getpid()) // The caller's own clock exists.
			current.labTime, current.gatewayTime = labTime/time.Duration(len(cpus)), c.sumGatewayCPUTimes()/time.Duration(len(cpus))
		}
		if index > 0 {
			if stall, isFound := current.findStall(previous); isFound {
				c.disturbances.stalls.Add(stall)
			}
		}
		previous = current
	}
}

// parseStealTimes returns the steal time of each of cpus from the start of /proc/stat. Package procfs would
// parse all fields of the file, which at this rate is a sixth of the lab's CPU time beside a small hub.
func parseStealTimes(text []byte, cpus affinity.CPUs) []time.Duration {
	const stealField, clockTick = 8, 10 * time.Millisecond
	stealTimes := make([]time.Duration, len(cpus))
	for line := range bytes.Lines(text) {
		name, _, _ := bytes.Cut(line, []byte(" "))
		number, isCPU := bytes.CutPrefix(name, []byte("cpu"))
		cpu, err := strconv.Atoi(string(number))
		if index := slices.Index(cpus, cpu); isCPU && err == nil && index >= 0 {
			if fields := bytes.Fields(line); len(fields) > stealField {
				ticks, _ := strconv.ParseInt(string(fields[stealField]), 10, 64) // The kernel writes an integer.
				stealTimes[index] = time.Duration(ticks) * clockTick
			}
		}
	}
	return stealTimes
}

func (c *Cluster) sumGatewayCPUTimes() (total time.Duration) {
	for _, site := range c.sites {
		cpuTime, _ := site.gateway.ReadCPUTime()
		total += cpuTime
	}
	return total
}
