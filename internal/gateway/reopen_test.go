package gateway_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

var reopenSeedCount = flag.Uint64("reopen-seeds", 20, "number of random fault combinations in TestTunnelsReopenAfterFaults")

const (
	reopenRelayCount = 5 // sites 1 to 5; the two ends are sites 6 and 7
	reopenRoundTrip  = 60 * time.Millisecond
	// maxReopenDelay is one probe interval, and the round trips of a relay's handshake, a signal and the ends' handshake.
	maxReopenDelay = time.Second + 8*reopenRoundTrip
	// faultPeriod ends with the end of the last fault. It exceeds the lifetime of a NAT mapping.
	faultPeriod = 36 * time.Second
)

func TestTunnelsReopenAfterFaults(t *testing.T) {
	// These seeds each exposed a defect (journal/nat-traversal.md).
	seeds := []uint64{91, 509, 639, 894, 982, 1271, 1399, 1901, 1916}
	for seed := range *reopenSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := newReopenRun(t, seed)
			run.planFlows()
			run.planRelayFaults()
			run.planEndFaults()
			run.playSteps()
			run.expectRecovery()
		})
	}
}

// reopenRun is one random combination of faults around the flows that source opens to target.
type reopenRun struct {
	*gatewaytest.Mesh
	t                      *testing.T
	random                 *rand.Rand
	source, target         *gatewaytest.Node
	hasService             bool // both ends probe the relays 1 and 2, which serve it
	steps                  []reopenStep
	ownedPaths, boundPaths map[flow.ID]mesh.Path // at source and at target, both as source sees them
}

type reopenStep struct {
	offset      time.Duration // from the start of faultPeriod
	description string
	action      func()
}

func newReopenRun(t *testing.T, seed uint64) *reopenRun {
	r := &reopenRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), ownedPaths: map[flow.ID]mesh.Path{}, boundPaths: map[flow.ID]mesh.Path{}}
	r.hasService = r.random.IntN(2) == 0
	genesis, err := config.NewGenesis(r.drawInventory(), []policy.Spec{
		{Name: "any", AllowRelay: new(false)},
		{Name: "broadband", AllowRelay: new(false), Transports: []policy.Transport{policy.TransportBroadband}},
		{Name: "cellular", AllowRelay: new(false), Transports: []policy.Transport{policy.TransportCellular}},
	})
	if err != nil {
		t.Fatal(err)
	}
	r.Mesh = gatewaytest.NewMesh(t, genesis)
	r.source, r.target = r.Nodes[reopenRelayCount], r.Nodes[reopenRelayCount+1]
	for index := range mesh.MaxUplinks {
		r.source.Impairments[index], r.target.Impairments[index] = addDelay(gatewaytest.StepDuration), addDelay(gatewaytest.StepDuration)
	}
	r.source.OnFlowEvent = func(event flow.Event) {
		r.ownedPaths[event.ID] = event.Decision.Path
		if event.Kind == flow.EventClosed || event.Decision.Path == (mesh.Path{}) {
			delete(r.ownedPaths, event.ID)
		}
	}
	r.target.OnFlowEvent = func(event flow.Event) {
		r.boundPaths[event.ID] = event.Decision.Path.Reverse(r.target.Site.ID)
		if event.Kind == flow.EventUnbound {
			delete(r.boundPaths, event.ID)
		}
	}
	r.RunFor(2 * time.Second)
	return r
}

// drawInventory gives each end either three uplinks, of which lte is behind a NAT, or only isp and lte, both behind NATs.
func (r *reopenRun) drawInventory() config.InventorySpec {
	inventory := configtest.NewInventory(reopenRelayCount + 2)
	if !r.hasService {
		inventory.Services = nil
	}
	for index := range inventory.Sites {
		site := &inventory.Sites[index]
		natUplinks := site.Uplinks[lte:]
		site.Relay = index < reopenRelayCount
		if site.Relay {
			site.Uplinks, natUplinks = site.Uplinks[:lte], nil
		} else if r.random.IntN(2) == 0 {
			site.Uplinks = site.Uplinks[isp:]
			natUplinks = site.Uplinks
			r.t.Logf("%s has only uplinks behind NATs", site.Name)
		}
		for index := range natUplinks {
			natUplinks[index].NAT, natUplinks[index].Endpoint = true, netip.AddrPort{}
		}
	}
	return inventory
}

func (r *reopenRun) addStep(offset time.Duration, description string, action func()) {
	r.steps = append(r.steps, reopenStep{offset, description, action})
}

// drawOffset returns a time before endOffset: by less than a second, by more than a NAT mapping's lifetime, or between those.
func (r *reopenRun) drawOffset(endOffset time.Duration) time.Duration {
	minLength := []time.Duration{0, time.Second, 4 * time.Second, 14 * time.Second, 31 * time.Second}[r.random.IntN(5)]
	return max(endOffset-minLength-time.Duration(1+r.random.IntN(100))*gatewaytest.StepDuration, time.Second)
}

// planFlows opens flows before the faults or during them. An isolated source places those on unchecked default paths.
func (r *reopenRun) planFlows() {
	earlyShare := float64(r.random.IntN(3)) / 2
	for _, policyName := range []string{"any", "broadband", "cellular"} {
		offset := r.drawOffset(faultPeriod)
		if r.random.Float64() < earlyShare {
			offset = 0
		}
		r.addStep(offset, "open a flow of policy "+policyName, func() {
			if r.source.IsPaused {
				return
			}
			request := flow.Request{Destination: mesh.Destination{Site: r.target.Site.ID}, Policy: r.source.Config().Policies.ByName(policyName)}
			if _, err := r.source.Flows().Open(r.Now, request); err != nil {
				r.t.Fatal(err)
			}
		})
	}
}

// planRelayFaults makes up to four relays useless for good, so that the home relays of either end may all be lost.
// If both ends probe the remaining relay anyway, a relay may also be cut off from only one end.
func (r *reopenRun) planRelayFaults() {
	survivorIndex, faultShare := r.random.IntN(reopenRelayCount), r.random.Float64()
	if r.hasService {
		survivorIndex %= 2
	}
	for index, relay := range r.Nodes[:reopenRelayCount] {
		end := r.Nodes[reopenRelayCount+r.random.IntN(2)]
		if index == survivorIndex || r.random.Float64() >= faultShare {
			continue
		}
		switch {
		case r.hasService && r.random.IntN(2) == 0:
			r.addStep(time.Second, fmt.Sprintf("cut %s off from %s", relay.Site.Name, end.Site.Name), func() {
				relay.IsCutOffFrom = map[*gatewaytest.Node]bool{end: true}
			})
		default:
			r.addStep(time.Second, "stop "+relay.Site.Name, func() {
				relay.IsPaused = true
				failUplinks(relay, mpls, isp)
			})
		}
	}
}

// planEndFaults gives each end any combination of a rebind, an outage, and a pause or restart.
func (r *reopenRun) planEndFaults() {
	for index, node := range []*gatewaytest.Node{r.source, r.target} {
		name := node.Site.Name
		r.t.Logf("%s has the home relays %v", name, node.Config().HomeRelays(node.Site.ID))
		if r.random.IntN(2) == 0 {
			r.addStep(r.drawOffset(faultPeriod), "rebind "+name, node.RebindNATs)
		}
		r.planFault("outage of "+name, func() { failUplinks(node, 0, 1, 2) }, func() { failUplinks(node) })
		isRestart := r.random.IntN(2) == 0
		r.planFault(fmt.Sprintf("stop of %s (restart: %t)", name, isRestart), func() { node.IsPaused = true }, func() {
			node.IsPaused = false
			if isRestart {
				clear([]map[flow.ID]mesh.Path{r.ownedPaths, r.boundPaths}[index])
				node.Restart(r.t)
			}
		})
	}
}

// planFault plans a fault in half of the calls. Most faults end with faultPeriod.
func (r *reopenRun) planFault(description string, inject, heal func()) {
	if r.random.IntN(2) == 0 {
		return
	}
	endOffset := faultPeriod
	if r.random.IntN(3) == 0 {
		endOffset = r.drawOffset(faultPeriod)
	}
	r.addStep(r.drawOffset(endOffset), "begin "+description, inject)
	r.addStep(endOffset, "end "+description, heal)
}

func (r *reopenRun) playSteps() {
	startTime := r.Now
	slices.SortStableFunc(r.steps, func(a, b reopenStep) int { return cmp.Compare(a.offset, b.offset) })
	for _, step := range r.steps {
		r.RunFor(startTime.Add(step.offset).Sub(r.Now))
		r.t.Logf("%v: %s", step.offset, step.description)
		step.action()
	}
	r.RunFor(startTime.Add(faultPeriod).Sub(r.Now))
}

// expectRecovery checks that each flow that is placed when the faults end gets its binding, and that its tunnel delivers.
func (r *reopenRun) expectRecovery() {
	healTime, waitingPaths := r.Now, maps.Clone(r.ownedPaths)
	for len(waitingPaths) > 0 && r.Now.Sub(healTime) < 10*time.Second {
		r.RunFor(gatewaytest.StepDuration)
		maps.DeleteFunc(waitingPaths, func(id flow.ID, _ mesh.Path) bool {
			path, exists := r.ownedPaths[id]
			if !exists {
				return true // A restored flow expires unless a client claims it.
			}
			isBound := r.boundPaths[id] == path
			isOpen := r.source.PassesNAT(path) && r.target.PassesNAT(path.Reverse(r.source.Site.ID)) && r.hasProbeArrived(healTime)
			if r.Now.Sub(healTime) == maxReopenDelay && (!isBound || !isOpen) {
				r.t.Errorf("%v after the faults, the flow on %+v has a binding: %t, and an open tunnel: %t; expected both",
					maxReopenDelay, path, isBound, isOpen)
			}
			return isBound && isOpen
		})
	}
	r.t.Logf("recovered after %d ms", r.Now.Sub(healTime).Milliseconds())
}

// hasProbeArrived reports whether target has received a probe of source after startTime, which proves their session.
func (r *reopenRun) hasProbeArrived(startTime mesh.Time) bool {
	return slices.ContainsFunc(r.target.Prober().FindPeer(r.source.Site.ID).Monitors(), func(monitor *probe.Monitor) bool {
		return monitor.LastArrivalTime() > startTime
	})
}
