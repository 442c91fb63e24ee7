package daemon

import (
	"os"
	"runtime"
)

const (
	// spareProcessorCount lets a hub's core, API, disk writes and garbage collection run while its shards are busy.
	spareProcessorCount = 2

	// The heap sizes up to which huge pages are used.
	branchHugePageHeapSize = 24 << 20
	hubHugePageHeapSize    = 512 << 20
)

// tuneHeap must precede the gateway's allocations.
func (d *daemon) tuneHeap() {
	d.hugePages.Extend(branchHugePageHeapSize)
	maintainHeapGoal(&d.hugePages)
}

// tuneRuntime sizes the Go runtime for the site's role. It limits the scheduler, whose idle processors wake
// threads to look for work (journal/wake-up-cost.md). The GOMAXPROCS environment variable overrides that limit.
func (d *daemon) tuneRuntime() {
	processorCount := 1
	if d.gateway.Config().IsHub(d.site) {
		d.hugePages.Extend(hubHugePageHeapSize)
	}
	if len(d.shardLoops) > 0 {
		processorCount = len(d.shardLoops) + spareProcessorCount
	}
	if os.Getenv("GOMAXPROCS") == "" && !d.settings.Forwarder.Enabled {
		runtime.GOMAXPROCS(processorCount)
	}
}
