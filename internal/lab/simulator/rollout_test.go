//go:build !race

package simulator

import (
	"cmp"
	"flag"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

var (
	rolloutScale   = flag.Float64("rollout-scale", 0.04, "the `scale` of TestRollout; 1 is 3,000 sites")
	rolloutSeed    = flag.Uint64("rollout-seed", 1, "the `seed` of TestRollout")
	rolloutWorkers = flag.Int("rollout-workers", 1, "the `number` of threads of TestRollout")
)

const (
	rolloutScenario = "{extends: veltora.yaml, warmup: 0s, duration: 400s, traffic: []}"
	rolloutTimeout  = 5 * time.Minute
	// The leader is killed once a quarter of the machines have enrolled, and stays dead for hubOutageDuration.
	hubOutageDuration = 10 * time.Second
)

// enrollingMachine is the program of a site's machine until it has enrolled. It implements enrollclient.Socket.
type enrollingMachine struct {
	*enrollclient.Machine
	node   *node
	uplink mesh.UplinkIndex
	remote netip.AddrPort
	// The run times at which it had its first version, and at which its gateway had a confirmed one. They are 0 until then.
	enrollmentTime, confirmationTime time.Duration
}

func (m *enrollingMachine) Connect(local enrollclient.Uplink, remote netip.AddrPort) error {
	m.uplink, _ = m.node.genesis.Site(m.node.site.ID).FindUplink(local.Name)
	m.remote = remote
	return nil
}

func (m *enrollingMachine) Send(packet []byte) error {
	m.node.SendDatagram(mesh.Datagram{Uplink: m.uplink, Remote: m.remote, Payload: packet})
	return nil
}

func (m *enrollingMachine) Receive(now mesh.Time, datagram mesh.Datagram) {
	if datagram.Uplink == m.uplink && datagram.Remote == m.remote {
		m.Machine.Receive(now, datagram.Payload)
	}
}

func (*enrollingMachine) Prefetch([]mesh.Datagram) {}
func (*enrollingMachine) CountWork() shard.Work    { return shard.Work{} }

// newRolloutSimulation returns a simulation in which only the named sites have keys, and only their gateways start.
func newRolloutSimulation(t *testing.T) *simulation {
	s, err := scenario.Parse("rollout.yaml", []byte(rolloutScenario), scenario.Options{Scale: *rolloutScale, Seed: rolloutSeed})
	options := Options{WorkerCount: *rolloutWorkers}
	if err != nil || options.applyDefaults(len(s.Topology.Sites)) != nil {
		t.Fatalf("invalid scenario or options: %v", err)
	}
	sim, err := newSimulation(s, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sim.pool.stopWorkers)
	inventory := s.BuildInventory(sim.plan.GetInventoryEndpoint)
	for index, n := range sim.nodes {
		if !n.site.Named {
			inventory.Sites[index].PublicKey, n.launchTime = config.PublicKey{}, scenario.Forever
		}
	}
	if sim.genesis, err = s.BuildGenesisFrom(inventory, config.MaxFeatureLevel); err != nil {
		t.Fatal(err)
	}
	for _, n := range sim.nodes {
		n.genesis = sim.genesis
	}
	return sim
}

// startEnrollment does what 'pathmesh enroll' does, with a token that an operator has signed at run time 0.
func startEnrollment(t *testing.T, sim *simulation, site mesh.SiteID) *enrollingMachine {
	n := sim.synchronizeNode(site)
	token, err := enrollclient.IssueToken(sim.genesis, sim.scenario.OperatorKey(), n.site.Name, startDate.Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	m := &enrollingMachine{node: n}
	m.Machine = enrollclient.NewMachine(enrollclient.Options{Token: token, Key: sim.scenario.SiteKey(site), OnWait: func(string) {}}, m, n.random)
	n.process = &process{node: n, cpuSpeed: sim.options.CPUSpeed, loadFactor: 1, cpuIdleTimes: []time.Duration{n.now}}
	n.process.coreThread = &thread{process: n.process, program: m, idleTime: n.now, readTime: n.now, deadline: n.now}
	n.process.threads = []*thread{n.process.coreThread}
	return m
}

// advance starts the gateway once the machine has enrolled, and records its progress.
func (m *enrollingMachine) advance(t *testing.T, sim *simulation) {
	if m.enrollmentTime != 0 {
		if m.confirmationTime == 0 && m.node.process.gateway.ConfigPlane().State() == replication.StateConfirmed {
			m.confirmationTime = sim.now
		}
		return
	}
	version, err := m.GetResult()
	if version != nil {
		m.node.genesis, m.enrollmentTime = version, sim.now
		err = sim.StartGateway(m.node.site.ID, scenario.DiskEmpty, false)
	}
	if err != nil {
		t.Fatalf("%s: %v", m.node.site.Name, err)
	}
}

func logQuantiles(t *testing.T, name string, times []time.Duration) {
	slices.Sort(times)
	t.Logf("%s: half after %v, 90%% after %v, all after %v", name, times[len(times)/2], times[len(times)*9/10], times[len(times)-1])
}

func TestRollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	sim := newRolloutSimulation(t)
	advanceTo(t, sim, 0)
	var machines []*enrollingMachine
	for site := range sim.genesis.Sites() {
		if site.IsPlanned() {
			machines = append(machines, startEnrollment(t, sim, site.ID))
		}
	}
	var killed mesh.SiteID
	var enrollmentTimes, confirmationTimes []time.Duration
	for restartTime := scenario.Forever; len(confirmationTimes) < len(machines) || killed == 0 || restartTime != scenario.Forever; {
		if advanceTo(t, sim, sim.now+100*time.Millisecond); sim.now > rolloutTimeout {
			t.Fatalf("after %v, %d of %d machines have enrolled and %d route", sim.now, len(enrollmentTimes), len(machines), len(confirmationTimes))
		}
		enrollmentTimes, confirmationTimes = nil, nil
		for _, m := range machines {
			if m.advance(t, sim); m.enrollmentTime != 0 {
				enrollmentTimes = append(enrollmentTimes, m.enrollmentTime)
			}
			if m.confirmationTime != 0 {
				confirmationTimes = append(confirmationTimes, m.confirmationTime)
			}
		}
		var err error
		if killed == 0 && len(enrollmentTimes) >= len(machines)/4 && sim.FindLeader() != 0 {
			killed, restartTime = sim.FindLeader(), sim.now+hubOutageDuration
			t.Logf("%s is killed at %v, after %d enrollments", sim.getNode(killed), sim.now, len(enrollmentTimes))
			err = sim.KillGateway(killed)
		} else if sim.now >= restartTime {
			restartTime, err = scenario.Forever, sim.StartGateway(killed, scenario.DiskIntact, false)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	logQuantiles(t, "enrolled", enrollmentTimes)
	logQuantiles(t, "routing on a confirmed version", confirmationTimes)
	checkRolloutResult(t, sim)
}

// checkRolloutResult requires that every gateway reaches one version, which has every site's key.
func checkRolloutResult(t *testing.T, sim *simulation) {
	newest := slices.MaxFunc(sim.nodes, func(a, b *node) int {
		return cmp.Compare(a.process.gateway.Config().Version, b.process.gateway.Config().Version)
	}).process.gateway.Config()
	for slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.process.gateway.Config().Digest() != newest.Digest() }) {
		if advanceTo(t, sim, sim.now+100*time.Millisecond); sim.now > rolloutTimeout {
			t.Fatalf("after %v, a gateway still lacks version %d", sim.now, newest.Version)
		}
	}
	t.Logf("all %d gateways have version %d after %v", len(sim.nodes), newest.Version, sim.now)
	for site := range newest.Sites() {
		if site.PublicKey != sim.scenario.SiteKey(site.ID).Public() {
			t.Errorf("%s has the key %v, expected that of its machine", site.Name, site.PublicKey)
		}
	}
}
