package player

import (
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	testSite      mesh.SiteID = 1
	testFlowRate              = 64 * units.Kbit
	testFlowEnd               = 20 * time.Second
	gatewayFlowID             = 77
)

var (
	firstPath  = mesh.Path{Site: 2, Local: 1, Remote: 2}
	secondPath = mesh.Path{Site: 2}
)

// siteFixture is a Site without generated traffic, and the Client that records its requests.
type siteFixture struct {
	t        *testing.T
	site     *Site
	genesis  *config.Config
	recorder history.Recorder

	loads                 map[mesh.Path]units.Rate
	opens                 []OpenRequest
	closedIDs, claimedIDs []uint64
	edits                 []*config.Edit
}

func (f *siteFixture) OpenFlow(request OpenRequest)      { f.opens = append(f.opens, request) }
func (f *siteFixture) CloseFlow(id uint64)               { f.closedIDs = append(f.closedIDs, id) }
func (f *siteFixture) ClaimFlow(id uint64, _ units.Rate) { f.claimedIDs = append(f.claimedIDs, id) }
func (f *siteFixture) SubmitEdit(edit *config.Edit)      { f.edits = append(f.edits, edit) }

func newSiteFixture(t *testing.T, events string) *siteFixture {
	t.Helper()
	s := parseScenario(t, "peers: {count: 0}\ntraffic: []\nevents: ["+events+"]")
	f := &siteFixture{t: t, loads: map[mesh.Path]units.Rate{}}
	var err error
	if f.genesis, err = s.BuildGenesis(underlay.AddressPlan{Topology: s.Topology, Ports: [2]uint16{1, 2}}.GetInventoryEndpoint); err != nil {
		t.Fatal(err)
	}
	f.site, err = NewSite(SiteOptions{Scenario: s, Genesis: f.genesis, Site: testSite, Client: f, Recorder: &f.recorder,
		OnFlowLoad: func(load shaping.FlowLoad) {
			f.loads[load.Path] += load.Rate
			if f.loads[load.Path] == 0 {
				delete(f.loads, load.Path)
			}
		}})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// newFlowFixture returns a fixture with one pending flow.
func newFlowFixture(t *testing.T) *siteFixture {
	t.Helper()
	f := newSiteFixture(t, "")
	f.site.openFlow(0, traffic.Flow{Policy: "voice", Destination: mesh.Destination{Site: 2}, Rate: testFlowRate, End: testFlowEnd}, nil)
	return f
}

func (f *siteFixture) sendEvent(now time.Duration, kind history.FlowEventKind, path mesh.Path) {
	f.sendAttemptEvent(0, now, kind, path)
}

func (f *siteFixture) sendAttemptEvent(attemptIndex int, now time.Duration, kind history.FlowEventKind, path mesh.Path) {
	id, _ := DecodeTuple(f.opens[attemptIndex].Tuple)
	f.site.HandleFlowEvent(history.FlowEvent{Time: now, FlowID: id, Kind: kind, Path: path}, gatewayFlowID)
}

// checkLoad verifies that only the two directions of path carry the flow. A zero path means no load.
func (f *siteFixture) checkLoad(path mesh.Path) {
	f.t.Helper()
	expected := map[mesh.Path]units.Rate{}
	if path != (mesh.Path{}) {
		expected[path], expected[path.Reverse(testSite)] = testFlowRate, testFlowRate
	}
	if difference := cmp.Diff(expected, f.loads); difference != "" {
		f.t.Errorf("loads differ (-expected +actual):\n%s", difference)
	}
}

func (f *siteFixture) checkFlowEnded(expectedCloseCount int, expectedKinds ...history.FlowEventKind) {
	f.t.Helper()
	f.checkLoad(mesh.Path{})
	var kinds []history.FlowEventKind
	for _, event := range f.recorder.Finish().FlowEvents {
		kinds = append(kinds, event.Kind)
	}
	if !slices.Equal(kinds, expectedKinds) || len(f.closedIDs) != expectedCloseCount || len(f.site.flows) != 0 {
		f.t.Errorf("events %v, %d closes and %d live flows; expected %v, %d and 0",
			kinds, len(f.closedIDs), len(f.site.flows), expectedKinds, expectedCloseCount)
	}
}

func TestLoadFollowsAFlowUntilItsEnd(t *testing.T) {
	f := newFlowFixture(t)
	f.sendEvent(0, history.FlowPlaced, firstPath)
	f.checkLoad(firstPath)
	f.sendEvent(time.Second, history.FlowMoved, secondPath)
	f.site.Advance(testFlowEnd - 1)
	f.checkLoad(secondPath)
	f.site.Advance(f.site.NextDeadline())
	f.checkFlowEnded(1, history.FlowPlaced, history.FlowMoved)
}

func TestFlowThatIsPlacedAfterItsEndIsClosedAtOnce(t *testing.T) {
	f := newFlowFixture(t)
	f.site.Advance(testFlowEnd)
	f.sendEvent(testFlowEnd+time.Second, history.FlowPlaced, firstPath)
	f.checkFlowEnded(1, history.FlowPlaced)
}

func TestRefusedFlowIsNotClosed(t *testing.T) {
	f := newFlowFixture(t)
	f.sendEvent(0, history.FlowRefused, mesh.Path{})
	f.site.Advance(testFlowEnd)
	f.checkFlowEnded(0, history.FlowRefused)
}

func TestKillAbortsPendingAndNewFlows(t *testing.T) {
	f := newFlowFixture(t)
	f.site.HandleProcessChange(time.Second, history.ProcessStopped)
	f.site.openFlow(2*time.Second, traffic.Flow{End: testFlowEnd}, nil)
	f.checkFlowEnded(0, history.FlowAborted, history.FlowAborted)
	if len(f.opens) != 1 {
		t.Errorf("%d open requests, expected none after the first", len(f.opens))
	}
}

// newRestartFixture returns a fixture whose gateway was killed with one placed flow, and restarted at 2 s.
func newRestartFixture(t *testing.T) *siteFixture {
	t.Helper()
	f := newFlowFixture(t)
	f.sendEvent(0, history.FlowPlaced, firstPath)
	f.site.HandleProcessChange(time.Second, history.ProcessStopped)
	f.checkLoad(mesh.Path{})
	f.site.HandleProcessChange(2*time.Second, history.ProcessRunning)
	return f
}

func TestRestoredFlowIsClaimed(t *testing.T) {
	f := newRestartFixture(t)
	f.sendEvent(2500*time.Millisecond, history.FlowBound, firstPath)
	f.site.Advance(2*time.Second + retryInterval)
	f.checkLoad(firstPath)
	if !slices.Equal(f.claimedIDs, []uint64{gatewayFlowID}) {
		t.Errorf("claimed IDs %v, expected [%d]", f.claimedIDs, gatewayFlowID)
	}
	f.site.Advance(testFlowEnd)
	f.checkFlowEnded(1, history.FlowPlaced, history.FlowRemoved, history.FlowBound)
}

func TestFlowIsReopenedWithItsTupleAfterReboot(t *testing.T) {
	f := newRestartFixture(t)
	f.site.ReopenFlows(false)
	if len(f.opens) != 1 {
		t.Fatalf("%d open requests after a restart of the process, expected 1", len(f.opens))
	}
	f.site.ReopenFlows(true)
	f.site.HandleProcessChange(2500*time.Millisecond, history.ProcessStopped) // The request is lost with the process.
	f.site.HandleProcessChange(2600*time.Millisecond, history.ProcessRunning)
	f.site.ReopenFlows(false)
	f.site.Advance(4 * time.Second)
	if len(f.opens) != 3 || f.opens[1] != f.opens[0] || f.opens[2] != f.opens[0] {
		t.Fatalf("open requests %+v, expected three equal ones", f.opens)
	}
	f.sendEvent(4*time.Second, history.FlowPlaced, secondPath)
	f.checkLoad(secondPath)
	f.site.Advance(testFlowEnd)
	f.checkFlowEnded(1, history.FlowPlaced, history.FlowRemoved, history.FlowBound)
}

func TestFlowThatIsRestoredAfterItsRetryIsClosed(t *testing.T) {
	f := newRestartFixture(t)
	f.site.Advance(2*time.Second + retryInterval)
	f.sendAttemptEvent(1, 4*time.Second, history.FlowPlaced, secondPath)
	f.sendEvent(5*time.Second, history.FlowBound, firstPath)
	f.checkLoad(secondPath)
	f.site.Advance(testFlowEnd)
	f.checkFlowEnded(2, history.FlowPlaced, history.FlowRemoved, history.FlowAborted, history.FlowPlaced)
}

func TestRefusedFlowIsRetriedEachSecondUntilItsEnd(t *testing.T) {
	f := newFlowFixture(t)
	for now := time.Duration(0); now < testFlowEnd; now = f.site.NextDeadline() {
		f.site.Advance(now)
		f.sendAttemptEvent(len(f.opens)-1, now+300*time.Millisecond, history.FlowRefused, mesh.Path{})
	}
	f.site.Advance(2 * testFlowEnd)
	flows := f.recorder.Finish().Flows
	if len(flows) != int(testFlowEnd/time.Second) {
		t.Fatalf("%d attempts, expected one for each second of %v", len(flows), testFlowEnd)
	}
	for index, flow := range flows[1:] {
		expected := flows[index]
		expected.Number, expected.RequestTime, expected.IsRetry, expected.PreviousNumber = uint32(index+1),
			time.Duration(index+1)*time.Second, true, uint32(index)
		if flow != expected {
			t.Errorf("attempt %+v, expected %+v", flow, expected)
		}
	}
}

func TestFlowThatFindsTheGatewayStoppedIsRetriedAfterTheRestart(t *testing.T) {
	f := newSiteFixture(t, "")
	f.site.HandleProcessChange(0, history.ProcessStopped)
	f.site.openFlow(200*time.Millisecond, traffic.Flow{End: testFlowEnd}, nil)
	f.site.Advance(1200 * time.Millisecond)
	f.site.HandleProcessChange(1500*time.Millisecond, history.ProcessRunning)
	f.site.Advance(f.site.NextDeadline())
	if flows := f.recorder.Finish().Flows; len(f.opens) != 1 || len(flows) != 2 || flows[1].RequestTime != 2200*time.Millisecond {
		t.Errorf("%d requests and the records %+v, expected one request at 2.2s", len(f.opens), flows)
	}
}

func TestEachRepeatIsALabelledEditWithOneOutcome(t *testing.T) {
	f := newSiteFixture(t, "{at: 1s, action: edit, via: dc-northeast, policy: {name: payment, sla: {latency: 70ms}}, repeat: 4, every: 1s}")
	f.site.Advance(time.Second)
	f.site.HandleEditResult(1500*time.Millisecond, EditResult{ID: f.edits[0].ID, Outcome: history.EditAcknowledged, Version: 2})
	f.site.Advance(2 * time.Second)
	f.site.HandleProcessChange(2500*time.Millisecond, history.ProcessStopped)
	f.site.Advance(3 * time.Second)
	f.site.HandleProcessChange(3500*time.Millisecond, history.ProcessRunning)
	f.site.Advance(4 * time.Second)
	f.site.Finish(5 * time.Second)

	var outcomes []string
	for _, edit := range f.recorder.Finish().Edits {
		outcomes = append(outcomes, edit.ID+" "+string(edit.Outcome)+" after "+(edit.ReplyTime-edit.RequestTime).String())
	}
	expectedOutcomes := []string{
		"edit-0-0 acknowledged after 500ms", "edit-0-1 unknown after 500ms", "edit-0-2 unknown after 0s", "edit-0-3 unknown after 1s",
	}
	if !slices.Equal(outcomes, expectedOutcomes) || len(f.edits) != 3 {
		t.Errorf("outcomes %q of %d submitted edits, expected %q of 3", outcomes, len(f.edits), expectedOutcomes)
	}
	edited, err := f.genesis.Apply(f.edits[0])
	if err != nil {
		t.Fatal(err)
	}
	sla, labels := edited.Policies.ByName("payment").SLA, NewConfigSample(0, edited).Labels
	if sla.Latency != 70*time.Millisecond || sla.LossPercent != 0.5 || !slices.Equal(labels, []string{"edit-0-0"}) {
		t.Errorf("SLA %+v and labels %q, expected 70ms, the unchanged 0.5%% and the edit's ID", sla, labels)
	}
}

func TestTupleIdentifiesAFlowAtBothEnds(t *testing.T) {
	expected := history.FlowID{Source: 1 << 16, Number: 0x12345678}
	tuple := encodeTuple(expected, true, 250)
	forward, _ := DecodeTuple(tuple)
	reverse, isLabFlow := DecodeTuple(tuple.Reverse())
	if forward != expected || reverse != expected || !isLabFlow {
		t.Errorf("decoded %v and %v (%t), expected %v", forward, reverse, isLabFlow, expected)
	}
	if pattern := DecodePattern(tuple.Reverse()); pattern != 250 {
		t.Errorf("pattern index %d, expected 250", pattern)
	}
	if !IsElastic(tuple.Reverse()) || IsElastic(encodeTuple(expected, false, 0)) {
		t.Error("expected IsElastic to return the argument of encodeTuple")
	}
	tuple.Destination = tuple.Source
	if id, isLabFlow := DecodeTuple(tuple); isLabFlow {
		t.Errorf("tuple %v decodes to %v, expected no lab flow", tuple, id)
	}
}

func TestCopiesAreLoadUnlessPaused(t *testing.T) {
	f := newFlowFixture(t)
	event := history.FlowEvent{
		FlowID: history.FlowID{Source: testSite}, Kind: history.FlowPlaced, Path: firstPath, Second: mesh.SecondPath{Path: secondPath},
	}
	f.site.HandleFlowEvent(event, gatewayFlowID)
	if f.loads[secondPath] != testFlowRate || f.loads[secondPath.Reverse(testSite)] != testFlowRate {
		t.Errorf("loads %v, expected %v in both directions of the second path", f.loads, testFlowRate)
	}
	event.Kind, event.Second.IsPaused = history.FlowSecondPathChanged, true
	f.site.HandleFlowEvent(event, gatewayFlowID)
	f.checkLoad(firstPath)
}
