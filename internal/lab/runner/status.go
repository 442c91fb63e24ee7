package runner

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/units"
)

// Status is the current state of a cluster on one host.
type Status struct {
	Scenario string         `json:"scenario"`
	Strategy string         `json:"strategy"`
	Seconds  float64        `json:"seconds"` // the run time
	Regions  []RegionStatus `json:"regions"`
	Faults   []Fault        `json:"faults"`
	// Warnings are the reasons for which a run would be invalid.
	Warnings []string `json:"warnings"`
}

// RegionStatus is the state of one region's gateways and trunks.
type RegionStatus struct {
	Name         string        `json:"name"`
	GatewayCount int           `json:"gateway_count"`
	RunningCount int           `json:"running_count"`
	Flows        FlowCounts    `json:"flows"`
	Trunks       []TrunkStatus `json:"trunks"`
}

// FlowCounts count the decisions about the flows that sites opened.
type FlowCounts struct {
	Placed  int `json:"placed"`
	Moved   int `json:"moved"`
	Refused int `json:"refused"`
}

// TrunkStatus is the ground truth of a trunk. Each value is that of the worse direction.
type TrunkStatus struct {
	Carrier      string  `json:"carrier"`
	CapacityMbit float64 `json:"capacity_mbit"`
	LoadMbit     float64 `json:"load_mbit"`
	DelayMs      float64 `json:"delay_ms"`
	LossPercent  float64 `json:"loss_percent"`
}

func (f *FlowCounts) add(other FlowCounts) {
	f.Placed += other.Placed
	f.Moved += other.Moved
	f.Refused += other.Refused
}

// FormatRunTime formats the prefix of a progress line.
func FormatRunTime(now time.Duration) string { return fmt.Sprintf("%7.2f s ", now.Seconds()) }

// ReadStatus returns the cluster's current state. It is safe for concurrent use.
func (c *Cluster) ReadStatus() Status {
	topology, health := c.scenario.Topology, c.monitor.readHealth()
	status := Status{
		Scenario: c.scenario.Name, Strategy: c.options.Gateways.Strategy, Seconds: c.Now().Seconds(),
		Faults: c.ListFaults(), Warnings: health.ListInvalidReasons(),
	}
	for _, region := range topology.Regions {
		status.Regions = append(status.Regions, RegionStatus{Name: region.Name})
	}
	for _, site := range c.sites {
		region, current := &status.Regions[site.spec.Region], site.readStatus()
		region.GatewayCount++
		if current.state == history.ProcessRunning {
			region.RunningCount++
		}
		region.Flows.add(current.flows)
	}
	for index, trunk := range topology.Trunks {
		region := &status.Regions[trunk.Region]
		region.Trunks = append(region.Trunks, c.links.readTrunkStatus(index))
	}
	return status
}

func (l *linkFeedback) readTrunkStatus(trunkIndex int) TrunkStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	topology := l.network.Topology()
	out, in := l.network.TrunkLinks(trunkIndex)
	quality := underlay.Quality{
		Forward: l.network.MeasureLink(out, underlay.CurrentQueues), Reverse: l.network.MeasureLink(in, underlay.CurrentQueues),
	}
	return TrunkStatus{
		Carrier:      topology.Carriers[topology.Trunks[trunkIndex].Carrier].Name,
		CapacityMbit: float64(min(l.network.Capacity(out), l.network.Capacity(in))) / float64(units.Mbit),
		LoadMbit:     float64(max(l.states[out].Load, l.states[in].Load)) / float64(units.Mbit),
		DelayMs:      float64(max(quality.Forward.Delay, quality.Reverse.Delay)) / float64(time.Millisecond),
		LossPercent:  100 * quality.Loss(),
	}
}
