package daemon

import (
	"os"
	"runtime"
)

const (
	// hubProcessorCount lets a hub's API, disk writes and garbage collection run beside its routing core.
	hubProcessorCount = 4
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
		processorCount = min(hubProcessorCount, runtime.GOMAXPROCS(0))
	}
	if os.Getenv("GOMAXPROCS") == "" && !d.settings.Forwarder.Enabled {
		runtime.GOMAXPROCS(processorCount)
	}
}
