package simulator

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

const (
	// DefaultWindow is the default of Options.Window.
	DefaultWindow = 5 * time.Millisecond
	minWindow     = 10 * time.Microsecond

	// MaxCPUSpeed makes computation negligible.
	MaxCPUSpeed = 100
	minCPUSpeed = 0.01

	maxHubCoreCount = 64
	maxWorkerCount  = 1024
	// minSitesPerWorker keeps the default worker count low where a window holds too little work to share.
	minSitesPerWorker = 50
)

// Options configures a simulation. The zero value selects every default.
type Options struct {
	Strategy                        selector.Strategy
	TickInterval, IdleProbeInterval time.Duration // of every gateway
	DisabledFeatures                history.Features
	// DataPlane is history.DataPlaneModel, the default, or history.DataPlaneNone.
	DataPlane history.DataPlane
	// CPUSpeed is the speed of every gateway's core, relative to the one on which the costs were measured. The default is 1.
	CPUSpeed float64
	// HubLoad is a gateway count. If the scenario has fewer, its named sites' cores are slower in proportion, so that
	// they are as busy as in a mesh of that size. It has no effect at MaxCPUSpeed.
	HubLoad int
	// HubCoreCount, unless it is 0, replaces the core count of every named site.
	HubCoreCount int
	// Window is the period for which sites run independently. A packet whose delay is shorter
	// may become readable up to this much after it was sent. Its arrival timestamp is exact.
	Window time.Duration
	// WorkerCount is the number of threads. It does not affect the history.
	WorkerCount int
	// EventLog, if not nil, receives one line for each gateway.Event and each process change, in time order.
	EventLog io.Writer
	// OnProgress, if not nil, is called at every whole second of run time.
	OnProgress func(now time.Duration)
}

func (o *Options) applyDefaults(siteCount int) error {
	o.DataPlane = cmp.Or(o.DataPlane, history.DataPlaneModel)
	if o.DataPlane != history.DataPlaneModel && o.DataPlane != history.DataPlaneNone {
		return fmt.Errorf("data plane %q cannot be simulated, expected %q or %q",
			o.DataPlane, history.DataPlaneModel, history.DataPlaneNone)
	}
	o.CPUSpeed = cmp.Or(o.CPUSpeed, 1)
	if isInRange := o.CPUSpeed >= minCPUSpeed && o.CPUSpeed <= MaxCPUSpeed; !isInRange {
		return fmt.Errorf("CPU speed %v is out of range, expected %v to %v", o.CPUSpeed, minCPUSpeed, MaxCPUSpeed)
	}
	if o.HubLoad < 0 || o.HubLoad > scenario.MaxSiteCount {
		return fmt.Errorf("hub load %d is out of range, expected 0 to %d gateways", o.HubLoad, scenario.MaxSiteCount)
	}
	if o.HubCoreCount < 0 || o.HubCoreCount > maxHubCoreCount {
		return fmt.Errorf("hub core count %d is out of range, expected 1 to %d, or 0 for the scenario's", o.HubCoreCount, maxHubCoreCount)
	}
	o.Window = cmp.Or(o.Window, DefaultWindow)
	if o.Window < minWindow || o.Window > underlay.StepInterval {
		return fmt.Errorf("window %v is out of range, expected %v to %v", o.Window, minWindow, underlay.StepInterval)
	}
	o.WorkerCount = cmp.Or(o.WorkerCount, min(runtime.GOMAXPROCS(0), 1+siteCount/minSitesPerWorker))
	if o.WorkerCount < 1 || o.WorkerCount > maxWorkerCount {
		return fmt.Errorf("worker count %d is out of range, expected 1 to %d", o.WorkerCount, maxWorkerCount)
	}
	return nil
}

// getLoadFactor returns the factor by which HubLoad multiplies the work that branches cause at site.
func (o *Options) getLoadFactor(site *scenario.Site, sites []scenario.Site) float64 {
	if !site.Named || o.CPUSpeed == MaxCPUSpeed {
		return 1
	}
	namedCount := 0
	for namedCount < len(sites) && sites[namedCount].Named {
		namedCount++
	}
	return max(float64(o.HubLoad-namedCount)/float64(max(len(sites)-namedCount, 1)), 1)
}

func (o *Options) getCoreCount(site *scenario.Site) int {
	if site.Named && o.HubCoreCount != 0 {
		return o.HubCoreCount
	}
	return site.CoreCount
}

func (o *Options) hasRedundancy() bool {
	return !o.DisabledFeatures.Contains(history.FeatureRedundancy)
}
