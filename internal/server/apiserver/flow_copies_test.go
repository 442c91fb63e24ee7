package apiserver_test

import (
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

const kindSecondPathChanged = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_SECOND_PATH_CHANGED

var voiceRequest = &pathmeshv1.OpenFlowRequest{Policy: "voice", Site: "site-1", RateBps: 64_000}

// openCopyingStream returns once the gateway has processed the stream's declaration of support.
func openCopyingStream(t *testing.T, gateway *daemontest.Gateway) *recordedStream {
	t.Helper()
	stream := openRecordedStreamWithOptions(t, gateway, client.StreamOptions{IncludeExisting: true, SupportsSecondPath: true})
	stream.awaitExecution()
	return stream
}

// awaitExecution returns once the gateway has executed the commands sent so far.
func (s *recordedStream) awaitExecution() {
	s.sendCommands(client.NewOpenCommand(0, &pathmeshv1.OpenFlowRequest{Site: "site-2"}))
	s.receiveEvent(kindDecided)
}

func (s *recordedStream) receiveFlowWithSecondPath() *pathmeshv1.Flow {
	for {
		if event := s.receiveEvent(kindDecided, kindBound, kindSecondPathChanged); event.Flow.Decision.SecondPath != nil {
			return event.Flow
		}
	}
}

func listVoiceFlows(t *testing.T, gateway *daemontest.Gateway) map[uint64]*pathmeshv1.Flow {
	t.Helper()
	response, err := gateway.Client.Flows.ListFlows(t.Context(), &pathmeshv1.ListFlowsRequest{Policy: "voice"})
	if err != nil {
		t.Fatal(err)
	}
	flowsByID := make(map[uint64]*pathmeshv1.Flow)
	for _, flow := range response.Flows {
		flowsByID[flow.Id] = flow
	}
	return flowsByID
}

func TestOnlyStreamsThatDeclareSupportGetSecondPaths(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, policy.Spec{Name: "voice", Priority: new(1)})
	source, destination := gateways[2], gateways[0]
	owner, remote := openCopyingStream(t, source), openCopyingStream(t, destination)
	legacyOwner := openRecordedStream(t, source)

	legacyOwner.sendCommands(client.NewOpenCommand(1, voiceRequest))
	legacyID := legacyOwner.receiveEvent(kindDecided).Flow.Id
	owner.sendCommands(client.NewOpenCommand(1, voiceRequest))
	owned, inbound := owner.receiveFlowWithSecondPath(), remote.receiveFlowWithSecondPath()
	if inbound.Id != owned.Id || inbound.Decision.SecondPath.LocalUplink != owned.Decision.SecondPath.RemoteUplink {
		t.Errorf("inbound flow %v, expected the reverse of %v", inbound, owned)
	}
	if second := listVoiceFlows(t, source)[legacyID].Decision.SecondPath; second != nil {
		t.Errorf("the flow of a stream without support has the second path %v", second)
	}
	legacyRemote := openRecordedStream(t, destination)
	for range 2 {
		if event := legacyRemote.receiveEvent(kindExisting, kindBound); event.Flow.Decision.SecondPath != nil {
			t.Errorf("a stream without support received %v", event)
		}
	}

	remote.Close()
	for owner.receiveEvent(kindSecondPathChanged).Flow.Decision.SecondPath != nil {
		t.Log("waiting until the second path is dropped")
	}
	daemontest.WaitUntil(t, "the destination has dropped the second path", func() bool {
		return listVoiceFlows(t, destination)[owned.Id].Decision.SecondPath == nil
	})
	owner.sendCommands(client.NewCloseCommand(2, owned.Id))
	if event := legacyRemote.receiveEvent(kindSecondPathChanged, kindUnbound); event.Kind != kindUnbound {
		t.Errorf("a stream without support received %v", event)
	}
}

func TestReportedCopiesAddUpPerFlowAndGateway(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, policy.Spec{Name: "voice", Priority: new(1)})
	destination := gateways[0]
	owner, remote := openCopyingStream(t, gateways[2]), openCopyingStream(t, destination)
	owner.sendCommands(client.NewOpenCommand(1, voiceRequest))
	inbound := remote.receiveFlowWithSecondPath()

	report := client.NewReportCopiesCommands(7, []*pathmeshv1.FlowCopies{
		{Id: inbound.Id, OwnerSiteId: inbound.Decision.Path.SiteId, Increments: &pathmeshv1.CopyCounters{SavedPackets: 2}},
		{Id: inbound.Id, Increments: &pathmeshv1.CopyCounters{SavedPackets: 10}}, // No owned flow has this ID.
	})
	legacy := openRecordedStream(t, destination)
	for _, stream := range []*recordedStream{remote, remote, legacy} {
		stream.sendCommands(report...)
		stream.awaitExecution()
	}
	if len(remote.errors) != 0 || len(legacy.errors) != 1 || legacy.errors[0].Code != "failed_precondition" {
		t.Errorf("errors %v with support and %v without, expected none and failed_precondition", remote.errors, legacy.errors)
	}
	if copies := listVoiceFlows(t, destination)[inbound.Id].Copies; copies.GetSavedPackets() != 4 {
		t.Errorf("flow counters %v, expected 4 saved packets", copies)
	}

	owner.sendCommands(client.NewCloseCommand(2, inbound.Id))
	remote.receiveEvent(kindUnbound)
	status := destination.GetStatus().Redundancy
	if status.Copies.GetSavedPackets() != 24 || status.ActiveFlowCount != 0 || status.PausedFlowCount != 0 {
		t.Errorf("status %v after the close, expected 24 saved packets and no flow", status)
	}
}
