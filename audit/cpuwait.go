package main

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuWaitSampleInterval separates the samples of successive gateways.
const cpuWaitSampleInterval = 20 * time.Millisecond

// cpuWait is the time for which a gateway's threads waited for a CPU during Period, plus the most that the hypervisor withheld one.
type cpuWait struct {
	Period   interval
	Duration time.Duration
}

// sampleCPUWaits fills the CPUWaits of each site until ctx ends.
func (l *lab) sampleCPUWaits(ctx context.Context, r *record) {
	samples := make([]schedulerSample, len(r.Sites))
	for index := 0; sleep(ctx, cpuWaitSampleInterval); index = (index + 1) % len(r.Sites) {
		s, previous := r.Sites[index], samples[index]
		current, err := readSchedulerSample(previous.processID)
		if err == nil {
			s.CPUWaits = append(s.CPUWaits, current.subtract(previous))
		} else { // The first sample, or a new process. An error means that the gateway is down.
			current, _ = readSchedulerSample(findListenerProcess(filepath.Join(l.getSiteDirectory(s.Name), "run", "api.sock")))
		}
		samples[index] = current
	}
}

type schedulerSample struct {
	processID      int
	time, waitTime time.Duration
	cpus           map[int64]procfs.CPUStat
}

func readSchedulerSample(processID int) (schedulerSample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return schedulerSample{}, err
	}
	threads, err := filesystem.AllThreads(processID)
	if err != nil {
		return schedulerSample{}, err
	}
	statistics, err := filesystem.Stat()
	sample := schedulerSample{processID: processID, time: readClock(), cpus: statistics.CPU}
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil { // The thread may have exited.
			sample.waitTime += time.Duration(times.WaitingNanoseconds)
		}
	}
	return sample, err
}

func (s schedulerSample) subtract(previous schedulerSample) cpuWait {
	var stealSeconds float64
	for id, cpu := range previous.cpus {
		stealSeconds = max(stealSeconds, s.cpus[id].Steal-cpu.Steal)
	}
	return cpuWait{interval{previous.time, s.time}, max(s.waitTime-previous.waitTime, 0) + time.Duration(stealSeconds*float64(time.Second))}
}

// findListenerProcess returns the ID of the process that listens on a Unix socket, or 0 if none does.
func findListenerProcess(socketPath string) int {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	if unix.Connect(descriptor, &unix.SockaddrUnix{Name: socketPath}) != nil {
		return 0
	}
	listener, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0
	}
	return int(listener.Pid)
}

// hadHostCausedStall reports whether a gateway logged a stall during period that the audit's own measurements explain.
func (r *record) hadHostCausedStall(siteIndex int, period interval) bool {
	s := r.Sites[siteIndex]
	return slices.ContainsFunc(s.LoggedStalls, func(stall interval) bool {
		var waitTime time.Duration
		for _, wait := range s.CPUWaits {
			if wait.Period.overlaps(stall) {
				waitTime += wait.Duration
			}
		}
		return stall.overlaps(period) && (waitTime >= stall.length()/2 || slices.ContainsFunc(r.HostStalls, stall.overlaps))
	})
}
