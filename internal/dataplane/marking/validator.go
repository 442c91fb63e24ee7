// Package marking finds out which outer DSCP and ECN values a path delivers, because carriers drop and rewrite them.
// It does no I/O.
//
// While a path carries marked packets, its sender (validator.go) asks in an unmarked query whether their DSCPs
// arrive. It stops marking with one that does not, until a query with that DSCP is answered. The answer also
// has the receiver's verdict on the ECN field (ecn.go).
package marking

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// RoundInterval separates the calls to Advance.
	RoundInterval = 500 * time.Millisecond
	// ArrivalWindow is how long after its last packet a receiver reports a DSCP as arriving.
	// A dropped DSCP is found within ArrivalWindow, RoundInterval and a round trip.
	ArrivalWindow = 2 * RoundInterval
	// ecnRetryInterval is how long a path that failed the validation of ECN is sent only Not-ECT.
	ecnRetryInterval = 30 * time.Second
	// ecnSettleTime follows it. Answers may still describe the Not-ECT packets, whose field seems cleared by the path.
	ecnSettleTime = ArrivalWindow + 2*RoundInterval
)

// DSCPSet has one bit for each DSCP.
type DSCPSet uint64

// NewDSCPSet returns the set of dscp alone.
func NewDSCPSet(dscp policy.DSCP) DSCPSet { return 1 << dscp }

// All iterates in ascending order.
func (s DSCPSet) All() iter.Seq[policy.DSCP] {
	return func(yield func(policy.DSCP) bool) {
		for rest := uint64(s); rest != 0 && yield(policy.DSCP(bits.TrailingZeros64(rest))); {
			rest &= rest - 1
		}
	}
}

// atomicSet is a DSCPSet that is safe for concurrent use.
type atomicSet struct{ bits atomic.Uint64 }

func (s *atomicSet) loadSet() DSCPSet { return DSCPSet(s.bits.Load()) }

func (s *atomicSet) takeSet() DSCPSet { return DSCPSet(s.bits.Swap(0)) }

// addSet writes only if s changes, so that the senders on several cores share its cache line.
func (s *atomicSet) addSet(other DSCPSet) {
	if other&^s.loadSet() != 0 {
		s.bits.Or(uint64(other))
	}
}

// Round is what the sender must transmit.
type Round struct {
	// HasQuery asks for an unmarked query about Sent.
	HasQuery bool
	Sent     DSCPSet
	// Each of Retried needs a query about itself that is marked with it.
	Retried DSCPSet
	// CriticalDSCP is the highest validated DSCP of the path's critical packets since the previous round, or 0.
	CriticalDSCP policy.DSCP
}

// Answer divides the DSCPs of a query.
type Answer struct {
	Arriving, Missing DSCPSet
	IsECNInvalid      bool
}

// Validator is the sender's state of one path. The zero value permits every mark, and it is safe for concurrent use.
type Validator struct {
	// The packets since the previous round.
	sent, unmarked, critical atomicSet
	hasSentECN               atomic.Bool
	isActive                 atomic.Bool

	mutex         sync.Mutex // guards the fields below; the atomic ones are read without it
	blocked       atomicSet
	isECNDisabled atomic.Bool
	validated     DSCPSet
	ecnRetryTime  mesh.Time
}

// SelectClass returns the traffic class to send in place of class. If isActivated is
// true, the caller must call Advance every RoundInterval until that reports otherwise.
func (v *Validator) SelectClass(class ippacket.TrafficClass, isCritical bool) (permitted ippacket.TrafficClass, isActivated bool) {
	if class == 0 {
		return 0, false
	}
	dscp, ecn := class.DSCP(), class.ECN()
	if set := NewDSCPSet(dscp); set&v.blocked.loadSet() != 0 {
		v.unmarked.addSet(set)
		dscp = 0
	} else if dscp != 0 {
		v.sent.addSet(set)
		if isCritical {
			v.critical.addSet(set)
		}
	}
	if v.isECNDisabled.Load() {
		ecn = ippacket.NotECT
	}
	if class.ECN() != ippacket.NotECT && !v.hasSentECN.Load() {
		v.hasSentECN.Store(true)
	}
	return ippacket.NewTrafficClass(dscp, ecn), !v.isActive.Load() && !v.isActive.Swap(true)
}

// Advance returns the round to send at now. Calls must be serialized.
func (v *Validator) Advance(now mesh.Time) (round Round, isActive bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	hasSentECN := v.hasSentECN.Swap(false)
	round = Round{Sent: v.sent.takeSet(), Retried: v.unmarked.takeSet()}
	round.HasQuery = round.Sent != 0 || hasSentECN && !v.isECNDisabled.Load()
	for dscp := range (v.critical.takeSet() & v.validated).All() {
		round.CriticalDSCP = dscp
	}
	if now >= v.ecnRetryTime {
		v.isECNDisabled.Store(false)
	}
	isActive = hasSentECN || round != Round{}
	v.isActive.Store(isActive)
	return round, isActive
}

// HandleAnswer applies the answer to a query. Neither end numbers queries: an answer that is late is corrected by the next.
// It returns the DSCPs that it has blocked, and whether it has disabled ECN.
func (v *Validator) HandleAnswer(now mesh.Time, answer Answer) (newlyBlocked DSCPSet, hasDisabledECN bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	newlyBlocked = answer.Missing &^ v.blocked.loadSet() &^ NewDSCPSet(0)
	v.blocked.bits.Store(uint64(v.blocked.loadSet()&^answer.Arriving | newlyBlocked))
	v.validated = (v.validated | answer.Arriving) &^ answer.Missing
	hasDisabledECN = answer.IsECNInvalid && (v.ecnRetryTime == 0 || now.Sub(v.ecnRetryTime) >= ecnSettleTime) && !v.isECNDisabled.Swap(true)
	if hasDisabledECN {
		v.ecnRetryTime = now.Add(ecnRetryInterval)
	}
	return newlyBlocked, hasDisabledECN
}
