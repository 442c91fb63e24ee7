package daemon

import (
	"os"
	"runtime"

	"pathmesh.example/pathmesh/internal/hugepage"
)

// hubProcessorCount lets a hub's API, disk writes and garbage collection run beside its routing core.
const hubProcessorCount = 4

// A relay in a mesh of minHugePageSiteCount sites or more uses huge pages for hubHeapSize bytes of its heap.
const (
	minHugePageSiteCount = 1000
	hubHeapSize          = 128 << 20
)

// tuneRuntime limits the Go scheduler, whose idle processors wake threads to look for
// work (journal/wake-up-cost.md). The GOMAXPROCS environment variable overrides it.
func (d *daemon) tuneRuntime() {
	if os.Getenv("GOMAXPROCS") != "" || d.settings.Forwarder.Enabled {
		return
	}
	processorCount := 1
	if active := d.gateway.Config(); active.Site(d.site).Relay || active.IsReplica(d.site) {
		processorCount = min(hubProcessorCount, runtime.GOMAXPROCS(0))
	}
	runtime.GOMAXPROCS(processorCount)
}

// reserveHugePages lowers a hub's cost per packet (journal/hub-load.md). A branch cannot spare the memory.
func (d *daemon) reserveHugePages() {
	if active := d.gateway.Config(); active.Site(d.site).Relay && active.SiteCount() >= minHugePageSiteCount {
		hugepage.ReserveHeap(hubHeapSize)
	}
}
