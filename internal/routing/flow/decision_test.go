package flow_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

// A mirror that packets have created has no reason, so a record cannot be refused for lacking one.
func TestRecordWithoutDecisionGivesNoFlowARefusal(t *testing.T) {
	t.Parallel()
	for _, reason := range []mesh.Reason{mesh.ReasonPending, mesh.ReasonUnreachable, mesh.ReasonShed, mesh.ReasonDenied} {
		f := newFixture(t)
		sendFlow := func(decision wire.GroupDecision) {
			var writer wire.GroupWriter
			writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: 1})
			writer.AppendRecord(&wire.GroupRecord{Kind: wire.RecordGroup, Label: 1, State: wire.GroupState{GroupDecision: decision}})
			writer.AppendRecord(&wire.GroupRecord{Kind: wire.RecordJoin, Label: 1, MemberID: 1})
			f.remote.Flows().PathGroups().HandleMessage(f.Now, mesh.Path{Site: f.owner.Site.ID}, writer.Bytes())
			f.RunFor(100 * time.Millisecond)
		}
		sendFlow(wire.GroupDecision{})
		expectEqual(t, "flows after a record without a decision", f.remote.Flows().InboundCount(), 0)
		sendFlow(wire.GroupDecision{Paths: mesh.PathSet{Primary: mesh.Path{Site: f.remote.Site.ID}}, Version: 1, Reason: reason})
		expectEqual(t, "reason of the binding", f.getOnlyEvent(f.remote, flow.EventBound).Decision.Reason, mesh.ReasonBestEffort)
	}
}

func TestVersionThatACatchUpPassesRefusesNoWaitingOpen(t *testing.T) {
	t.Parallel()
	const createService = "create service shop sites=[site-7] prefixes=172.17.0.0/24"
	f := newFixture(t)
	f.applyEdit(createService)
	f.owner.Flows().SetCatchingUp(f.Now, true)
	setCutOff(f.remote, true) // The flow waits for its answer.
	request := newRequest(f.owner, "172.17.0.2", 1)
	request.Classify = func(active *rib.Table) (mesh.Destination, *policy.Policy) {
		return mesh.Destination{Service: active.ServiceByName("shop").ID}, active.Policies.Default()
	}
	id := f.startOpen(f.owner, request)
	f.applyEdit("delete service shop")
	setCutOff(f.remote, false)
	f.applyEdit(createService)
	expectEqual(t, "decisions while catching up", len(f.listEvents(f.owner, flow.EventDecided)), 0)
	f.owner.Flows().SetCatchingUp(f.Now, false)
	f.RunFor(time.Second)
	decided := f.getOnlyEvent(f.owner, flow.EventDecided)
	expectEqual(t, "decided flow", decided.ID, id)
	expectEqual(t, "site", decided.Decision.Path.Site, f.remote.Site.ID)
}
