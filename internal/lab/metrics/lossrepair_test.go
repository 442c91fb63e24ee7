package metrics

import (
	"math"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

var (
	testRetransmission = mesh.RepairMethod{MaxDelay: time.Second, MaxWait: 30 * time.Millisecond, CopyCount: 1}
	testParity         = mesh.RepairMethod{MaxWait: 5 * time.Millisecond, ParityGroupSize: 4, CopyCount: 1}
)

// newLossBuilder returns a history in which fault begins at 10 s and lasts for 5 s, and the policy backup has a loss limit.
func newLossBuilder(t *testing.T, fault string) *fixture.Builder {
	b := fixture.NewBuilder(t, "{at: 10s, for: 5s, action: degrade, uplinks: {name: east-1, carrier: mpls}, "+fault+"}")
	index := slices.IndexFunc(b.Scenario.Policies, func(spec policy.Spec) bool { return spec.Name == "backup" })
	b.Scenario.Policies[index].SLA.Loss = new(units.Percent(1))
	return b
}

func TestRepairedFlowIsJudgedOnTimelyPackets(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy, fault    string
		method           mesh.RepairMethod
		returnStart      float64
		expectedOutOfSLA float64
	}{
		"retransmission":                {"backup", "loss: 10%", testRetransmission, 11, 1},
		"the later direction counts":    {"backup", "loss: 10%", testRetransmission, 13, 3},
		"beyond the latency limit":      {"backup", "loss: 10%, delay: 100ms", testRetransmission, 11, 5},
		"beyond the retention":          {"backup", "loss: 10%", mesh.RepairMethod{MaxDelay: 50 * time.Millisecond, MaxWait: 1e7, CopyCount: 1}, 11, 5},
		"short outages":                 {"backup", "loss: 5%, loss_burst: 30ms", testRetransmission, 11, 1},
		"long outages":                  {"backup", "loss: 10%, loss_burst: 900ms", testRetransmission, 11, 5},
		"no room for a retransmission":  {"payment", "loss: 2%, delay: 12ms", testRetransmission, 11, 5},
		"parity under light loss":       {"payment", "loss: 2%", testParity, 11, 1},
		"parity under heavy loss":       {"payment", "loss: 10%", testParity, 11, 5},
		"parity restores no outage":     {"payment", "loss: 2%, loss_burst: 30ms", testParity, 11, 5},
		"a dead path is never repaired": {"backup", "loss: 100%", testRetransmission, 11, 5},
	} {
		b := newLossBuilder(t, testCase.fault)
		b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, testCase.policy, 0, 50).Place(0, fixture.MPLSPath).
			RepairLoss(fixture.EastBranch, fixture.MPLSPath, 11, 20, testCase.method).
			RepairLoss(fixture.DCWest, fixture.MPLSPath, testCase.returnStart, 20, testCase.method)
		metrics, _ := computeMetrics(t, b)
		assertEqual(t, name+": seconds out of SLA", metrics.FlowSeconds.All.OutOfSLA, testCase.expectedOutOfSLA)
	}
}

func TestRepairOfAnotherPathDoesNotCount(t *testing.T) {
	b := newLossBuilder(t, "loss: 10%")
	b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, "backup", 0, 50).Place(0, fixture.MPLSPath).
		RepairLoss(fixture.EastBranch, fixture.ISPPath, 5, 20, testRetransmission).RepairLoss(fixture.DCWest, fixture.ISPPath, 5, 20, testRetransmission)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "seconds out of SLA", metrics.FlowSeconds.All.OutOfSLA, 5)
}

func TestRepairCountsAsCopies(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.OpenFlow(0, 50).Place(0, fixture.LTEPath).RepairLoss(fixture.EastBranch, fixture.LTEPath, 10, 20, testParity)
	metrics, _ := computeMetrics(t, b)
	// The flow's packets are further apart than the wait, so each has a parity packet of its own.
	assertEqual(t, "metered kilobytes of ten seconds at 64 kbit/s", math.Round(metrics.Redundancy.MeteredCopyGB*1e6), 80)
	assertEqual(t, "overhead", metrics.Redundancy.OverheadPercent, 10)
}
