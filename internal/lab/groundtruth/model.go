// Package groundtruth answers questions about the true state of a finished run
// at any instant: the quality of a path, the paths that existed, which gateways
// ran and which policy applied. It reads the history's record of the underlay and
// of the lab's own actions, and evaluates paths with package underlay.
package groundtruth

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Model is the ground truth of one run. It is immutable and safe for concurrent use.
type Model struct {
	History  *history.History
	Topology *scenario.Topology
	Relays   []mesh.SiteID
	Flows    []history.FlowLog
	// Activations are the periods in which events were active, in order of onset. Each flap is one.
	Activations []Activation
	// HealthyNetwork has no fault and empty queues.
	HealthyNetwork *underlay.Network

	networks   timeline[*underlay.Network] // with faults, without link states
	links      []linkTimeline              // by link ID
	processes  []timeline[history.ProcessState]
	policies   map[string]timeline[*policy.Policy]
	deliveries [][]history.DeliveryPeriod            // by receiving site index; see sortDeliveries
	rebinds    map[scenario.UplinkID][]time.Duration // ascending
	lostDisks  map[mesh.SiteID][]history.Interval    // see buildLostDisks
	epochs     timeline[Epoch]                       // see SplitByEpoch
	pathEpochs timeline[Epoch]                       // see GetPathEpoch

	elasticBackoffs map[underlay.LinkID]*timeline[float64]
	throttles       map[history.TrafficClass]*timeline[history.Withheld]
}

// NewModel indexes h, which must not change afterwards.
func NewModel(h *history.History) (*Model, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	policies, err := buildPolicyTimelines(h)
	if err != nil {
		return nil, err
	}
	m := &Model{
		History:        h,
		Topology:       h.Scenario.Topology,
		Flows:          h.JoinFlows(),
		HealthyNetwork: underlay.NewNetwork(h.Scenario.Topology),
		processes:      buildProcessTimelines(h),
		policies:       policies,
		deliveries:     sortDeliveries(h),
	}
	for _, site := range m.Topology.Sites {
		if site.Relay {
			m.Relays = append(m.Relays, site.ID)
		}
	}
	m.links = buildLinkTimelines(h.Links, m.HealthyNetwork.LinkCount())
	m.elasticBackoffs = buildElasticBackoffs(h.Links)
	m.throttles = buildThrottles(h.Throttles)
	m.buildActivations()
	m.buildNetworks()
	m.buildRebinds()
	m.buildEpochs()
	m.buildLostDisks()
	return m, nil
}

// buildNetworks creates one network for each distinct set of active link faults, so flaps share theirs.
func (m *Model) buildNetworks() {
	m.networks = newTimeline(m.HealthyNetwork)
	activeEvents, rampSteps := map[int]scenario.Event{}, map[int]int{} // by event index
	networks := map[string]*underlay.Network{}
	for _, fault := range m.History.Faults {
		event := m.History.ResolveEvent(fault)
		switch {
		case !event.Action.IsLinkFault():
			continue
		case fault.Active:
			activeEvents[fault.Event], rampSteps[fault.Event] = event, fault.RampStep
		default:
			delete(activeEvents, fault.Event)
			delete(rampSteps, fault.Event)
		}
		indexes := slices.Sorted(maps.Keys(activeEvents))
		key := fmt.Sprint(rampSteps)
		if networks[key] == nil {
			networks[key] = underlay.NewNetwork(m.Topology)
			for _, index := range indexes {
				networks[key].SetFault(activeEvents[index], true)
			}
		}
		m.networks.set(fault.Time, networks[key])
	}
}

func buildProcessTimelines(h *history.History) []timeline[history.ProcessState] {
	timelines := make([]timeline[history.ProcessState], len(h.Sites))
	for index := range timelines {
		timelines[index] = newTimeline(history.ProcessRunning)
		for _, change := range h.Sites[index].ProcessChanges {
			timelines[index].set(change.Time, change.State)
		}
	}
	return timelines
}

// GetProcessState returns the state of a gateway at instant, and the period for which that state lasted.
func (m *Model) GetProcessState(site mesh.SiteID, instant time.Duration) (history.ProcessState, history.Interval) {
	return m.processes[site-1].get(instant)
}

// IsRunning reports whether a gateway was neither paused nor stopped at instant.
func (m *Model) IsRunning(site mesh.SiteID, instant time.Duration) bool {
	state, _ := m.GetProcessState(site, instant)
	return state == history.ProcessRunning
}

// FormatPath names the sites and carriers of source's path, as in "east-1/mpls > dc-east/mpls".
func (m *Model) FormatPath(source mesh.SiteID, path mesh.Path) string {
	if path == (mesh.Path{}) {
		return "no path"
	}
	formatTunnel := func(tunnel underlay.Tunnel) string {
		return m.Topology.FormatUplink(tunnel.From) + " > " + m.Topology.FormatUplink(tunnel.To)
	}
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	if tunnelCount == 1 {
		return formatTunnel(tunnels[0])
	}
	return formatTunnel(tunnels[0]) + ", " + formatTunnel(tunnels[1])
}

// FormatPair is FormatPath for a flow's first path and, if it has one, its second.
func (m *Model) FormatPair(source mesh.SiteID, path mesh.Path, second mesh.SecondPath) string {
	text := m.FormatPath(source, path)
	if second.Exists() {
		text += " and " + m.FormatPath(source, second.Path)
	}
	if second.IsPaused {
		text += " (paused)"
	}
	return text
}
