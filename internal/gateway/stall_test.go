package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// requestFlow opens a flow of the policy "voice" at source and does not wait for its decision.
func (f *fixture) requestFlow(destination mesh.Destination, rate units.Rate) flow.ID {
	f.tb.Helper()
	info, err := f.source.Flows().Open(f.Now, flow.Request{
		Destination: destination, Policy: f.source.Config().Policies.ByName("voice"), Rate: rate,
	})
	if err != nil {
		f.tb.Fatalf("open a flow to %+v: %v", destination, err)
	}
	return info.ID
}

// runWithStalls runs the mesh for duration, and pauses source for 120 ms in every period.
func (f *fixture) runWithStalls(duration, period time.Duration) {
	const stallDuration = 120 * time.Millisecond
	for range duration / period {
		f.source.IsPaused = true
		f.RunFor(stallDuration)
		f.source.IsPaused = false
		f.RunFor(period - stallDuration)
	}
}

func TestRepeatedStallsDoNotKeepFlowPending(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, mpls, isp, lte)
	id := f.requestFlow(toTarget, 0)
	f.runWithStalls(15*time.Second, 3*time.Second)
	f.expectDecision(id, 0, mesh.ReasonUnreachable)
}

func TestRepeatedStallsDoNotKeepFlowOnFailedPath(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, mpls)
	f.runWithStalls(10*time.Second, 250*time.Millisecond)
	f.expectDecision(id, isp, mesh.ReasonPathFailed)
}

func TestRepeatedStallsDoNotKeepDwellingFlowOnFailedPath(t *testing.T) {
	// The short outage leaves mpls with a loss far beyond the SLA, so lte ranks first if it works.
	for expectedUplink, failedUplinks := range map[mesh.UplinkIndex][]mesh.UplinkIndex{lte: {isp}, mpls: {isp, lte}} {
		f := newFixture(t)
		id := f.openSettledFlow(toTarget, "voice")
		failUplinks(f.source, mpls)
		f.waitForUplink(id, isp, mesh.ReasonPathFailed, time.Second)
		failUplinks(f.source, failedUplinks...)
		f.runWithStalls(10*time.Second, time.Second)
		f.expectDecision(id, expectedUplink, mesh.ReasonPathFailed)
	}
}

func TestGatewayThatWasIsolatedBeforePauseProbesAndWaits(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, mpls, isp, lte)
	f.RunFor(11 * time.Second)
	f.source.IsPaused = true
	f.RunFor(20 * time.Second)
	f.source.IsPaused = false
	failUplinks(f.source, mpls)
	f.expectDecision(f.openFlow(toTarget, "voice"), isp, mesh.ReasonDefaultPath)
}

func TestDefaultOrderWaitsForPeerThatStallsAfterItsFirstAnswer(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 130 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) { testStallAfterFirstAnswer(t, phase) })
	}
}

func testStallAfterFirstAnswer(t *testing.T, phase time.Duration) {
	f := newFixture(t)
	f.openFlow(toTarget, "direct")
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.RunFor(2*mesh.MaxMeasurementAge + phase)
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("direct")})
	if err != nil {
		t.Fatal(err)
	}
	hasAnswered := func() bool {
		return slices.ContainsFunc(f.source.ListPaths(f.Now, toTarget.Site), func(path steering.PathStatus) bool {
			return path.State == probe.StateAlive
		})
	}
	f.source.IsCutOffFrom = nil
	f.target.Impairments[mpls] = func(bool) (time.Duration, bool) { return 0, !hasAnswered() }
	f.waitUntil(3*time.Second, "the first answer", hasAnswered)
	f.target.Impairments[mpls], f.target.IsPaused = nil, true
	f.RunFor(400 * time.Millisecond)
	f.target.IsPaused = false
	f.RunFor(time.Second)
	f.expectDecision(info.ID, mpls, mesh.ReasonDefaultPath)
}

func TestStallShorterThanTickIsReportedIfUrgentDatagramWaited(t *testing.T) {
	for urgency, expectedCount := range map[mesh.Urgency]int{mesh.Routine: 0, mesh.Urgent: 1} {
		f := newFixture(t, func(options *gateway.Options) { options.TickInterval = 200 * time.Millisecond })
		path := f.decisions[f.openSettledFlow(toTarget, "wired")].Path
		f.target.IsPaused, f.target.Events = true, nil
		for range 2 {
			f.source.Transport().Send(f.Now, path, urgency, []byte{byte(wire.MessagePong)})
		}
		f.RunFor(110 * time.Millisecond)
		f.target.IsPaused = false
		f.RunFor(time.Second)
		stalls := slices.DeleteFunc(f.target.Events, func(event gateway.Event) bool { return event.Kind != gateway.EventStall })
		if len(stalls) != expectedCount || (expectedCount > 0 && stalls[0].StallCause != shard.StallCauseBacklog) {
			t.Errorf("urgency %v: stalls %+v, expected %d with cause %s", urgency, stalls, expectedCount, shard.StallCauseBacklog)
		}
	}
}
