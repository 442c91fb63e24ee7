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

	networks timeline[*underlay.Network] // with faults, without link states
	linkTimelines
	lossTimelines linkTimelines // without queue delays; see TraceDelivery
	processes     []timeline[history.ProcessState]
	policies      map[string]timeline[*policy.Policy]
	deliveries    [][]history.DeliveryPeriod            // by receiving site index; see sortDeliveries
	rebinds       map[scenario.UplinkID][]time.Duration // ascending
	lostDisks     map[mesh.SiteID][]history.Interval    // see buildLostDisks
	epochs        timeline[Epoch]                       // see SplitByEpoch
	pathEpochs    timeline[Epoch]                       // see GetPathEpoch

	startups        map[mesh.SiteID][]history.Interval // see buildStartups
	policyRevisions map[string][]policyRevision
	initialPolicies *policy.Set
	elasticBackoffs map[underlay.LinkID]*timeline[float64]
	throttles       map[history.TrafficClass]*timeline[history.Withheld]
	standbyPeriods  map[history.FlowID][]StandbyPeriod
	repairPeriods   map[history.FlowID][]RepairPeriod

	// These are set only by WithDisturbances.
	undisturbed          *Model
	packetDisturbances   map[packetScope]*timeline[disturbanceEffect]
	packetLosses         map[packetScope]*timeline[disturbanceEffect] // those of packetDisturbances that block
	labLags, saturations map[mesh.SiteID]*timeline[disturbanceEffect]
}

// NewModel indexes h, which must not change afterwards.
func NewModel(h *history.History) (*Model, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	initialPolicies, err := policy.NewSet(h.Scenario.Policies)
	if err != nil {
		return nil, fmt.Errorf("compile the scenario's policies: %w", err)
	}
	policies, err := buildPolicyTimelines(h, initialPolicies)
	if err != nil {
		return nil, err
	}
	m := &Model{
		History:         h,
		Topology:        h.Scenario.Topology,
		Flows:           h.JoinFlows(),
		HealthyNetwork:  underlay.NewNetwork(h.Scenario.Topology),
		processes:       buildProcessTimelines(h),
		policies:        policies,
		initialPolicies: initialPolicies,
		deliveries:      sortDeliveries(h),
	}
	for _, site := range m.Topology.Sites {
		if site.Relay {
			m.Relays = append(m.Relays, site.ID)
		}
	}
	m.linkTimelines = buildAllLinkTimelines(h.Links, m.HealthyNetwork, true)
	m.lossTimelines = buildAllLinkTimelines(h.Links, m.HealthyNetwork, false)
	m.elasticBackoffs = buildElasticBackoffs(h.Links)
	m.throttles = buildThrottles(h.Throttles)
	m.standbyPeriods, m.repairPeriods = buildStandbyPeriods(h), buildRepairPeriods(h)
	m.buildActivations()
	m.buildNetworks()
	m.buildRebinds()
	m.buildEpochs()
	m.buildLostDisks()
	m.buildStartups()
	return m, m.buildPolicyRevisions()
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

// ListDestinationSites returns the sites that can serve destination.
func (m *Model) ListDestinationSites(destination mesh.Destination) []mesh.SiteID {
	if destination.Service != 0 {
		return m.Topology.Service(destination.Service).Sites
	}
	return []mesh.SiteID{destination.Site}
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
