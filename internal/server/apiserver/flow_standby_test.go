package apiserver_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// reportInterruptedStream reports 1,000 packets a second on each of paths until ctx ends, with a silence in every fourth second.
func reportInterruptedStream(ctx context.Context, stream *recordedStream, paths []*pathmeshv1.PathCounters) {
	const interval = 10 * time.Millisecond
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(interval) {
		now, isSilent := int64(clock.Read()), time.Since(startTime)%(4*time.Second) >= 3*time.Second
		for _, counters := range paths {
			if counters.Sent += 10; !isSilent {
				counters.Received, counters.Expected, counters.ArrivalBoottimeNs = counters.Received+10, counters.Expected+10, now
			}
		}
		if stream.Send(client.NewReportCountersCommands(0, now, paths)...) != nil {
			return
		}
	}
}

func TestReportingStreamGetsAStandbyForASilenceAndThenItsEnd(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, policy.Spec{Name: "session", Priority: new(3)})
	stream := openRecordedStreamWithOptions(t, gateways[0], client.StreamOptions{SupportsSecondPath: true, SupportsStandby: true})
	var flow *pathmeshv1.Flow
	var paths []*pathmeshv1.PathCounters
	for _, remote := range gateways[1:] { // Four streams that stop together are a suspicion.
		openRecordedStreamWithOptions(t, remote, client.StreamOptions{SupportsSecondPath: true})
		stream.sendCommands(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Policy: "session", Site: remote.Site.Name, RateBps: 64_000}))
		flow = stream.receiveEvent(kindDecided).Flow
		paths = append(paths, &pathmeshv1.PathCounters{Path: flow.Decision.Path})
	}

	ctx, cancel := context.WithCancel(t.Context())
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() { reportInterruptedStream(ctx, stream, paths) })

	var changes []*pathmeshv1.PathStandbys
	for len(changes) < 2 {
		response, err := stream.Receive()
		if err != nil {
			t.Fatal(err)
		}
		for _, change := range response.Standbys {
			if proto.Equal(change.Path, flow.Decision.Path) {
				changes = append(changes, change)
			}
		}
	}
	if len(changes[0].Standbys) != 1 || len(changes[1].Standbys) != 0 {
		t.Fatalf("changes %v, expected one standby for the path %v and then none", changes, flow.Decision.Path)
	}
	standby := changes[0].Standbys[0]
	if proto.Equal(standby.Path, flow.Decision.Path) || !slices.Contains(standby.PolicyIds, flow.PolicyId) || standby.ResendBoottimeNs == 0 {
		t.Errorf("standby %v, expected another path, policy %d and a resend", standby, flow.PolicyId)
	}
}

func TestReportingStreamGetsTheRepairOfALossyPath(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, policy.Spec{Name: "session", Priority: new(3)})
	options := client.StreamOptions{SupportsSecondPath: true, SupportsStandby: true, SupportsRepair: true}
	sender, receiver := openRecordedStreamWithOptions(t, gateways[0], options), openRecordedStreamWithOptions(t, gateways[1], options)
	sender.sendCommands(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Policy: "session", Site: gateways[1].Site.Name, RateBps: 64_000}))
	flow := sender.receiveEvent(kindDecided).Flow
	returnPath := receiver.receiveEvent(kindBound).Flow.Decision.Path

	ctx, cancel := context.WithCancel(t.Context())
	var reporters sync.WaitGroup
	defer reporters.Wait()
	defer cancel()
	for stream, path := range map[*recordedStream]*pathmeshv1.Path{sender: flow.Decision.Path, receiver: returnPath} {
		reporters.Go(func() {
			for counters := (&pathmeshv1.PathCounters{Path: path}); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				now := int64(clock.Read())
				counters.Sent, counters.Received = counters.Sent+20, counters.Received+19
				counters.Expected, counters.ArrivalBoottimeNs = counters.Sent, now
				if stream.Send(client.NewReportCountersCommands(0, now, []*pathmeshv1.PathCounters{counters})...) != nil {
					return
				}
			}
		})
	}
	for {
		response, err := sender.Receive()
		if err != nil {
			t.Fatal(err)
		}
		for _, repair := range response.Repairs {
			if proto.Equal(repair.Path, flow.Decision.Path) && slices.ContainsFunc(repair.Methods, func(method *pathmeshv1.RepairMethod) bool {
				return method.MaxDelayNs > 0 && slices.Contains(method.PolicyIds, flow.PolicyId)
			}) {
				return
			}
		}
	}
}
