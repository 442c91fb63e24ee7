package history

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
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

// The uplinks of every site in configtest.
const (
	mpls mesh.UplinkIndex = iota
	isp
	lte
)

var (
	testEpoch     = time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)
	callerAddress = netip.MustParseAddr("10.0.6.5")
)

// recordedNode is a gateway whose intervals reach a Store on disk.
type recordedNode struct {
	*gatewaytest.Node
	recorder       *Recorder
	store          *Store
	transitions    []Transition
	handledCount   int // of Node.Events
	recordingTime  time.Duration
	longestAdvance time.Duration
}

// fixture is a mesh in virtual time, which starts at testEpoch. source opens flows to target.
type fixture struct {
	*gatewaytest.Mesh
	tb             testing.TB
	startTime      mesh.Time
	source, target *recordedNode
}

func newFixture(tb testing.TB, siteCount int) *fixture {
	tb.Helper()
	sla := &policy.SLASpec{Latency: new(units.Duration(150 * time.Millisecond)), Loss: new(units.Percent(1))}
	f := &fixture{tb: tb, Mesh: gatewaytest.NewMesh(tb, configtest.New(tb, siteCount,
		policy.Spec{Name: "voice", Priority: new(1), SLA: sla},
		policy.Spec{Name: "private", Priority: new(1), SLA: sla, Transports: []policy.Transport{policy.TransportPrivate},
			AllowRelay: new(false)},
		policy.Spec{Name: "bulk", Priority: new(5), SLA: sla},
	))}
	f.startTime = f.Now
	f.source, f.target = f.recordNode(f.Nodes[5]), f.recordNode(f.Nodes[6])
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond) // so that flows start on mpls
	return f
}

func (f *fixture) getWallTime(now mesh.Time) time.Time { return testEpoch.Add(now.Sub(f.startTime)) }

func (f *fixture) recordNode(node *gatewaytest.Node) *recordedNode {
	n := &recordedNode{Node: node, store: newTestStore(f.tb)}
	n.recorder = NewRecorder(f.Now, node.Config(), RecorderOptions{
		Site: node.Site.ID, GetWallTime: f.getWallTime,
		OnInterval: func(interval *Interval) {
			n.store.Enqueue(interval)
			n.store.Flush()
		},
		OnTransition: func(_ mesh.Time, _ *gateway.Gateway, transition Transition) {
			n.transitions = append(n.transitions, transition)
		},
	})
	node.OnFlowEvent = n.recorder.HandleFlowEvent
	node.OnWakeup = func(time.Duration) {
		for ; n.handledCount < len(node.Events); n.handledCount++ {
			n.recorder.HandleEvent(node.Events[n.handledCount])
		}
		startTime := time.Now()
		n.recorder.Advance(f.Now, node.Gateway)
		n.recordingTime, n.longestAdvance = n.recordingTime+time.Since(startTime), max(n.longestAdvance, time.Since(startTime))
	}
	return n
}

func (f *fixture) openFlow(policyName string, sourcePort uint16) {
	f.tb.Helper()
	f.openFlowTo(f.target.Site.ID, policyName, sourcePort)
}

func (f *fixture) openFlowTo(site mesh.SiteID, policyName string, sourcePort uint16) {
	f.tb.Helper()
	tuple := policy.FiveTuple{
		Protocol: 17, Source: netip.AddrPortFrom(callerAddress, sourcePort), Destination: netip.MustParseAddrPort("10.0.7.9:5004"),
	}
	_, err := f.source.Flows().Open(f.Now, flow.Request{
		Destination: mesh.Destination{Site: site}, Policy: f.source.Config().Policies.ByName(policyName), Tuple: tuple,
		SupportsSecondPath: true,
	})
	if err != nil {
		f.tb.Fatal(err)
	}
}

// startCall opens a flow from port 5004 and runs the mesh until 03:00:30.
func (f *fixture) startCall(policyName string) {
	f.tb.Helper()
	f.RunFor(5 * time.Second)
	f.openFlow(policyName, 5004)
	f.RunFor(25 * time.Second)
}

// applyEdit submits operation, and runs the mesh for the second in which it spreads.
func (f *fixture) applyEdit(operation string) {
	f.tb.Helper()
	replica, version := f.Nodes[2], f.source.Config().Version
	edit, err := replica.Config().SignEdit(configtest.OperatorKey(),
		config.Edit{ID: config.EditID(fmt.Sprint(f.Now)), Operations: configtest.ParseOperations(f.tb, operation)})
	if err != nil {
		f.tb.Fatal(err)
	}
	var result replication.EditResult
	replica.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result = outcome })
	f.RunFor(time.Second)
	if f.source.Config().Version == version {
		f.tb.Fatalf("%s has the result %+v, expected a new version at the source", operation, result)
	}
}

// searchPort returns the whole history of node for the flows with callerAddress and port.
func (f *fixture) searchPort(node *recordedNode, port uint16) *Result {
	f.tb.Helper()
	query := Query{Period: Period{testEpoch, f.getWallTime(f.Now)}, Prefix: netip.PrefixFrom(callerAddress, 32), Port: port}
	return searchStore(f.tb, node.store, query, node.recorder.CopyInterval(f.Now))
}

func addDelay(delay time.Duration) gatewaytest.Impairment {
	return func(bool) (time.Duration, bool) { return delay, false }
}

func addLoss(share float64) gatewaytest.Impairment {
	random := rand.New(rand.NewPCG(1, 1))
	return func(bool) (time.Duration, bool) { return 0, random.Float64() < share }
}

func expectRange[Number uint32 | uint64 | float64 | time.Duration](t *testing.T, name string, value, low, high Number) {
	t.Helper()
	if value < low || value > high {
		t.Errorf("%s is %v, expected %v to %v", name, value, low, high)
	}
}

func TestCallThatLosesPacketsWithoutMovingIsExplainedAtBothEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("private")
	f.source.Impairments[mpls] = addLoss(0.07)
	f.RunFor(time.Minute)
	f.source.Impairments[mpls] = nil
	f.RunFor(time.Minute)

	result := f.searchPort(f.source, 5004)
	if len(result.Flows) != 1 || len(result.Moves) != 0 || len(result.Gaps) != 0 || result.Incomplete != 0 {
		t.Fatalf("result %+v, expected one stay over three intervals and no move, gap or omission", result)
	}
	stay, incident := result.Flows[0], result.Flows[0].OutOfSLA
	expectRange(t, "the stay", stay.End.Sub(stay.Start), 140*time.Second, 145*time.Second)
	expectRange(t, "the start of the breach", incident.Start.Sub(testEpoch), 30*time.Second, 45*time.Second)
	expectRange(t, "the seconds out of SLA", incident.Seconds, 45, 72)
	expectRange(t, "the mean loss", incident.Summary.Mean.LossPercent(), 4, 13)
	expected := Diagnosis{Location: LocationLocalUplink, StayCause: StayNoAlternative}
	if incident.Breaches != gateway.BreachLoss || incident.Diagnosis != expected || incident.Limits.LossPercent() != 1 {
		t.Errorf("incident %+v, expected loss over a limit of 1%% and %+v", incident, expected)
	}
	if first, last := f.source.transitions[0], f.source.transitions[len(f.source.transitions)-1]; first.IsEnd || !last.IsEnd {
		t.Errorf("transitions %+v, expected a start first and an end last", f.source.transitions)
	}
	for _, seconds := range f.source.recorder.FlowSeconds() {
		expectRange(t, "the counter of seconds out of SLA", seconds.OutOfSLA, uint64(incident.Seconds), uint64(incident.Seconds))
		expectRange(t, "the counter of flow seconds", seconds.Total, 142, 148)
	}

	remote := f.searchPort(f.target, 5004).Flows
	if len(remote) != 1 || !remote[0].Usage.IsInbound || remote[0].OutOfSLA.Diagnosis.StayCause != StayRemoteOwner {
		t.Fatalf("the remote site has the stays %+v, expected an inbound one out of SLA", remote)
	}
	if location := remote[0].OutOfSLA.Diagnosis.Location; location != LocationBeyondUplink && location != LocationRemoteUplink {
		t.Errorf("the remote site locates the loss at %q, expected it beyond its own uplink", location)
	}
	for flowPolicy := range f.target.recorder.FlowSeconds() {
		t.Errorf("the remote site counts seconds of policy %s, expected none for inbound flows", flowPolicy.Name)
	}
}

func TestBackgroundLossIsRarelyABreach(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.source.Impairments[mpls] = addLoss(0.001) // a tenth of the limit
	f.startCall("private")
	f.RunFor(10 * time.Minute)
	for _, seconds := range f.source.recorder.FlowSeconds() {
		expectRange(t, "the seconds out of SLA", seconds.OutOfSLA, 0, seconds.Total/200)
	}
}

func TestSamplingAllocatesNothingPerPathOrFlow(t *testing.T) {
	f := newFixture(t, 7)
	f.startCall("voice")
	f.RunFor(RecentDuration + 40*time.Second) // to 10 s into an interval
	recorder := f.source.recorder
	allocationCount := testing.AllocsPerRun(5, func() {
		recorder.unsampledDuration, recorder.roundTime = minRoundInterval, 0
		for isDue := true; isDue; isDue = recorder.phase != phaseIdle {
			recorder.stepTime = 0
			recorder.Advance(f.Now, f.source.Gateway)
		}
	})
	statusAllocationCount := testing.AllocsPerRun(5, func() { f.source.GetStatus(f.Now) })
	expectRange(t, "the allocations of a round", allocationCount, 0, statusAllocationCount)
}

func TestFlowStaysBecauseEveryPathToTheSiteIsSlow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("bulk")
	if flows := f.searchPort(f.source, 5004).Flows; len(flows) != 0 {
		t.Errorf("stays %+v, expected none of a healthy flow of priority 5", flows)
	}
	for uplink := range f.target.Impairments {
		f.target.Impairments[uplink] = addDelay(100 * time.Millisecond)
	}
	f.RunFor(time.Minute)
	incident := f.searchPort(f.source, 5004).Flows[0].OutOfSLA
	if expected := (Diagnosis{Location: LocationRemoteSite, StayCause: StayNoBetterPath}); incident.Diagnosis != expected {
		t.Errorf("diagnosis %+v, expected %+v", incident.Diagnosis, expected)
	}
	expectRange(t, "the worst latency", incident.Summary.Worst.LatencyMs(), 220, 260)
}

func TestFailoverIsRecordedWithBothPathsAndTheOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	f.openFlow("voice", 6000)
	f.RunFor(time.Second)
	f.source.IsUplinkFailed[mpls] = true
	f.RunFor(20 * time.Second)
	f.source.IsUplinkFailed[mpls] = false
	f.RunFor(8 * time.Second)

	result := f.searchPort(f.source, 5004)
	if len(result.Moves) != 1 {
		t.Fatalf("moves %+v, expected that of the selected flow", result.Moves)
	}
	move := result.Moves[0].Record
	if move.Reason != mesh.ReasonPathFailed || move.From.Path().Local != mpls || !move.FromSample.IsDown ||
		move.Usage.Path.Path().Local != isp {
		t.Errorf("move %+v, expected a failover from mpls, which is down, to isp", move)
	}
	expectRange(t, "the time of the move", result.Moves[0].Time.Sub(testEpoch), 31*time.Second, 34*time.Second)
	expectRange(t, "the downtime of mpls", result.Uplinks[0].Summary.DownSeconds, 16, 24)
	expectRange(t, "the downtime of isp", result.Uplinks[1].Summary.DownSeconds, 0, 0)
	expectRange(t, "the latency of isp", result.Uplinks[1].Summary.Mean.LatencyMs(), 39, 41)
	if !slices.ContainsFunc(result.Events,
		func(event Timed[EventRecord]) bool { return event.Record.Kind == gateway.EventUplinkDown }) {
		t.Errorf("events %+v, expected uplink_down", result.Events)
	}
}

func TestReturnToAnEarlierPathIsANewStay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	for _, failed := range [][mesh.MaxUplinks]bool{{mpls: true}, {}, {isp: true, lte: true}} {
		f.source.IsUplinkFailed = failed
		f.RunFor(8 * time.Second)
	}
	stays := f.searchPort(f.source, 5004).Flows
	slices.SortFunc(stays, func(a, b *Stay) int { return a.Start.Compare(b.Start) })
	var uplinks []mesh.UplinkIndex
	for _, stay := range stays {
		uplinks = append(uplinks, stay.Usage.Path.Path().Local)
	}
	if expected := []mesh.UplinkIndex{mpls, isp, mpls}; !slices.Equal(uplinks, expected) {
		t.Errorf("the stays are on the uplinks %v, expected %v", uplinks, expected)
	}
}

func TestEveryBreachOfALargeIncidentIsDiagnosed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 40)
	f.RunFor(5 * time.Second)
	for index, node := range slices.Backward(f.Nodes[6:]) {
		for offset, name := range []string{"bulk", "private", "voice"} {
			f.openFlowTo(node.Site.ID, name, uint16(1000+3*index+offset))
		}
	}
	f.RunFor(5 * time.Second)
	for uplink := range f.source.Impairments {
		f.source.Impairments[uplink] = addDelay(100 * time.Millisecond)
	}
	f.RunFor(20 * time.Second)
	diagnosed := make(map[FlowKey]bool)
	for _, stay := range f.searchPort(f.source, 0).Flows {
		if stay.OutOfSLA.Diagnosis.Location == LocationLocalUplink {
			diagnosed[stay.Flow] = true
		}
	}
	if expected := 3 * len(f.Nodes[6:]); len(diagnosed) != expected {
		t.Errorf("%d flows have a breach at the local uplink, expected %d", len(diagnosed), expected)
	}
}

func TestRefusedCallIsRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.target.IsPaused = true
	f.startCall("voice")
	if moves := f.searchPort(f.source, 5004).Moves; len(moves) != 1 || moves[0].Record.Reason != mesh.ReasonUnreachable {
		t.Errorf("moves %+v, expected one refusal", moves)
	}
}

func TestRecentSamplesShowEveryOutageOfAFlappingUplink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("private")
	f.RunFor(RecentDuration)
	const flapCount = 4
	for range flapCount {
		f.source.IsUplinkFailed[mpls] = true
		f.RunFor(1900 * time.Millisecond) // shorter than a round
		f.source.IsUplinkFailed[mpls] = false
		f.RunFor(8500 * time.Millisecond)
	}
	samples := f.source.recorder.ListRecentSamples(f.Now, f.target.Site.ID, time.Hour)[mesh.Path{Site: f.target.Site.ID}]
	expectRange(t, "the age of the oldest sample", f.getWallTime(f.Now).Sub(samples[0].Time), RecentDuration-4*time.Second,
		RecentDuration+time.Second)
	runs := slices.CompactFunc(samples, func(a, b TimedSample) bool { return a.IsDown == b.IsDown })
	if len(runs) != 2*flapCount+1 {
		t.Errorf("runs of samples %+v, expected %d outages", runs, flapCount)
	}
}

func TestOutageBetweenTwoSamplesIsABreach(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("private")
	f.RunFor(500 * time.Millisecond)
	f.source.recorder.HandleEvent(gateway.Event{Kind: gateway.EventPathDown, Time: f.Now, Path: mesh.Path{Site: f.target.Site.ID}})
	f.RunFor(500 * time.Millisecond)
	f.openFlow("private", 6000)
	f.RunFor(5 * time.Second)
	if incident := f.searchPort(f.source, 5004).Flows[0].OutOfSLA; incident.Breaches != gateway.BreachDown || incident.Seconds != 1 {
		t.Errorf("incident %+v, expected the path down for 1 s", incident)
	}
	expectRange(t, "the seconds out of SLA of a later flow", f.searchPort(f.source, 6000).Flows[0].OutOfSLA.Seconds, 0, 0)
}

func TestPauseCountsAsNoFlowTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	f.source.IsPaused = true
	f.RunFor(90 * time.Second)
	f.source.IsPaused = false
	f.RunFor(10 * time.Second)
	for _, seconds := range f.source.recorder.FlowSeconds() {
		expectRange(t, "the counter of flow seconds", seconds.Total, 33, 39)
	}
	isLongStall := func(event Timed[EventRecord]) bool { return event.Record.Duration >= 90*time.Second }
	if events := f.searchPort(f.source, 5004).Events; !slices.ContainsFunc(events, isLongStall) {
		t.Errorf("events %+v, expected the stall", events)
	}
}

func TestPauseIsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	withinPause := Period{f.getWallTime(f.Now.Add(3 * time.Second)), f.getWallTime(f.Now.Add(18 * time.Second))}
	f.source.IsPaused = true
	f.RunFor(20 * time.Second)
	f.source.IsPaused = false
	for _, delay := range []time.Duration{time.Second, IntervalDuration} { // in memory, and then on disk
		f.RunFor(delay)
		result := searchStore(t, f.source.store, Query{Period: withinPause}, f.source.recorder.CopyInterval(f.Now))
		if len(result.Gaps) != 1 || !result.Gaps[0].Start.Equal(withinPause.Start) || !result.Gaps[0].End.Equal(withinPause.End) {
			t.Errorf("gaps %v, expected %v", result.Gaps, withinPause)
		}
		if len(result.Uplinks) > 0 {
			t.Errorf("%d rows of uplink quality, expected none", len(result.Uplinks))
		}
	}
}

func TestBulkFlowsInBreachDoNotDisplaceACall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.RunFor(5 * time.Second)
	for port := range uint16(20000) {
		f.openFlow("bulk", 10000+port)
	}
	f.startCall("voice")
	for uplink := range f.source.Impairments {
		f.source.Impairments[uplink] = addDelay(100 * time.Millisecond)
	}
	f.RunFor(90 * time.Second)
	result := f.searchPort(f.source, 5004)
	var seconds uint32
	for _, stay := range result.Flows {
		seconds += stay.OutOfSLA.Seconds
	}
	expectRange(t, "the call's seconds out of SLA", seconds, 80, 92)
	if result.Incomplete&KindFlows == 0 || result.Breaches[0].PeakFlowCount < 5000 {
		t.Errorf("incomplete lists %v and worst breach %+v, expected flows and a count of the bulk flows",
			result.Incomplete.ListNames(), result.Breaches[0])
	}
}

// BenchmarkRecorder reports the share of a core that the recorder takes at a gateway with 100,000 flows, and its longest step.
func BenchmarkRecorder(b *testing.B) {
	f := newFixture(b, 7)
	f.RunFor(5 * time.Second)
	for index := range 100_000 {
		f.openFlow([]string{"voice", "bulk"}[index%2], uint16(index))
	}
	f.RunFor(5 * time.Second)
	f.source.recordingTime, f.source.longestAdvance = 0, 0
	for b.Loop() {
		f.RunFor(minRoundInterval)
	}
	b.ReportMetric(100*f.source.recordingTime.Seconds()/(float64(b.N)*minRoundInterval.Seconds()), "%core")
	b.ReportMetric(float64(f.source.longestAdvance.Microseconds()), "µs/longest-step")
}

func TestSuspendedCallIsOutOfSLAAtBothEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	call := f.startForwardedCall("voice")
	f.source.IsUplinkFailed[mpls] = true
	f.RunFor(mesh.MinDwellTime)
	setTransports := func(transports string) {
		f.applyEdit("update policy voice transports=" + transports)
	}
	expectCounts := func(expected gateway.SLACounts) {
		t.Helper()
		if counts := f.source.CountFlowsBySLA(f.Now)[f.source.Config().Policies.ByName("voice")]; counts != expected {
			t.Errorf("the counts are %+v, expected %+v", counts, expected)
		}
	}
	readOutOfSLASeconds := func() (total uint64) {
		for _, seconds := range f.source.recorder.FlowSeconds() {
			total += seconds.OutOfSLA
		}
		return total
	}
	previousSeconds := readOutOfSLASeconds()
	setTransports("[private]")
	f.RunFor(mesh.MinDwellTime - 2*time.Second)
	expectCounts(gateway.SLACounts{FlowCount: 1})
	f.RunFor(22 * time.Second)
	expectCounts(gateway.SLACounts{FlowCount: 1, OutOfSLACount: 1})
	expectRange(t, "the seconds out of SLA", readOutOfSLASeconds()-previousSeconds, 18, 22)
	for node, cause := range map[*recordedNode]StayCause{f.source: StayNoAlternative, f.target: StayRemoteOwner} {
		stays := f.searchPort(node, 5004).Flows
		if !slices.ContainsFunc(stays, func(stay *Stay) bool {
			incident := stay.OutOfSLA
			return slices.Equal(incident.Breaches.ListNames(), []string{"suspended"}) &&
				incident.Summary.DownSeconds == 0 && incident.Diagnosis == Diagnosis{StayCause: cause}
		}) {
			t.Errorf("%s has the stays %+v, expected a suspension without downtime or location, and the cause %v", node.Site.Name, stays, cause)
		}
	}

	call.Activity = flow.ActivitySilent // A suspended flow does not expire when its call ends.
	previousSeconds = readOutOfSLASeconds()
	f.RunFor(10 * time.Second)
	expectCounts(gateway.SLACounts{})
	setTransports("[private,broadband]")
	f.RunFor(2 * time.Second)
	call.Activity = flow.ActivitySending
	f.RunFor(10 * time.Second)
	expectCounts(gateway.SLACounts{FlowCount: 1})
	expectRange(t, "the later seconds out of SLA", readOutOfSLASeconds()-previousSeconds, 0, 0)
}

func TestCallToASiteThatCatchesUpIsNotWithinItsSLA(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	for _, replica := range f.Nodes[:5] {
		replica.IsPaused = true
	}
	*f.target.GetStorage().(*store.Memory) = *store.NewMemory()
	f.target.Restart(t)
	f.target = f.recordNode(f.target.Node)
	f.RunFor(20 * time.Second)
	if state, count := f.target.ConfigPlane().State(), f.target.Flows().InboundCount(); state != replication.StateCatchingUp || count != 1 {
		t.Fatalf("the target has the state %v and %d bindings, expected it to catch up with one", state, count)
	}
	if stays := f.searchPort(f.target, 5004).Flows; len(stays) != 0 {
		t.Errorf("the target has the stay %+v, expected no sample while it passes no packet", stays[0])
	}
	var violation error
	if counts := f.source.CountFlowsBySLA(f.Now)[f.source.Config().Policies.ByName("voice")]; counts.OutOfSLACount != counts.FlowCount {
		violation = fmt.Errorf("the owner has the counts %+v, expected no flow within its SLA", counts)
	}
	knownbug.ExpectFailure(t, 610, violation)
}

func TestCallThatAnEditDeniesIsRecorded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	f.startCall("voice")
	f.applyEdit("update policy voice action=deny")
	moves := f.searchPort(f.source, 5004).Moves
	if len(moves) != 1 || moves[0].Record.Reason != mesh.ReasonDenied || moves[0].Record.From.Site != f.target.Site.ID {
		t.Errorf("moves %+v, expected one denial of a flow to the target", moves)
	}
}

func TestFloodOfDenialsDisplacesNoOtherRecord(t *testing.T) {
	f := newFixture(t, 7)
	policies, recorder := f.source.Config().Policies, f.source.recorder
	refuseFlow := func(policyName string, port uint16, reason mesh.Reason) {
		tuple := policy.FiveTuple{Protocol: 17, Source: netip.AddrPortFrom(callerAddress, port), Destination: netip.MustParseAddrPort("10.0.7.9:5004")}
		recorder.HandleFlowEvent(flow.Event{Kind: flow.EventOpened, Time: f.Now, Info: flow.Info{
			Tuple: flow.NewTupleKey(tuple), Policy: policies.ByName(policyName).ID, Decision: flow.Decision{Decision: mesh.Decision{Reason: reason}},
		}})
	}
	for index := range uint16(10000) {
		refuseFlow("voice", 10000+index/2, mesh.ReasonDenied)
	}
	expectRange(t, "the allocations of a further denial", testing.AllocsPerRun(100, func() { refuseFlow("voice", 3, mesh.ReasonDenied) }), 0, 0)
	refuseFlow("voice", 1, mesh.ReasonUnreachable)
	refuseFlow("bulk", 2, mesh.ReasonUnreachable)
	if count := len(recorder.current.Moves); count != maxOtherRecordCount+2 {
		t.Errorf("%d moves are in memory, expected %d", count, maxOtherRecordCount+2)
	}
	recorder.current.Moves = selectRecords(recorder.current.Interval, 1024, 1024).Moves // as in a frame with room for a few
	f.RunFor(time.Second)
	for _, port := range []uint16{1, 2, 10000} {
		if moves := f.searchPort(f.source, port).Moves; len(moves) != 1 {
			t.Errorf("port %d has %d moves, expected 1", port, len(moves))
		}
	}
}

func TestRefusedDenialsAreStoredLast(t *testing.T) {
	full := &Interval{Flows: make([]FlowRecord, 20), Moves: make([]MoveRecord, 110)}
	for index := range full.Moves {
		if full.Moves[index].Reason = mesh.ReasonDenied; index >= 100 {
			full.Moves[index].From.Site = 7 // The denial has ended an established flow.
		}
	}
	expected := &Interval{Flows: full.Flows, Moves: full.Moves[100:]}
	size := measureRecord(expected) + 2*listHeaderSize
	kept := selectRecords(full, size, size)
	endedCount := len(slices.DeleteFunc(kept.Moves, func(move MoveRecord) bool { return move.From.Site == 0 }))
	if len(kept.Flows) != len(expected.Flows) || endedCount != len(expected.Moves) {
		t.Errorf("kept %d flows and %d ended ones, expected %d and %d", len(kept.Flows), endedCount, len(expected.Flows), len(expected.Moves))
	}
}
