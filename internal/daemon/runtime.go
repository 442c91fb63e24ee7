package daemon

import (
	"os"
	"runtime"
)

// hubProcessorCount lets a hub's API, disk writes and garbage collection run beside its routing core.
const hubProcessorCount = 4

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
