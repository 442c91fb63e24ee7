package flow

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	tickInterval = 50 * time.Millisecond
	oneWayDelay  = 10 * time.Millisecond
	// symmetryTimeout is how long P6 lets the two ends differ.
	symmetryTimeout = time.Second + 2*oneWayDelay
	uplinkCount     = 3
	testRate        = 64 * units.Kbit
	testService     = mesh.ServiceID(1) // served by sites 1 and 2
	startTime       = mesh.Time(time.Hour)
)

// testNetwork connects the tables of sites 1, 2 and 6 in virtual time.
type testNetwork struct {
	tb       testing.TB
	now      mesh.Time
	config   *config.Config
	random   *rand.Rand
	sites    []*testSite
	messages []testMessage
	// getDelays returns the delay of each copy of message that is delivered. If nil, one copy takes oneWayDelay.
	getDelays              func(message testMessage) []time.Duration
	packetCount, byteCount int
}

type testMessage struct {
	source      *testSite
	path        mesh.Path // as the source sees it
	urgency     mesh.Urgency
	payload     []byte
	arrivalTime mesh.Time
}

func (m testMessage) isAck() bool { return wire.MessageType(m.payload[0]) == wire.MessageFlowAck }

// testSite is a table with its Selector, Sender and Router.
type testSite struct {
	*Table
	network *testNetwork
	id      mesh.SiteID
	key     config.PrivateKey
	// PlaceFlow returns placementReason and, if that reason has a path, one on placementUplink.
	placementReason   mesh.Reason
	placementUplink   mesh.UplinkIndex
	registeredGroups  map[*Group]bool
	measuredRoundTrip time.Duration // returned by SelectControlPath
	events            []Event
	storage           *store.Memory
	isDiskFull        bool
	hasLog            bool                  // from the next start
	jobs              []func(now mesh.Time) // submitted to the executor
	runtimeStorage    *store.Memory         // of the log's second copy; nil if there is none
	runtimeJobs       jobQueue
	isDiskStalled     bool
	hasNoBudget       bool // Send refuses every message
	isPaused          bool
	hasNoLivePath     bool                   // SelectControlPath fails
	evidence          map[mesh.Path]Evidence // A path without an entry permits every move to and from it.
	testedPaths       []mesh.Path
	changeTimes       map[ID]mesh.Time // the last path change of each flow that checkDwellTime saw; survives a restart
}

// newTestConfig returns a configuration in which every uplink reaches every other.
func newTestConfig(tb testing.TB, siteCount int) *config.Config {
	tb.Helper()
	inventory := configtest.NewInventory(siteCount)
	inventory.Carriers[0].Network = inventory.Carriers[1].Network
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{Name: "voice", Priority: new(1)}, {Name: "backup"}})
	expectNoError(tb, err)
	return genesis
}

func newTestNetwork(tb testing.TB, seed uint64) (network *testNetwork, site1, site2, site6 *testSite) {
	tb.Helper()
	network = &testNetwork{tb: tb, now: startTime, config: newTestConfig(tb, 6), random: rand.New(rand.NewPCG(seed, 0))}
	return network, network.addSite(1), network.addSite(2), network.addSite(6)
}

func (n *testNetwork) addSite(id mesh.SiteID) *testSite {
	site := &testSite{
		network: n, id: id, placementReason: mesh.ReasonWithinSLA, measuredRoundTrip: 2 * oneWayDelay, changeTimes: make(map[ID]mesh.Time),
	}
	site.storage = store.NewMemory()
	site.createTable(n.now.Add(-time.Minute))
	n.sites = append(n.sites, site)
	return site
}

func (n *testNetwork) getSite(id mesh.SiteID) *testSite {
	return n.sites[slices.IndexFunc(n.sites, func(site *testSite) bool { return site.id == id })]
}

// SetConfig activates next without learned routes.
func (s *testSite) SetConfig(now mesh.Time, next *config.Config) {
	s.Table.SetConfig(now, rib.NewStaticTable(next))
}

func (s *testSite) createTable(bootTime mesh.Time) {
	s.registeredGroups, s.events, s.jobs = make(map[*Group]bool), nil, nil
	var logCopies []LogCopy
	if s.runtimeStorage != nil {
		s.runtimeJobs = nil
		logCopies = append(logCopies, LogCopy{store.NewRecordFile(s.runtimeStorage, LogFileName), &s.runtimeJobs})
	}
	if s.hasLog {
		logCopies = append(logCopies, LogCopy{store.NewRecordFile(testStorage{s.storage, s}, LogFileName), s})
	}
	s.Table = NewTable(bootTime, Options{
		Site: s.id, Key: s.key, Config: rib.NewStaticTable(s.network.config), Random: s.network.random, Selector: s, Sender: s, Router: s,
		Storage: testStorage{s.storage, s}, LogCopies: logCopies, Executor: s,
		OnEvent: func(event Event) { s.events = append(s.events, event) },
	})
}

// restart replaces the table. As in the transport, the messages of the old sessions are lost.
func (s *testSite) restart(notifiesPeers bool) {
	network := s.network
	s.createTable(network.now)
	network.messages = slices.DeleteFunc(network.messages, func(message testMessage) bool {
		return message.source == s || message.path.Site == s.id
	})
	for _, site := range network.sites {
		if notifiesPeers && site != s {
			site.HandlePeerRestart(network.now, s.id)
		}
	}
}

func newPath(site mesh.SiteID, uplink mesh.UplinkIndex) mesh.Path {
	return mesh.Path{Site: site, Local: uplink, Remote: (uplink + 1) % uplinkCount}
}

func (s *testSite) PlaceFlow(_ mesh.Time, destination mesh.Destination, _ *policy.Policy, _ mesh.Time) mesh.Decision {
	if s.placementReason != mesh.ReasonWithinSLA {
		return mesh.Decision{Reason: s.placementReason}
	}
	return mesh.Decision{Path: newPath(max(destination.Site, 1), s.placementUplink), Reason: s.placementReason, MeasurementAge: time.Second}
}

func (*testSite) AddSecondPath(_ mesh.Time, decision mesh.Decision, _ *policy.Policy) mesh.Decision {
	return decision
}

func (s *testSite) GetEvidence(now mesh.Time, path mesh.Path) Evidence {
	if evidence, exists := s.evidence[path]; exists {
		return evidence
	}
	return Evidence{RoundTripTime: now, IsMissing: true, HasFailed: true}
}

func (s *testSite) RequestRoundTrip(_ mesh.Time, path mesh.Path) {
	s.testedPaths = append(s.testedPaths, path)
}

func (s *testSite) GetWireVersion(mesh.SiteID) uint8 {
	return wire.MaxVersion
}

func (s *testSite) AddGroup(_ mesh.Time, group *Group) {
	if s.registeredGroups[group] || group.Len() == 0 {
		s.network.tb.Fatalf("AddGroup with an empty or registered group on path %+v", group.Path)
	}
	s.registeredGroups[group] = true
}

func (s *testSite) RemoveGroup(_ mesh.Time, group *Group) {
	if !s.registeredGroups[group] {
		s.network.tb.Fatalf("RemoveGroup with an unregistered group on path %+v", group.Path)
	}
	delete(s.registeredGroups, group)
}

// SelectControlPath prefers uplink 2.
func (s *testSite) SelectControlPath(_ mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return newPath(site, mesh.UplinkIndex((2+attempt)%uplinkCount)), s.measuredRoundTrip, !s.hasNoLivePath
}

func (s *testSite) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, payload []byte) bool {
	network := s.network
	if len(payload) > wire.MaxMessageSize {
		network.tb.Fatalf("message of %d bytes, expected at most %d", len(payload), wire.MaxMessageSize)
	}
	if s.hasNoBudget {
		return false
	}
	network.packetCount++
	network.byteCount += len(payload)
	message, delays := testMessage{source: s, path: path, urgency: urgency, payload: slices.Clone(payload)}, []time.Duration{oneWayDelay}
	if network.getDelays != nil {
		delays = network.getDelays(message)
	}
	for _, delay := range delays {
		message.arrivalTime = now.Add(delay)
		network.messages = append(network.messages, message)
	}
	return true
}

func (s *testSite) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	s.jobs = append(s.jobs, func(now mesh.Time) { onDone(now, job()) })
}

func (s *testSite) runJobs() {
	s.runtimeJobs.runAll(s.network.now)
	for ; len(s.jobs) > 0 && !s.isDiskStalled; s.jobs = s.jobs[1:] {
		s.jobs[0](s.network.now)
	}
}

// dropMessages loses the messages for which isDropped returns true, and delivers the others.
func (n *testNetwork) dropMessages(isDropped func(testMessage) bool) {
	n.getDelays = func(message testMessage) []time.Duration {
		if isDropped(message) {
			return nil
		}
		return []time.Duration{oneWayDelay}
	}
}

func (n *testNetwork) partition() { n.dropMessages(func(testMessage) bool { return true }) }
func (n *testNetwork) heal()      { n.getDelays = nil }

// runFor wakes every site at once, on every tick and when an urgent message arrives.
func (n *testNetwork) runFor(duration time.Duration) {
	end := n.now.Add(duration)
	for n.wakeSites(); n.now < end; n.wakeSites() {
		next := min(end, n.now.Add(tickInterval-time.Duration(n.now)%tickInterval))
		for _, message := range n.messages {
			if message.urgency == mesh.Urgent && message.arrivalTime > n.now {
				next = min(next, message.arrivalTime)
			}
		}
		n.now = next
	}
}

func (n *testNetwork) wakeSites() {
	var arrived []testMessage
	n.messages = slices.DeleteFunc(n.messages, func(message testMessage) bool {
		hasArrived := message.arrivalTime <= n.now && !n.getSite(message.path.Site).isPaused
		if hasArrived {
			arrived = append(arrived, message)
		}
		return hasArrived
	})
	slices.SortStableFunc(arrived, func(a, b testMessage) int { return int(a.arrivalTime - b.arrivalTime) })
	for _, message := range arrived {
		n.getSite(message.path.Site).HandleMessage(n.now, message.path.Reverse(message.source.id), message.payload)
	}
	for _, site := range n.sites {
		for isDue := !site.isPaused; isDue; isDue = site.NextDeadline() <= n.now {
			site.runJobs()
			site.RetryPending(n.now)
			site.Advance(n.now)
		}
	}
}

func (s *testSite) newRequest(remote *testSite) Request {
	return Request{Destination: mesh.Destination{Site: remote.id}, Policy: s.config.Policies.ByName("voice"), Rate: testRate}
}

// newTupleRequest returns a request whose tuple is the reverse of remote.newTupleRequest(s, port).
func (s *testSite) newTupleRequest(remote *testSite, port uint16) Request {
	newEndpoint := func(site *testSite) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(site.id), 1}), port)
	}
	request := s.newRequest(remote)
	request.Tuple = policy.FiveTuple{Source: newEndpoint(s), Destination: newEndpoint(remote), Protocol: policy.ProtocolUDP}
	return request
}

func (s *testSite) openFlow(request Request) Info {
	s.network.tb.Helper()
	info, err := s.Open(s.network.now, request)
	expectNoError(s.network.tb, err)
	return info
}

func (s *testSite) closeID(id ID) {
	s.network.tb.Helper()
	expectNoError(s.network.tb, s.Close(s.network.now, id))
}

func (s *testSite) moveID(id ID, path mesh.Path, reason mesh.Reason) bool {
	return s.Move(s.network.now, s.Find(id), mesh.Decision{Path: path, Reason: reason})
}

func (s *testSite) listEvents(kind EventKind) []Event {
	return slices.DeleteFunc(slices.Clone(s.events), func(event Event) bool { return event.Kind != kind })
}

// getOnlyEvent fails the test unless exactly one event has kind.
func (s *testSite) getOnlyEvent(kind EventKind) Event {
	s.network.tb.Helper()
	events := s.listEvents(kind)
	expectEqual(s.network.tb, fmt.Sprintf("number of events of kind %d at site %d", kind, s.id), len(events), 1)
	return events[0]
}

func (s *testSite) listFlows() (flows []Info) {
	collect := func(flow *Flow) bool {
		flows = append(flows, flow.Info())
		return true
	}
	for cursor := s.Scan(0, collect); cursor != 0; {
		cursor = s.Scan(cursor, collect)
	}
	return flows
}

// checkAggregates compares the table's counters and groups with its flows.
func (s *testSite) checkAggregates() {
	tb := s.network.tb
	tb.Helper()
	var loads uplinkLoads
	var owned, grouped struct {
		rate      units.Rate
		flowCount int
	}
	flows := s.listFlows()
	for _, info := range flows {
		if info.Decision.Reason != mesh.ReasonPending {
			loads[info.Decision.Path.Local].rate += info.Rate
			loads[info.Decision.Path.Local].flowCount++
			if second := info.Decision.Second; second.IsActive() {
				loads[second.Path.Local].copyRate += info.Rate
			}
			if !info.Inbound {
				owned.rate, owned.flowCount = owned.rate+info.Rate, owned.flowCount+1
			}
		}
	}
	for group := range s.registeredGroups {
		grouped.rate, grouped.flowCount = grouped.rate+group.Rate(), grouped.flowCount+group.Len()
	}
	expectEqual(tb, "uplink loads", s.uplinks, loads)
	expectEqual(tb, "load of the registered groups", grouped, owned)
	expectEqual(tb, "group count", len(slices.Collect(s.Groups())), len(s.registeredGroups))
	expectEqual(tb, "owned count", s.OwnedCount(), owned.flowCount)
	expectEqual(tb, "flow count", s.OwnedCount()+s.PendingCount()+s.InboundCount(), len(flows))
}

// checkSymmetry requires an equal inbound binding for every placed flow, and no other inbound binding.
func (n *testNetwork) checkSymmetry() {
	n.tb.Helper()
	ownedCount, inboundCount := 0, 0
	for _, site := range n.sites {
		site.checkAggregates()
		site.checkBindings()
		ownedCount, inboundCount = ownedCount+site.OwnedCount(), inboundCount+site.InboundCount()
	}
	expectEqual(n.tb, "number of inbound bindings", inboundCount, ownedCount)
}

// checkBindings requires an equal inbound binding for every flow that s has placed.
func (s *testSite) checkBindings() {
	tb := s.network.tb
	tb.Helper()
	for _, owned := range s.listFlows() {
		if owned.Inbound || owned.Decision.Reason == mesh.ReasonPending {
			continue
		}
		binding := s.network.getSite(owned.Decision.Path.Site).getPeer(s.network.now, s.id).inboundByID[owned.ID]
		if binding == nil {
			tb.Fatalf("flow %+v of site %d has no inbound binding", owned, s.id)
		}
		actual, expected := binding.Info(), owned
		expected.Inbound, expected.Client, expected.Rate = true, 0, actual.Rate
		expected.Decision.Path, expected.Decision.Time = owned.Decision.Path.Reverse(s.id), actual.Decision.Time
		if !owned.Tuple.IsZero() {
			expected.Tuple = NewTupleKey(owned.Tuple.FiveTuple().Reverse())
		}
		if actual != expected {
			tb.Fatalf("inbound binding is %+v, expected %+v", actual, expected)
		}
	}
}

func expectEqual[Value comparable](tb testing.TB, name string, actual, expected Value) {
	tb.Helper()
	if actual != expected {
		tb.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func expectNoError(tb testing.TB, err error) {
	if err != nil {
		tb.Helper()
		tb.Fatal(err)
	}
}
