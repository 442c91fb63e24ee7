package history

import (
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

func newCopyingFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, 7)
	f.source.SetAcceptsCopies(true)
	f.target.SetAcceptsCopies(true)
	return f
}

func (f *fixture) expectCounts(policyName string, expected gateway.SLACounts) {
	f.tb.Helper()
	if counts := f.source.CountFlowsBySLA(f.Now)[f.source.Config().Policies.ByName(policyName)]; counts != expected {
		f.tb.Errorf("a fleet query would count %+v, expected %+v", counts, expected)
	}
}

func sumSeconds(stays []*Stay) (outOfSLA, hidden uint32) {
	for _, stay := range stays {
		outOfSLA, hidden = outOfSLA+stay.OutOfSLA.Seconds, hidden+stay.Hidden.Seconds
	}
	return outOfSLA, hidden
}

func TestLossThatCopiesHideIsNoBreachAtEitherEnd(t *testing.T) {
	t.Parallel()
	f := newCopyingFixture(t)
	f.startCall("voice")
	f.source.Impairments[mpls] = addLoss(0.07)
	f.RunFor(40 * time.Second)
	f.expectCounts("voice", gateway.SLACounts{FlowCount: 1})
	for _, node := range []*recordedNode{f.source, f.target} {
		result := f.searchPort(node, 5004)
		outOfSLA, hidden := sumSeconds(result.Flows)
		if outOfSLA != 0 || hidden == 0 || len(result.Breaches) != 0 || len(node.transitions) != 0 {
			t.Errorf("%s: %d s out of SLA, %d s hidden, breaches %v and transitions %v; expected only hidden time",
				node.Site.Name, outOfSLA, hidden, result.Breaches, node.transitions)
		}
	}
}

func TestFlowWithCopiesHasTheLossOfBothPaths(t *testing.T) {
	t.Parallel()
	f := newCopyingFixture(t)
	f.startCall("voice")
	loss := addLoss(0.25)
	for uplink := range f.source.Impairments {
		f.source.Impairments[uplink] = loss
	}
	f.RunFor(time.Minute)
	stay := f.searchPort(f.source, 5004).Flows[0]
	if stay.Usage.Second.Site == 0 {
		t.Fatalf("the worst stay is %+v, expected one with a second path", stay)
	}
	expectRange(t, "the mean loss", stay.OutOfSLA.Summary.Mean.LossPercent(), 3, 12)
}

func TestNewSecondPathIsListedWithTheMoves(t *testing.T) {
	t.Parallel()
	f := newCopyingFixture(t)
	f.source.IsUplinkFailed[isp] = true
	f.startCall("voice")
	f.source.IsUplinkFailed[isp] = false
	f.RunFor(time.Minute)
	moves := f.searchPort(f.source, 5004).Moves
	if !slices.ContainsFunc(moves, func(move Timed[MoveRecord]) bool {
		return move.Record.From == move.Record.Usage.Path && move.Record.Usage.Second.Path().Local == isp
	}) {
		t.Errorf("moves %+v, expected the second path on isp, which started the dwell time", moves)
	}
}

func TestFlowWithoutPacketsSuffersOnlyFromAnOutage(t *testing.T) {
	t.Parallel()
	for activity, expectedCount := range map[flow.Activity]int{flow.ActivitySilent: 1, flow.ActivityFinished: 0} {
		f := newFixture(t, 7)
		f.startForwardedCall("private").Activity = activity
		f.source.Impairments[mpls] = addDelay(100 * time.Millisecond)
		f.RunFor(20 * time.Second)
		f.expectCounts("private", gateway.SLACounts{})
		expectRange(t, "the seconds out of SLA", f.searchPort(f.source, 5004).Flows[0].OutOfSLA.Seconds, 0, 0)

		f.source.IsUplinkFailed[mpls] = true
		f.RunFor(6 * time.Second)
		f.expectCounts("private", gateway.SLACounts{FlowCount: expectedCount, OutOfSLACount: expectedCount})
		if breaches := f.searchPort(f.source, 5004).Breaches; len(breaches) != expectedCount {
			t.Errorf("activity %d: %d breaches, expected %d", activity, len(breaches), expectedCount)
		}
	}
}

// Release 0.2 wrote the file, and gave these results for it.
func TestFileOfTheSecondReleaseIsReadWhole(t *testing.T) {
	store := NewStore("testdata/second-release", slog.New(slog.DiscardHandler))
	query := Query{Period: Period{testEpoch, getMinuteTime(2)}, Prefix: netip.PrefixFrom(callerAddress, 32)}
	result := searchStore(t, store, query, &Interval{})
	if len(result.Flows) != 3 || len(result.Moves) != 1 || len(result.Breaches) != 1 || len(result.Gaps) != 0 {
		t.Fatalf("result %+v, expected 3 stays, 1 move, 1 breach and no gap", result)
	}
	expected := Diagnosis{Location: LocationLocalUplink, StayCause: StayNoAlternative}
	if stay := result.Flows[0]; stay.Usage != (Usage{Path: PathKey{Site: 7}, Policy: 3}) || stay.OutOfSLA.Diagnosis != expected {
		t.Errorf("the worst stay is %+v, expected policy 3 to site 7 with %+v", stay, expected)
	}
}

// singleFlowForwarder is a flow.Forwarder with one connection.
type singleFlowForwarder struct {
	connection flow.Connection
	packetTime mesh.Time
}

func (f *singleFlowForwarder) HandleGroupEvent(event *pathgroup.Event) {
	f.connection.Route = event.Group.Route
}

func (*singleFlowForwarder) HandlePlacement(mesh.Time, pathgroup.Class, *pathgroup.Route, flow.Decision) {
}

func (*singleFlowForwarder) AnswerQuery(mesh.Time, mesh.SiteID, mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
	return wire.TupleAnswer{}, 0
}

func (f *singleFlowForwarder) ScanConnections(int) ([]flow.Connection, int) {
	return []flow.Connection{f.connection}, 0
}

// countPackets must be called at each wake-up.
func (f *singleFlowForwarder) countPackets(now mesh.Time) {
	if route := f.connection.Route; route != nil && now >= f.packetTime {
		f.packetTime = now.Add(time.Second - time.Duration(now)%time.Second)
		if route.CountSent(1); f.connection.Activity == flow.ActivitySending { // Other flows keep the group open.
			route.CountFlow()
		}
	}
}

func (f *singleFlowForwarder) FindConnection(key mesh.ConnectionKey) (flow.Connection, bool) {
	return f.connection, key == f.connection.Key
}

// startForwardedCall is startCall for a flow of the forwarder. The caller may change the activity of the result.
func (f *fixture) startForwardedCall(policyName string) *flow.Connection {
	key := mesh.NewConnectionKey(mesh.DefaultSegment, 17, netip.AddrPortFrom(callerAddress, 5004), netip.MustParseAddrPort("10.0.7.9:5004"))
	source := &singleFlowForwarder{connection: flow.Connection{Key: key, Initiator: mesh.InitiatorLocal}}
	target := &singleFlowForwarder{connection: flow.Connection{Key: key.Reverse(), Initiator: mesh.InitiatorRemote}}
	f.source.Flows().SetForwarder(source)
	f.target.Flows().SetForwarder(target)
	record := f.source.OnWakeup
	f.source.OnWakeup = func(duration time.Duration) {
		source.countPackets(f.Now)
		record(duration)
	}
	f.RunFor(5 * time.Second)
	class := pathgroup.Class{Destination: mesh.Destination{Site: f.target.Site.ID}, Policy: f.source.Config().Policies.ByName(policyName).ID}
	f.source.Flows().RequestPlacement(f.Now, class)
	f.RunFor(25 * time.Second)
	return &source.connection
}
