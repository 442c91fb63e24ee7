// Package policy validates and compiles traffic policies: match rules, SLAs and cost expressions.
package policy

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"
)

// ID identifies a policy. IDs start at 1, are stable across configuration versions and are never reused.
type ID uint32

// The built-in catch-all policy, which every Set contains.
const (
	DefaultID   ID = 1
	DefaultName    = "default"
)

// Priorities run from 0 (highest) to LowestPriority.
const (
	LowestCriticalPriority    = 1
	LowestInteractivePriority = 3
	DefaultPriority           = 4
	LowestPriority            = 7
)

// Policy is a compiled Spec with its defaults filled in. It is immutable and safe for concurrent use.
// Configuration versions share the *Policy of every policy that did not change.
type Policy struct {
	ID          ID
	Name        string
	Priority    int
	Denies      bool
	SLA         SLA
	Transports  TransportSet // permitted on every uplink of a path
	DefaultPath []Transport  // every permitted transport: those of default_path first, in its order
	Prefer      []Transport
	AllowRelay  bool
	AllowShed   bool
	Redundancy  Redundancy
	Repair      Repair
	Labels      map[string]string

	spec           Spec
	sites, regions map[string]bool // by FoldName
	cost           costFunction
	digest         [sha256.Size]byte // of the result of Encode
	encodedSize    int
}

// Spec returns the file form of p. The caller must not modify what it references.
func (p *Policy) Spec() Spec { return p.spec }

// IsCritical reports whether p has priority 0 or 1.
func (p *Policy) IsCritical() bool { return p.Priority <= LowestCriticalPriority }

// MaxCost bounds the magnitude of every cost, so that sums and ratios of costs are finite.
const MaxCost = 1e12

// Cost evaluates the cost expression without allocating; lower is better. The
// result may be zero or negative. It is within ±MaxCost, and is MaxCost where
// the expression is undefined or infinite.
func (p *Policy) Cost(metrics *Metrics) float64 {
	cost := p.cost.evaluate(metrics)
	if math.IsNaN(cost) || math.IsInf(cost, 0) || cost > MaxCost {
		return MaxCost
	}
	return max(cost, -MaxCost)
}

// Metrics holds the variables of a cost expression for one path.
type Metrics struct {
	LatencyMs         float64 // mean round-trip time
	LatencyStddevMs   float64
	LatencyMaxMs      float64
	JitterMs          float64 // of the worse direction
	LossPercent       float64 // of the worse direction
	LossStddevPercent float64
	RelayCount        float64
	MeteredCount      float64
}

// The values of an SLA limit that the policy does not set.
const (
	NoDurationLimit time.Duration = math.MaxInt64
	NoLossLimit     float64       = math.MaxFloat64
)

// SLA holds the inclusive limits of a policy.
type SLA struct {
	Latency     time.Duration // round trip
	Jitter      time.Duration
	LossPercent float64
}

// IsMetBy reports whether metrics is within every limit.
func (s SLA) IsMetBy(metrics *Metrics) bool {
	const millisecond = float64(time.Millisecond)
	return metrics.LatencyMs*millisecond <= float64(s.Latency) &&
		metrics.JitterMs*millisecond <= float64(s.Jitter) &&
		metrics.LossPercent <= s.LossPercent
}

// GetPreference ranks a path by the position in Prefer of its least preferred transport. One that Prefer omits comes last.
// A preferred transport on only a part of the path breaks ties, but justifies no relay, and a metered uplink only if Prefer
// lists cellular. The best rank is 0.
func (p *Policy) GetPreference(transports TransportSet, meteredCount int, isRelayed bool) int {
	const fallbackRankCount = 10 // a path has at most four metered uplinks
	count := len(p.Prefer)
	bestIndex, worstIndex := count, count
	for index, transport := range p.Prefer {
		if transports.Contains(transport) {
			bestIndex = min(bestIndex, index)
		}
		if transports &^= NewTransportSet(transport); transports == 0 {
			bestIndex, worstIndex = min(bestIndex, index), index
			break
		}
	}
	if worstIndex == 0 {
		return 0
	}
	fallbackRank := 0
	if isRelayed {
		fallbackRank++
	}
	if !slices.Contains(p.Prefer, TransportCellular) {
		fallbackRank += 2 * meteredCount
	}
	return (worstIndex*fallbackRankCount+fallbackRank)*(count+1) + bestIndex
}
