package apiserver_test

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

const kindClosed = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_CLOSED

// waitForCommands returns once the gateway has read the commands that were sent. It keeps their events.
func (s *recordedStream) waitForCommands() {
	s.tb.Helper()
	const requestID = 1000
	s.sendCommands(&pathmeshv1.FlowCommand{RequestId: requestID})
	for {
		response, err := s.Receive()
		if err != nil {
			s.tb.Fatal(err)
		}
		s.events = append(s.events, response.Events...)
		if len(response.Errors) > 0 {
			if response.Errors[0].RequestId != requestID {
				s.tb.Fatalf("a command failed: %v", response.Errors[0])
			}
			return
		}
	}
}

// restartOwnerWithoutQuorum empties the disk of the sixth gateway and stops three replicas. Until they run, it decides nothing.
func restartOwnerWithoutQuorum(gateways []*daemontest.Gateway, isReboot bool) {
	for _, gateway := range gateways[2:] {
		gateway.Stop()
	}
	owner := gateways[5]
	if owner.Settings.DataDirectory += "-empty"; isReboot {
		owner.Settings.RuntimeDirectory += "-empty"
	}
	owner.Start()
}

func TestCallsFindTheirFlowsAfterARestartWithALostDisk(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 6)
	owner := gateways[5]
	request := &pathmeshv1.OpenFlowRequest{Service: "service-1"}
	renewed, closed := openFlow(t, owner, request), openFlow(t, owner, request)
	daemontest.WaitUntil(t, "both flows are bound", func() bool {
		return gateways[0].GetStatus().InboundFlowCount+gateways[1].GetStatus().InboundFlowCount == 2
	})
	restartOwnerWithoutQuorum(gateways, false)
	stream := openRecordedStream(t, owner)
	stream.sendCommands(client.NewSetRateCommand(1, renewed.Id, 5000), client.NewCloseCommand(2, closed.Id))
	stream.waitForCommands()
	for _, gateway := range gateways[2:5] {
		gateway.Start()
	}
	for _, id := range []uint64{closed.Id, closed.Id + 1} {
		if _, err := owner.Client.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: id}); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("a later close of flow %d returned %v, expected not_found", id, err)
		}
	}
	var flows []*pathmeshv1.Flow
	daemontest.WaitUntil(t, "a flow is restored", func() bool {
		flows = listFlows(t, owner, &pathmeshv1.ListFlowsRequest{}).Flows
		return len(flows) > 0
	})
	if len(flows) != 1 || flows[0].Id != renewed.Id || flows[0].RateBps != 5000 {
		t.Errorf("flows %v, expected only flow %d with a rate of 5000", flows, renewed.Id)
	}
}

func TestStreamReceivesTheDecisionOfAPendingFlowThatItClaims(t *testing.T) {
	t.Parallel()
	gateways := daemontest.NewMesh(t, 6)
	owner, request := gateways[5], &pathmeshv1.OpenFlowRequest{Site: "site-1"}
	owner.Start() // It decides nothing before the replicas run.
	opener := openRecordedStream(t, owner)
	opener.sendCommands(client.NewOpenCommand(1, request))
	opener.waitForCommands()
	claimant := openRecordedStream(t, owner)
	id := claimant.receiveEvent(kindExisting).Flow.Id
	claimant.sendCommands(client.NewSetRateCommand(1, id, 1000))
	claimant.waitForCommands()
	for _, gateway := range gateways[:5] {
		gateway.Start()
	}
	for _, stream := range []*recordedStream{opener, claimant} {
		if event := stream.receiveEvent(kindDecided); event.Flow.Id != id {
			t.Errorf("event %v, expected the decision of flow %d", event, id)
		}
	}
}

func TestFlowReturnsToItsFirstHolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	owner := daemontest.StartMesh(t, 5)[2]
	open := client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.3.5:40000", "10.0.1.9:80")})
	first, second := openRecordedStream(t, owner), openRecordedStream(t, owner)
	first.sendCommands(open)
	shared := first.receiveEvent(kindDecided).Flow
	second.sendCommands(open, client.NewOpenCommand(2, &pathmeshv1.OpenFlowRequest{Site: "site-1"}))
	second.receiveEvent(kindDecided)
	second.receiveEvent(kindDecided)
	second.Close()
	// The sweep visits the shared flow before the one that only the second stream held.
	if expired := first.receiveEvent(kindClosed); expired.Flow.Id == shared.Id {
		t.Errorf("event %v, expected the shared flow to stay", expired)
	}
	waitForFlowCount(t, owner, 1)
}

func TestStreamsLearnOfAChangedPriority(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, paymentPolicy)
	owner, remote := openRecordedStream(t, gateways[2]), openRecordedStream(t, gateways[0])
	remote.waitForCommands()
	for _, name := range []string{"default", "payment"} {
		owner.sendCommands(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Site: "site-1", Policy: name}))
		remote.receiveEvent(kindBound)
	}
	edit := configtest.SignEdit(t, gateways[0].Genesis, "priority", configtest.ParseOperations(t, "update policy payment priority=6")...)
	daemontest.WaitUntil(t, "the edit is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == 2
	})
	for _, stream := range []*recordedStream{owner, remote} {
		if changed := stream.receiveEvent(kindExisting).Flow; changed.Policy != "payment" || changed.Priority != 6 {
			t.Errorf("flow %v, expected the payment with priority 6", changed)
		}
	}
}

func TestOpenFollowsTheCloseOfAFlowThatIsNotRestoredYet(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 6)
	owner, tuple := gateways[5], newTCPTuple("10.0.6.5:40000", "10.0.1.9:80")
	closed := openFlow(t, owner, &pathmeshv1.OpenFlowRequest{Tuple: tuple, Service: "service-1"})
	daemontest.WaitUntil(t, "the flow is bound", func() bool {
		return gateways[0].GetStatus().InboundFlowCount+gateways[1].GetStatus().InboundFlowCount == 1
	})
	restartOwnerWithoutQuorum(gateways, false)
	stream := openRecordedStream(t, owner)
	request := &pathmeshv1.OpenFlowRequest{Tuple: tuple, Site: closed.Decision.Path.Site}
	stream.sendCommands(client.NewCloseCommand(1, closed.Id), client.NewOpenCommand(2, request))
	stream.waitForCommands()
	for _, gateway := range gateways[2:5] {
		gateway.Start()
	}
	var flows []*pathmeshv1.Flow
	daemontest.WaitUntil(t, "only the new flow is left", func() bool {
		flows = listFlows(t, owner, &pathmeshv1.ListFlowsRequest{}).Flows
		return len(flows) == 1 && flows[0].Id != closed.Id && flows[0].Decision.GetPath() != nil
	})
	if flows[0].Service != "" {
		t.Errorf("flow %v has the service of the closed flow, expected none", flows[0])
	}
}

func TestFlowOutlastsARestartOfBothEnds(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 7)
	owner, remote := gateways[5], gateways[6]
	request := &pathmeshv1.SetFlowRateRequest{Id: openFlow(t, owner, &pathmeshv1.OpenFlowRequest{Site: "site-7"}).Id}
	daemontest.WaitUntil(t, "the flow is bound", func() bool { return remote.GetStatus().InboundFlowCount == 1 })
	remote.Stop()
	owner.Stop()
	owner.Start()
	if _, err := owner.Client.Flows.SetFlowRate(t.Context(), request); err != nil {
		t.Errorf("error %v while the flow's site is silent, expected none", err)
	}
	remote.Start()
	daemontest.WaitUntil(t, "the flow is bound again", func() bool { return remote.GetStatus().InboundFlowCount == 1 })
}

func TestTupleThatIsOpenedAgainAfterARebootKeepsItsPath(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 6)
	owner := gateways[5]
	request := &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.6.5:40000", "10.0.1.9:80"), Service: "service-1"}
	opened := openFlow(t, owner, request)
	daemontest.WaitUntil(t, "the flow is bound", func() bool {
		return gateways[0].GetStatus().InboundFlowCount+gateways[1].GetStatus().InboundFlowCount == 1
	})
	restartOwnerWithoutQuorum(gateways, true)
	opener := openRecordedStream(t, owner)
	opener.sendCommands(client.NewOpenCommand(1, request))
	for _, gateway := range gateways[2:5] {
		gateway.Start()
	}
	answer := opener.receiveEvent(kindDecided)
	if path := answer.Flow.Decision.Path; !proto.Equal(path, opened.Decision.Path) || answer.RequestId != 1 {
		t.Errorf("answer %v, expected the path %v for request 1", answer, opened.Decision.Path)
	}
	_, err := owner.Client.Flows.SetFlowRate(t.Context(), &pathmeshv1.SetFlowRateRequest{Id: opened.Id})
	if connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("error %v of a rate report for the former ID, expected not_found", err)
	}
}

func TestFlowThatWasClosedJustBeforeARebootIsNotRestored(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 6)
	owner := gateways[5]
	id := openFlow(t, owner, &pathmeshv1.OpenFlowRequest{Site: "site-1"}).Id
	daemontest.WaitUntil(t, "the flow is bound", func() bool { return gateways[0].GetStatus().InboundFlowCount == 1 })
	gateways[0].Stop() // It acknowledges no close.
	if _, err := owner.Client.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: id}); err != nil {
		t.Fatal(err)
	}
	owner.Stop()
	owner.Settings.RuntimeDirectory += "-empty"
	owner.Start()
	if _, err := owner.Client.Flows.SetFlowRate(t.Context(), &pathmeshv1.SetFlowRateRequest{Id: id}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("error %v of a rate report, expected not_found", err)
	}
}

func TestLeaseOfOneStreamDoesNotEndAFlowThatAnotherHolds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	owner := daemontest.StartMesh(t, 5)[2]
	request := &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.3.5:40000", "10.0.1.9:80")}
	first, second := openRecordedStream(t, owner), openRecordedStream(t, owner)
	first.sendCommands(client.NewOpenCommand(1, request))
	shared := first.receiveEvent(kindDecided).Flow
	request.LeaseSeconds = 1
	renewal := client.NewSetRateCommand(2, shared.Id, 5000)
	renewal.GetSetRate().LeaseSeconds = 1
	second.sendCommands(client.NewOpenCommand(1, request), renewal,
		client.NewOpenCommand(3, &pathmeshv1.OpenFlowRequest{Site: "site-1", LeaseSeconds: 3}))
	for {
		if event := second.receiveEvent(kindDecided, kindClosed); event.Kind == kindClosed {
			if event.Flow.Id == shared.Id {
				t.Errorf("event %v, expected the shared flow to stay", event)
			}
			return
		}
	}
}

func TestLeaseOfAStreamAppliesOnceTheOtherHolderHasEnded(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	owner := daemontest.StartMesh(t, 5)[2]
	lessee, other := openRecordedStream(t, owner), openRecordedStream(t, owner)
	openTuple := func(stream *recordedStream, source string, leaseSeconds uint32) {
		stream.sendCommands(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple(source, "10.0.1.9:80"), LeaseSeconds: leaseSeconds}))
		stream.receiveEvent(kindDecided)
	}
	openTuple(other, "10.0.3.5:1", 0)
	openTuple(lessee, "10.0.3.5:1", 1)
	openTuple(other, "10.0.3.5:2", 0)
	openTuple(lessee, "10.0.3.5:2", 1)
	openTuple(other, "10.0.3.5:2", 0) // It is now the last claimant.
	other.Close()
	waitForFlowCount(t, owner, 0)
}
