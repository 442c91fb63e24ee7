package repair

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/wire"
)

const allPriorities = wire.PrioritySet(0xff)

func newPolicy(priority int, latency, jitter time.Duration, lossPercent float64) *policy.Policy {
	return &policy.Policy{Priority: priority, Repair: policy.RepairAuto, SLA: policy.SLA{Latency: latency, Jitter: jitter, LossPercent: lossPercent}}
}

func TestSelectMethodTakesTheCheapestThatMeetsTheSLA(t *testing.T) {
	const ms, none = time.Millisecond, policy.NoDurationLimit
	transfer, tight := newPolicy(4, none, none, policy.NoLossLimit), newPolicy(2, 90*ms, none, 1)
	disabled := *transfer
	disabled.Repair = policy.RepairNone
	for name, testCase := range map[string]struct {
		policy   *policy.Policy
		loss     float64
		isBursty bool
		coded    wire.PrioritySet
		expected string
	}{
		"a transfer":                       {transfer, 0.02, false, allPriorities, "retransmission"},
		"a call with room":                 {newPolicy(1, 200*ms, 15*ms, 1), 0.02, false, allPriorities, "retransmission"},
		"no room for a round trip":         {tight, 0.02, false, allPriorities, "parity"},
		"no room under heavy loss":         {tight, 0.1, false, allPriorities, "copies"},
		"no room, and no grant for parity": {tight, 0.02, false, 0, "none"},
		"no room, but within the limit":    {tight, 0.004, false, allPriorities, "none"},
		"no room, and only outages":        {tight, 0.002, true, allPriorities, "none"},
		"outages":                          {transfer, 0.002, true, allPriorities, "retransmission"},
		"the highest priority":             {newPolicy(0, 200*ms, none, 0.5), 0.02, false, allPriorities, "parity and retransmission"},
		"repair: none":                     {&disabled, 0.02, false, allPriorities, "none"},
	} {
		c := conditions{loss: testCase.loss, isBursty: testCase.isBursty, roundTrip: 60 * ms, jitter: ms}
		c.retransmitted, c.coded = allPriorities, testCase.coded
		if method := selectMethod(testCase.policy, c); method.String() != testCase.expected {
			t.Errorf("%s: method %+v (%s), expected %s", name, method, method, testCase.expected)
		}
	}
}

func TestTransferUnderHeavyLossIsRepairedWithinTheHold(t *testing.T) {
	transfer := newPolicy(4, policy.NoDurationLimit, policy.NoDurationLimit, policy.NoLossLimit)
	if method := selectMethod(transfer, conditions{loss: 0.1, roundTrip: 30 * time.Millisecond, retransmitted: allPriorities}); method.CopyCount != 2 {
		t.Errorf("method %+v, expected two copies of each request and retransmission", method)
	}
}

func TestSelectMethodKeepsTheLimitsOfACall(t *testing.T) {
	call := newPolicy(1, 150*time.Millisecond, 10*time.Millisecond, 1)
	for loss := 0.002; loss < 0.5; loss *= lossStep {
		for roundTrip := 5 * time.Millisecond; roundTrip < 145*time.Millisecond; roundTrip += 10 * time.Millisecond {
			c := conditions{loss: loss, roundTrip: roundTrip, jitter: 4 * time.Millisecond, retransmitted: allPriorities, coded: allPriorities}
			method, slack := selectMethod(call, c), call.SLA.Latency-roundTrip
			jitter := predictOutcome(method, c, slack, mesh.MaxRepairRequestCount).jitter
			if jitter > call.SLA.Jitter || method.KeepsOrder || max(method.MaxDelay, method.MaxWait) > slack {
				t.Errorf("loss %v, round trip %v: method %+v has a jitter of %v, holds packets or exceeds %v", loss, roundTrip, method, jitter, slack)
			}
		}
	}
}

// phase is some seconds of 1,000 packets a second.
type phase struct {
	seconds, lostPerSample int // a sample has 100 packets
	cause                  ratecontrol.LossCause
}

func TestGrantFollowsTheCauseOfTheLoss(t *testing.T) {
	random, queue := ratecontrol.LossCause{RandomLoss: 0.025}, ratecontrol.LossCause{HasQueue: true}
	for name, testCase := range map[string]struct {
		phases   []phase
		expected wire.RepairLevel
	}{
		"no loss":                           {[]phase{{5, 0, ratecontrol.LossCause{}}}, wire.RepairNone},
		"unexplained loss":                  {[]phase{{1, 2, ratecontrol.LossCause{}}}, wire.RepairLight},
		"random loss":                       {[]phase{{3, 2, random}}, wire.RepairFull},
		"random loss is tested again":       {[]phase{{3, 2, random}, {3, 2, ratecontrol.LossCause{}}}, wire.RepairFull},
		"far more than the random loss":     {[]phase{{3, 2, random}, {2, 20, random}}, wire.RepairLight},
		"a policer":                         {[]phase{{1, 2, ratecontrol.LossCause{}}, {1, 2, ratecontrol.LossCause{IsPoliced: true}}}, wire.RepairNone},
		"a full buffer":                     {[]phase{{3, 2, queue}}, wire.RepairNone},
		"a queue on a lossy line":           {[]phase{{3, 2, random}, {20, 2, queue}}, wire.RepairRetransmission},
		"a buffer overflows on such a line": {[]phase{{3, 2, random}, {1, 10, queue}}, wire.RepairNone},
		"the loss has ended":                {[]phase{{3, 2, random}, {11, 0, random}}, wire.RepairNone},
	} {
		e, now := new(episode), mesh.Time(time.Hour)
		for _, next := range testCase.phases {
			for range 10 * next.seconds {
				sample := mesh.DataSample{StartTime: now, EndTime: now.Add(100 * time.Millisecond)}
				sample.ReceivedCount, sample.LostCount = 100-next.lostPerSample, next.lostPerSample
				now = sample.EndTime
				e.addSample(now, &sample, next.cause)
				e.sent = e.describeGrant(now)
			}
		}
		if e.sent.Level != testCase.expected {
			t.Errorf("%s: grant %+v, expected level %d", name, e.sent, testCase.expected)
		}
	}
}

func TestInheritedVerdictGivesNoParityToAPathWithoutLoss(t *testing.T) {
	now, e := mesh.Time(time.Hour), &episode{groupLoss: 0.01}
	e.addSample(now, &mesh.DataSample{StartTime: now.Add(-time.Second), EndTime: now, ReceivedCount: 200}, ratecontrol.LossCause{RandomLoss: 0.15})
	e.addEvidence(wire.EvidenceShared, now.Add(time.Second))
	if level := e.describeGrant(now).Level; level != wire.RepairLight {
		t.Errorf("level %d, expected %d", level, wire.RepairLight)
	}
}
