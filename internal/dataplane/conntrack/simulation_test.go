package conntrack

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
)

var seedCount = flag.Uint64("seeds", 3, "number of seeds of TestRandomFaultsKeepDwellAndSymmetry")

const (
	simulationDuration = 5 * time.Minute
	maxFlowCount       = 16
	packetInterval     = 250 * time.Millisecond
)

// simulation runs flows from the client to the server through failures, moves, splits, crashes and reboots.
// It reads the paths that each end would use after every step, and judges them by the network's ground truth.
type simulation struct {
	*testMesh
	t     *testing.T
	flows []*simulatedFlow
	// disruptionTime is the last time at which the two gateways had no session.
	disruptionTime mesh.Time
	// outageTimes holds the last time at which each uplink's path was down.
	outageTimes [pathgrouptest.UplinkCount]mesh.Time
	counts      map[string]int
}

type simulatedFlow struct {
	tuple policy.FiveTuple
	// A member is a flow of the Flow API, and sends no packet. The client of a download sends only its first one.
	isMember, isDownload bool
	packetSize           int
	label                mesh.GroupLabel // the last that the server had
	ends                 [2]flowEnd      // the client's, which owns the flow, and the server's
	// failoverCount counts the owner's failovers that the other end may not have followed yet.
	failoverCount int
	agreementTime mesh.Time // when the ends last agreed, or were excused
}

type flowEnd struct {
	paths         mesh.PathSet // as the client sees them; zero while unknown
	changeTime    mesh.Time
	hasConnection bool // with a group
}

func (s *simulation) getKey(flow *simulatedFlow) mesh.ConnectionKey {
	return NewKey(mesh.DefaultSegment, flow.tuple)
}

// readPaths returns the paths that g would use for flow, as the client sees them.
func (s *simulation) readPaths(g *testGateway, flow *simulatedFlow) (paths mesh.PathSet) {
	tuple, key := flow.tuple, s.getKey(flow)
	if g == s.server {
		tuple, key = tuple.Reverse(), key.Reverse()
	}
	route := g.findRoute(tuple)
	flow.ends[g.Site-s.client.Site].hasConnection = route != nil
	if member := g.Table.FindMemberByTuple(key); member != nil {
		route = g.Table.Directory().FindRoute(member.Group().Handle)
	}
	switch {
	case route != nil && g == s.server:
		flow.label = route.Label
		return route.Paths.Reverse(g.Site)
	case route != nil:
		return route.Paths
	case g == s.client: // A rebooted owner moves an adopted group with all of its flows, also those that it has not seen yet.
		for group := range g.Table.Groups() {
			if group.Label == flow.label {
				return group.Paths
			}
		}
	}
	return mesh.PathSet{}
}

func (s *simulation) hasFailedRecently(paths mesh.PathSet) bool {
	for path := range paths.ListFlowPaths() {
		if s.Now.Sub(max(s.outageTimes[path.Local], s.disruptionTime)) < mesh.MaxFailoverTime {
			return true
		}
	}
	return false
}

func (s *simulation) checkFlows() {
	if !s.client.HasSession(s.server.Site) {
		s.disruptionTime = s.Now
	}
	for uplink := range mesh.UplinkIndex(pathgrouptest.UplinkCount) {
		if _, isDown := s.GetOutage(s.client.Site, pathgrouptest.NewPath(s.server.Site, uplink)); isDown {
			s.outageTimes[uplink] = s.Now
		}
	}
	for _, flow := range s.flows {
		if s.client.Table != nil {
			s.checkOwner(flow, s.readPaths(s.client, flow))
		}
		if s.server.Table != nil {
			s.checkMirror(flow, s.readPaths(s.server, flow))
		}
		s.checkSymmetry(flow)
	}
}

func (s *simulation) checkOwner(flow *simulatedFlow, next mesh.PathSet) {
	owner, mirror := &flow.ends[0], &flow.ends[1]
	switch {
	case next.Primary.Site == 0:
		return
	case owner.paths.Primary.Site == 0 && mirror.paths.Primary.Site != 0:
		if s.counts["restorations after a reboot"]++; !next.HasSameFlowPaths(mirror.paths) {
			s.t.Fatalf("P5: %v was restored on %+v, expected the peer's %+v", flow.tuple, next, mirror.paths)
		}
		owner.changeTime = mirror.changeTime
	case owner.paths.Primary.Site != 0 && owner.paths.IsChangedBy(next):
		hasFailed := s.hasFailedRecently(owner.paths)
		if s.Now.Sub(owner.changeTime) < mesh.MinDwellTime {
			if s.counts["failovers within the dwell time"]++; !hasFailed {
				s.t.Fatalf("P5: %v moved from %+v to %+v after %v", flow.tuple, owner.paths, next, s.Now.Sub(owner.changeTime))
			}
		}
		for path := range next.ListFlowPaths() {
			isAdded := path != owner.paths.Primary && path != owner.paths.Second.Path
			if outage, _ := s.GetOutage(s.client.Site, path); isAdded && outage > 300*time.Millisecond {
				s.t.Fatalf("%v moved to %+v, which had been down for %v", flow.tuple, path, outage)
			}
		}
		if s.counts["moves"]++; hasFailed {
			flow.failoverCount++
		}
		owner.changeTime = s.Now
	}
	owner.paths = next
}

func (s *simulation) checkMirror(flow *simulatedFlow, next mesh.PathSet) {
	mirror := &flow.ends[1]
	if next.Primary.Site == 0 {
		return
	}
	if mirror.paths.Primary.Site != 0 && mirror.paths.IsChangedBy(next) {
		if s.Now.Sub(mirror.changeTime) < mesh.MinDwellTime {
			if flow.failoverCount--; flow.failoverCount < 0 {
				s.t.Fatalf("P5: the replies of %v moved from %+v to %+v after %v", flow.tuple, mirror.paths, next, s.Now.Sub(mirror.changeTime))
			}
		}
		mirror.changeTime = s.Now
	}
	if mirror.paths = next; next.HasSameFlowPaths(flow.ends[0].paths) && s.Now.Sub(flow.ends[0].changeTime) > 5*time.Second {
		flow.failoverCount = 0
	}
}

func (s *simulation) checkSymmetry(flow *simulatedFlow) {
	owner, mirror := flow.ends[0].paths, flow.ends[1].paths
	// A forwarded flow has no state at a rebooted end until its next packet, but a member must reach the other end.
	isAbsent := owner.Primary.Site == 0 || mirror.Primary.Site == 0 && !flow.isMember
	if isAbsent || owner.HasSameFlowPaths(mirror) || s.Now == max(s.disruptionTime, s.outageTimes[owner.Primary.Local]) {
		flow.agreementTime = s.Now
	} else if delay := s.Now.Sub(max(flow.agreementTime, flow.ends[0].changeTime)); delay > time.Second+2*(s.Delay+s.Jitter) {
		s.t.Fatalf("P6: %v has had %+v at its owner and %+v at the other end for %v", flow.tuple, owner, mirror, delay)
	}
}

// steerGroups is an erratic selector. It proposes moves without regard to the dwell time, so only the table's guard keeps P5.
func (s *simulation) steerGroups() {
	for _, group := range slices.Collect(s.client.Table.Groups()) {
		live := s.client.ListLivePaths(s.server.Site)
		if !group.IsOwned || len(live) == 0 {
			continue
		}
		s.Random.Shuffle(len(live), func(first, second int) { live[first], live[second] = live[second], live[first] })
		decision := s.NewDecision(mesh.ReasonLowerCost, live[0])
		if len(live) > 1 && s.Random.IntN(3) == 0 {
			decision.Second.Path = live[1]
		}
		if s.client.GetEvidence(s.Now, group.Paths.Primary).IsMissing {
			decision.Reason = mesh.ReasonPathFailed
			s.client.Table.SuspendJoins(group)
		} else if s.Random.IntN(20) > 0 || !group.Paths.IsChangedBy(mesh.PathSet{Primary: decision.Path, Second: decision.Second}) {
			continue
		}
		_ = s.client.Table.MoveGroup(s.Now, group, decision)
	}
}

func (s *simulation) addFlow() {
	flow := &simulatedFlow{isMember: s.Random.IntN(3) == 0, isDownload: s.Random.IntN(2) == 0, packetSize: 100}
	flow.tuple = policy.FiveTuple{
		Protocol:    []policy.Protocol{policy.ProtocolTCP, policy.ProtocolUDP}[s.Random.IntN(2)],
		Source:      netip.AddrPortFrom(netip.MustParseAddr("10.0.3.2"), uint16(1000+len(s.flows))),
		Destination: netip.MustParseAddrPort("10.0.4.2:80"),
	}
	s.flows = append(s.flows, flow)
	s.driveFlow(flow)
}

// driveFlow sends the packets of flow, or keeps it open as a client of the Flow API would.
func (s *simulation) driveFlow(flow *simulatedFlow) {
	s.Schedule(packetInterval, func() { s.driveFlow(flow) })
	isAtServer := flow.ends[1].paths.Primary.Site != 0
	packet, reply := newPacket(flow.tuple, ippacket.FlagACK), newPacket(flow.tuple.Reverse(), ippacket.FlagACK)
	reply.size = flow.packetSize
	switch {
	case s.client.Table == nil:
	case flow.isMember:
		if key := s.getKey(flow); s.client.Table.FindMemberByTuple(key) == nil {
			s.client.Table.QueryTuple(s.Now, key, []mesh.SiteID{s.server.Site}, queryTimeout)
		}
	case !flow.isDownload || !isAtServer:
		s.client.sendPacket(packet)
	}
	if isAtServer && !flow.isMember && s.server.Table != nil {
		s.server.sendPacket(reply)
	}
}

// addMember completes the open of a member once the server has said whether it holds the tuple.
func (s *simulation) addMember(event pathgroup.Event) {
	index := slices.IndexFunc(s.flows, func(flow *simulatedFlow) bool { return flow.isMember && s.getKey(flow) == event.Answer.Key })
	if index < 0 || event.Answer.IsIncomplete {
		return
	}
	s.client.Schedule(0, func() {
		group := event.Group
		if group == nil {
			s.flows[index].ends, s.flows[index].label = [2]flowEnd{}, 0 // The flow is new again, because the server has restarted too.
			group = s.client.placeClass(pathgroup.Class{Destination: mesh.Destination{Site: s.server.Site}, Policy: policy.DefaultID})
		}
		if group != nil {
			_, _ = s.client.Table.AddMember(s.Now, group, pathgroup.Member{ID: s.client.Table.AllocateMemberID(), Key: event.Answer.Key}, mesh.Routine)
		}
	})
}

func (s *simulation) stopGateway(g *testGateway, isReboot bool) {
	endIndex := int(g.Site - s.client.Site)
	// If both ends forget a flow, either may own it afterwards. TestFlowThatBothEndsForgot covers that.
	isUnknownToOtherEnd := func(flow *simulatedFlow) bool { return !flow.isMember && !flow.ends[1-endIndex].hasConnection }
	if g.Table == nil || isReboot && slices.ContainsFunc(s.flows, isUnknownToOtherEnd) {
		return
	}
	g.stop(isReboot)
	for _, flow := range s.flows {
		if isReboot || flow.isMember && g == s.server {
			flow.ends[endIndex] = flowEnd{changeTime: flow.ends[endIndex].changeTime}
		}
	}
	s.Schedule(time.Duration(s.Random.IntN(3000))*time.Millisecond, g.Start)
}

func (s *simulation) injectFault() {
	s.Schedule(time.Duration(s.Random.IntN(4000))*time.Millisecond, s.injectFault)
	flow, g := s.flows[s.Random.IntN(len(s.flows))], []*testGateway{s.client, s.server}[s.Random.IntN(2)]
	switch choice := s.Random.IntN(20); {
	case choice < 4:
		path := pathgrouptest.NewPath(s.server.Site, mesh.UplinkIndex(s.Random.IntN(pathgrouptest.UplinkCount)))
		s.SetPathDown(s.client.Site, path, true)
		s.Schedule(time.Duration(s.Random.IntN(8000))*time.Millisecond, func() { s.SetPathDown(s.client.Site, path, false) })
	case choice < 6:
		s.stopGateway(g, choice == 5)
	case choice < 9 && len(s.flows) < maxFlowCount:
		s.addFlow()
	case choice < 11 && s.client.Table != nil:
		flow.packetSize = 1 << 20
		if member := s.client.Table.FindMemberByTuple(s.getKey(flow)); member != nil {
			s.client.Table.SplitMember(s.Now, member)
		}
	}
}

func runSimulation(t *testing.T, seed uint64) (counts map[string]int) {
	s := &simulation{testMesh: newTestMesh(t, seed), t: t, counts: make(map[string]int)}
	s.Delay, s.Jitter = time.Duration(5+s.Random.IntN(150))*time.Millisecond, time.Duration(s.Random.IntN(200))*time.Millisecond
	s.LossRate, s.AfterStep, s.client.OnTick = 0.15*s.Random.Float64(), s.checkFlows, s.steerGroups
	s.client.OnEvent = func(event pathgroup.Event) {
		switch s.client.handleEvent(event); event.Kind {
		case pathgroup.EventAnswered:
			s.addMember(event)
		case pathgroup.EventSplit:
			s.counts["splits"]++
		}
	}
	for range maxFlowCount / 2 {
		s.addFlow()
	}
	s.injectFault()
	s.Run(simulationDuration)
	return s.counts
}

func TestRandomFaultsKeepDwellAndSymmetry(t *testing.T) {
	totals := make(map[string]int)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for name, count := range runSimulation(t, seed) {
				totals[name] += count
			}
		})
	}
	if t.Log(totals); len(totals) != 4 {
		t.Errorf("the runs had %v, expected moves, failovers, splits and restorations", totals)
	}
}
