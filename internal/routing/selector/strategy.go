package selector

import (
	"fmt"
	"slices"
	"strings"
)

// Strategy names a set of detection and steering rules.
type Strategy uint8

const (
	// StrategyDefault pools measurements, detects failures from the first missed probe, and paces and spreads moves.
	StrategyDefault Strategy = iota
	// StrategyConventional is the reference for comparisons: 1 Hz probes on each tunnel,
	// three misses confirmed by a test, and the lowest cost within the SLA with 20% hysteresis.
	StrategyConventional
	// StrategyTuned is StrategyConventional at its best, within the same control traffic as StrategyDefault: 150 ms probes
	// for critical flows, random spreading, and no moves for a small saving.
	StrategyTuned
)

var strategyNames = []string{"default", "conventional", "tuned"}

// MissCount returns the number of missed probes after which a path is tested.
func (s Strategy) MissCount() int {
	if s == StrategyDefault {
		return 1
	}
	return 3
}

func (s Strategy) String() string { return strategyNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Strategy) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Strategy) UnmarshalText(text []byte) error {
	index := slices.Index(strategyNames, strings.ToLower(strings.TrimSpace(string(text))))
	if index < 0 {
		return fmt.Errorf("unknown strategy %q, expected one of %s", text, strings.Join(strategyNames, ", "))
	}
	*s = Strategy(index)
	return nil
}
