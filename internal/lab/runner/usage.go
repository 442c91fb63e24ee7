package runner

import (
	"runtime"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// usageInterval is long because reading a process's PSS walks its page tables.
const usageInterval = time.Minute

// runUsageSampler records each process's CPU time and memory from the end of warmup to the end of the run.
func (c *Cluster) runUsageSampler() error {
	// One round takes a CPU for seconds, which must not be a shard's.
	runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
	if err := c.cpus.hubs.RestrictThread(); err != nil {
		return err
	}
	for sampleTime := c.scenario.Warmup; ; sampleTime = min(sampleTime+usageInterval, c.scenario.EndTime()) {
		if err := sleep(c.ctx, sampleTime-c.Now()); err != nil {
			return err
		}
		for _, site := range c.sites {
			site.recordUsage(false)
		}
		for _, site := range c.sites {
			site.recordUsage(true)
		}
		if sampleTime == c.scenario.EndTime() {
			return nil
		}
	}
}

func (s *site) recordUsage(includeMemory bool) {
	var sample history.UsageSample
	session := s.getSession()
	if includeMemory {
		sample.MemoryBytes = s.gateway.ReadMemory()
	}
	s.recordUsageSample(session, sample)
}

// recordUsageSample adds the time and the CPU time to sample, which was read during session.
func (s *site) recordUsageSample(session *session, sample history.UsageSample) {
	cpuTime, isRunning := s.gateway.ReadCPUTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRunning && session.ctx.Err() == nil {
		sample.Time, sample.CPUTime = s.cluster.Now(), cpuTime
		s.recorder.RecordUsage(sample)
	}
}
