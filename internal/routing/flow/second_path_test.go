package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// newPairDecision returns a decision for a path to site 2 on each of one or two uplinks.
func newPairDecision(isPaused bool, uplinks ...mesh.UplinkIndex) mesh.Decision {
	decision := mesh.Decision{Path: newPath(2, uplinks[0]), Reason: mesh.ReasonSLABreach}
	if len(uplinks) > 1 {
		decision.Second = mesh.SecondPath{Path: newPath(2, uplinks[1]), IsPaused: isPaused}
	}
	return decision
}

// openDwellingPair returns a flow on uplink 0 that has just added a second path on uplink 1.
func openDwellingPair(t *testing.T) (network *testNetwork, owner, remote *testSite, id ID) {
	t.Helper()
	network, owner, remote, _ = newTestNetwork(t, 1)
	request := owner.newRequest(remote)
	request.SupportsSecondPath = true
	id = owner.openFlow(request).ID
	expectEqual(t, "result of adding a path", owner.Move(network.now, owner.Find(id), newPairDecision(false, 0, 1)), true)
	network.runFor(2 * time.Second)
	return network, owner, remote, id
}

func TestDwellTimeOfPair(t *testing.T) {
	for name, testCase := range map[string]struct {
		decision    mesh.Decision
		isPermitted bool
	}{
		"pause":          {newPairDecision(true, 0, 1), true},
		"drop second":    {newPairDecision(false, 0), true},
		"drop first":     {newPairDecision(false, 1), true},
		"replace second": {newPairDecision(false, 0, 2), false},
		"replace first":  {newPairDecision(false, 2, 1), false},
		"replace both":   {newPairDecision(false, 2), false},
	} {
		t.Run(name, func(t *testing.T) {
			network, owner, remote, id := openDwellingPair(t)
			flow, expected := owner.Find(id), newPairDecision(false, 0, 1)
			if testCase.isPermitted {
				expected = testCase.decision
			}
			dwellEnd := flow.DwellEnd()
			expectEqual(t, "result of Move", owner.Move(network.now, flow, testCase.decision), testCase.isPermitted)
			network.runFor(time.Second)
			owned, binding := flow.Info().Decision, remote.listFlows()[0].Decision
			expectEqual(t, "paths at the owner", getPathPair(&owned.Decision), getPathPair(&expected))
			expectEqual(t, "paths at the remote site", pathPair{binding.Path.Reverse(2), binding.Second.Reverse(2)}, getPathPair(&expected))
			expectEqual(t, "dwell end", flow.DwellEnd(), dwellEnd)
			expectEqual(t, "uplink 1 has copies", owner.UplinkCopyRate(1) == testRate, expected.Second.IsActive())
		})
	}
}

func TestPairSurvivesRestartOfEitherEnd(t *testing.T) {
	network, owner, remote, id := openDwellingPair(t)
	expected := newPairDecision(false, 0, 1).Second
	for _, site := range []*testSite{remote, owner} {
		site.restart(true)
		network.runFor(time.Second)
		expectEqual(t, "second path at the owner", owner.Find(id).Info().Decision.Second, expected)
		expectEqual(t, "second path at the remote site", remote.listFlows()[0].Decision.Second.Reverse(2), expected)
		expectEqual(t, "result of replacing a path", owner.Move(network.now, owner.Find(id), newPairDecision(false, 0, 2)), false)
	}
}

func TestCrashDoesNotUndoUnacknowledgedDrop(t *testing.T) {
	network, owner, _, id := openDwellingPair(t)
	network.partition()
	owner.hasNoLivePath = true
	owner.moveID(id, newPath(2, 1), mesh.ReasonDefaultPath)
	network.runFor(10 * time.Second)
	owner.restart(true)
	owner.reconnect()
	network.runFor(symmetryTimeout)
	expectEqual(t, "restored paths", getPathPair(new(owner.getOnlyEvent(EventRestored).Decision.Decision)), pathPair{first: newPath(2, 1)})
}
