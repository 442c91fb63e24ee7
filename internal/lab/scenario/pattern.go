package scenario

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// minExpeditedDSCP is CS5. Carriers give their priority queue to it, to EF and to network control.
	minExpeditedDSCP = 40
	// maxPatternCount fits the byte of a flow's tuple that holds a PatternIndex.
	maxPatternCount = 250
	// minPhaseLength is the step of the modelled data plane in a process run.
	minPhaseLength = units.Duration(20 * time.Millisecond)
	// maxPauseRatio bounds the rate of a burst.
	maxPauseRatio = 100

	// TransactionPacketCount is what a transaction sends in each direction: the handshake, a message, an acknowledgement and the close.
	TransactionPacketCount = 4
	transactionBits        = TransactionPacketCount * 160 * 8
	// addedTransactionTimeout lets a transaction survive the loss of two SYNs, which TCP repeats after 1 s and 3 s.
	addedTransactionTimeout = units.Duration(4 * time.Second)
)

// Pattern describes the packets of a flow. The zero value is a steady, unmarked stream.
type Pattern struct {
	DSCP policy.DSCP
	// Burst and Pause are the mean lengths of the phases of an on/off source, or 0.
	Burst, Pause time.Duration
	// IsTransaction selects one TCP connection with a short request and a short response.
	IsTransaction bool
}

// PatternIndex numbers the distinct patterns of a scenario's traffic from 1, in file order. 0 is the zero Pattern.
type PatternIndex uint8

type onOffSpec struct {
	Burst units.Duration `json:"burst"`
	Pause units.Duration `json:"pause"`
}

// IsExpedited reports whether packets with dscp use the priority queue of the links that have one.
func IsExpedited(dscp policy.DSCP) bool { return dscp >= minExpeditedDSCP }

// GetBurstRate returns the rate, while it sends, of a flow with meanRate.
func (p Pattern) GetBurstRate(meanRate units.Rate) units.Rate {
	if p.Burst == 0 {
		return meanRate
	}
	return units.Rate(float64(meanRate) * float64(p.Burst+p.Pause) / float64(p.Burst))
}

// GetPattern returns the pattern with index, or the zero Pattern if there is none.
func (s *Scenario) GetPattern(index PatternIndex) Pattern {
	if index == 0 || int(index) > len(s.patterns) {
		return Pattern{}
	}
	return s.patterns[index-1]
}

// addPattern returns the index of the pattern of spec, whose flows have the given policies.
func (s *Scenario) addPattern(spec *trafficSpec, policies []string) (PatternIndex, error) {
	pattern := Pattern{DSCP: spec.DSCP, IsTransaction: spec.Transaction}
	if onOff := spec.OnOff; onOff != nil {
		pattern.Burst, pattern.Pause = onOff.Burst.Duration(), onOff.Pause.Duration()
		if err := cmp.Or(
			checkRange("on_off.burst", onOff.Burst, minPhaseLength, units.Duration(time.Hour)),
			checkRange("on_off.pause", onOff.Pause, minPhaseLength, maxPauseRatio*onOff.Burst),
		); err != nil {
			return 0, err
		}
	}
	isLimited := slices.ContainsFunc(policies, func(name string) bool { return !s.PolicySet.ByName(name).IsCritical() })
	switch {
	case countTrue(spec.Elastic, spec.OnOff != nil, spec.Transaction) > 1:
		return 0, yamlfile.Errorf("", "expected at most one of elastic, on_off and transaction")
	case IsExpedited(spec.DSCP) && (spec.Elastic || isLimited):
		return 0, yamlfile.Errorf("dscp", "%v selects the priority queue, expected inelastic flows of priority 0 or 1", spec.DSCP)
	case pattern == Pattern{}:
		return 0, nil
	case slices.Contains(s.patterns, pattern):
	case len(s.patterns) == maxPatternCount:
		return 0, yamlfile.Errorf("", "expected at most %d combinations of dscp, on_off and transaction", maxPatternCount)
	default:
		s.patterns = append(s.patterns, pattern)
	}
	return PatternIndex(slices.Index(s.patterns, pattern) + 1), nil
}

// getFlowRate returns flow_rate or, for a transaction, the rate at which its packets would fill its timeout.
func (spec *trafficSpec) getFlowRate() units.Rate {
	if spec.Transaction {
		return max(units.Rate(transactionBits/spec.FlowDuration.Duration().Seconds()), units.Bit)
	}
	return *spec.FlowRate
}

// AddTransactions returns s with one more traffic class: transactions with the policy, the sources and
// the target of its first critical class. The other classes keep their flows. The result's Source has the new class.
func (s *Scenario) AddTransactions(flowsPerSecond float64) (*Scenario, error) {
	index := slices.IndexFunc(s.Traffic, func(class TrafficClass) bool { return s.PolicySet.ByName(class.Policies[0]).IsCritical() })
	if index < 0 {
		return nil, errors.New("the scenario has no traffic of priority 0 or 1 that transactions could follow")
	}
	file, model := *s.file, s.file.Traffic[index]
	file.Traffic = append(slices.Clone(file.Traffic), trafficSpec{
		Policy: model.Policy, From: model.From, To: model.To, DSCP: model.DSCP,
		FlowsPerSecond: &flowsPerSecond, FlowDuration: addedTransactionTimeout, Transaction: true,
	})
	return expandFile(&file, s.Scale)
}
