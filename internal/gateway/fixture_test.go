package gateway_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

// The uplinks of every site in configtest. Sites 1 and 2 are relays and serve service 1.
const (
	mpls mesh.UplinkIndex = iota
	isp
	lte
)

var (
	toTarget  = mesh.Destination{Site: 7}
	toService = mesh.Destination{Service: 1}
)

// fixture is a mesh in which source opens flows to target. The mpls path is 20 ms faster than the isp path.
type fixture struct {
	*gatewaytest.Mesh
	tb             testing.TB
	source, target *gatewaytest.Node
	moves          []flow.Event
	decisions      map[flow.ID]mesh.Decision // the latest of each flow of source
}

func newFixture(tb testing.TB, modifiers ...func(*gateway.Options)) *fixture {
	tb.Helper()
	sla := &policy.SLASpec{Latency: new(units.Duration(150 * time.Millisecond)), Loss: new(units.Percent(1))}
	f := startFixture(tb, configtest.New(tb, 7,
		policy.Spec{Name: "voice", Priority: new(1), SLA: sla},
		policy.Spec{Name: "wired", Transports: []policy.Transport{policy.TransportPrivate, policy.TransportBroadband}},
		policy.Spec{Name: "direct", AllowRelay: new(false)},
		policy.Spec{Name: "broadband-first", DefaultPath: []policy.Transport{policy.TransportBroadband}},
		policy.Spec{Name: "fastest", Cost: "latency_ms + 0 * latency_stddev_ms"},
		policy.Spec{Name: "steadiest", Cost: "latency_ms + 10 * latency_stddev_ms"},
	), modifiers...)
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	f.RunFor(5 * time.Second)
	return f
}

// newFixtureWithInventory is newFixture for a mesh with inventory and policies, and equally fast uplinks.
func newFixtureWithInventory(tb testing.TB, inventory config.InventorySpec, policies ...policy.Spec) *fixture {
	tb.Helper()
	genesis, err := config.NewGenesis(inventory, append(policies, policy.Spec{Name: "voice", Priority: new(1)}))
	if err != nil {
		tb.Fatal(err)
	}
	f := startFixture(tb, genesis)
	f.RunFor(5 * time.Second)
	return f
}

// newModifiedInventory returns the inventory of newFixture with modifySite applied to every site.
func newModifiedInventory(modifySite func(site *config.SiteSpec)) config.InventorySpec {
	inventory := configtest.NewInventory(7)
	for index := range inventory.Sites {
		modifySite(&inventory.Sites[index])
	}
	return inventory
}

// startFixture starts the sites of genesis. Site 6 is source, and site 7 is target.
func startFixture(tb testing.TB, genesis *config.Config, modifiers ...func(*gateway.Options)) *fixture {
	tb.Helper()
	f := &fixture{tb: tb, decisions: make(map[flow.ID]mesh.Decision), Mesh: gatewaytest.NewMesh(tb, genesis, modifiers...)}
	f.source, f.target = f.Nodes[5], f.Nodes[6]
	f.source.OnFlowEvent = func(event flow.Event) {
		f.decisions[event.ID] = event.Decision.Decision
		if event.Kind == flow.EventMoved {
			f.moves = append(f.moves, event)
		}
	}
	return f
}

// openFlow opens a flow at source and runs the mesh until it is decided.
func (f *fixture) openFlow(destination mesh.Destination, policyName string) flow.ID {
	f.tb.Helper()
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: destination, Policy: f.source.Config().Policies.ByName(policyName)})
	if err != nil {
		f.tb.Fatalf("open a flow of policy %s: %v", policyName, err)
	}
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.decisions[info.ID].Reason != mesh.ReasonPending })
	return info.ID
}

// openSettledFlow is openFlow followed by enough time to fill the measurement windows.
func (f *fixture) openSettledFlow(destination mesh.Destination, policyName string) flow.ID {
	f.tb.Helper()
	id := f.openFlow(destination, policyName)
	f.RunFor(mesh.MaxMeasurementAge)
	return id
}

func (f *fixture) waitUntil(timeout time.Duration, description string, condition func() bool) {
	f.tb.Helper()
	for deadline := f.Now.Add(timeout); !condition(); f.RunFor(gatewaytest.StepDuration) {
		if f.Now >= deadline {
			f.tb.Fatalf("timeout of %v while waiting for %s; decisions %+v", timeout, description, f.decisions)
		}
	}
}

// waitForUplink expects the decision to move within timeout, and its effect one round trip later.
func (f *fixture) waitForUplink(id flow.ID, uplink mesh.UplinkIndex, reason mesh.Reason, timeout time.Duration) {
	f.tb.Helper()
	owned := f.source.Flows().Find(id)
	f.waitUntil(timeout, "a move", func() bool { return f.getChosenPath(owned).Local == uplink })
	roundTripMs := f.source.Prober().MonitorPath(f.getChosenPath(owned)).Estimate(f.Now).Mean.LatencyMs
	ackTimeout := time.Duration(roundTripMs * float64(time.Millisecond))
	f.waitUntil(ackTimeout, "the acknowledgement of the move", func() bool { return f.decisions[id].Path.Local == uplink })
	f.expectDecision(id, uplink, reason)
}

func (f *fixture) expectDecision(id flow.ID, uplink mesh.UplinkIndex, reason mesh.Reason) {
	f.tb.Helper()
	if decision := f.decisions[id]; decision.Path.Local != uplink || decision.Reason != reason ||
		decision.MeasurementAge > mesh.MaxMeasurementAge {
		f.tb.Fatalf("decision %+v, expected uplink %d, reason %v and fresh measurements", decision, uplink, reason)
	}
}

func (f *fixture) expectMoveCount(expected int) {
	f.tb.Helper()
	if len(f.moves) != expected {
		f.tb.Fatalf("%d moves, expected %d: %+v", len(f.moves), expected, f.moves)
	}
}

func failUplinks(node *gatewaytest.Node, uplinks ...mesh.UplinkIndex) {
	node.IsUplinkFailed = [mesh.MaxUplinks]bool{}
	for _, uplink := range uplinks {
		node.IsUplinkFailed[uplink] = true
	}
}

func addDelay(delay time.Duration) gatewaytest.Impairment {
	return func(bool) (time.Duration, bool) { return delay, false }
}

func addLoss(share float64) gatewaytest.Impairment {
	random := rand.New(rand.NewPCG(1, 1))
	return func(bool) (time.Duration, bool) { return 0, random.Float64() < share }
}

// getChosenPath returns the path of the latest decision for owned, which may not have taken effect.
func (f *fixture) getChosenPath(owned *flow.Flow) mesh.Path {
	if decision, isTentative := f.source.Steering().GetPendingMove(owned.Group()); decision.Path.Site != 0 && !isTentative {
		return decision.Path
	}
	return owned.Group().Path
}
