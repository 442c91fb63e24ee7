// Package pmtu discovers the largest datagram that a path delivers, without ICMP (RFC 8899). It does no I/O.
//
// The sender works in rounds. A round is an optional padded probe and then a small query, which the receiver
// answers with the size of the largest datagram since the previous query. An answer therefore tells a lost
// probe from a dead path without a timeout, and data packets confirm their own size without any probe.
//
// All sizes are of UDP payload, which is the same on both legs of a relayed path.
package pmtu

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// BaseSize fills an IPv6 packet of 1,280 bytes. It is used while no larger size is confirmed.
	BaseSize = 1232
	// MinSize fills an IPv4 packet of 576 bytes. Every path is assumed to deliver it.
	MinSize = 548

	// checkInterval separates the queries of a path that carries datagrams above MinSize. A black hole is
	// found within two intervals and a round trip, which costs a TCP connection about two retransmissions.
	checkInterval = 250 * time.Millisecond
	// RaiseInterval separates the searches of such a path, which find an increase of its MTU.
	RaiseInterval = 20 * time.Second
	// resultLifetime is how long a size above BaseSize is used without a new search.
	resultLifetime = 2 * RaiseInterval

	// The timeout of a round doubles until an answer arrives, because a full queue can delay one for seconds.
	minRoundTimeout = time.Second
	maxRoundTimeout = 8 * time.Second
)

// Round is what the sender must transmit: a probe, unless ProbeSize is 0, and then a query with ID.
type Round struct {
	ID        uint32
	ProbeSize int
}

// Path is the discovery state of both directions of one path. The zero value is ready, and it is safe for concurrent use.
type Path struct {
	receivedSize atomic.Int32 // the largest since the peer's last query

	mutex      sync.Mutex
	isActive   bool // see RecordSent
	sentSize   int  // the largest since the last round began, if above MinSize
	size       int  // in use; 0 before the first round
	result     int  // of the last complete search; 0 before the first
	resultTime mesh.Time
	search     sizeSearch
	isDue      bool // the next round starts a search

	round         Round
	roundTime     mesh.Time
	roundSentSize int // sentSize when the round began
	isOutstanding bool
	timeout       time.Duration
	isSilent      bool // the last round timed out
}

// RecordReceived notes the arrival of an authenticated datagram.
func (p *Path) RecordReceived(size int) {
	for largest := p.receivedSize.Load(); int32(size) > largest && !p.receivedSize.CompareAndSwap(largest, int32(size)); {
		largest = p.receivedSize.Load()
	}
}

// TakeReceivedSize returns the answer to a query.
func (p *Path) TakeReceivedSize() int { return int(p.receivedSize.Swap(0)) }

// GetSize returns the size that datagrams must not exceed at now.
func (p *Path) GetSize(now mesh.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := cmp.Or(p.size, BaseSize)
	if p.search.isComplete() && now.Sub(p.resultTime) >= resultLifetime {
		return min(size, BaseSize)
	}
	return size
}

// GetResult returns the outcome of the last complete search, however old, or 0. isPending is true while a newer one is expected.
func (p *Path) GetResult() (size int, isPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.result, (p.isDue || !p.search.isComplete()) && !p.isSilent
}

// RecordSent notes that a data packet of size was sent. If it returns true, the
// path has become active: the caller must call Advance periodically until that reports otherwise.
func (p *Path) RecordSent(now mesh.Time, size int) (isActivated bool) {
	if size <= MinSize {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sentSize = max(p.sentSize, size)
	p.requestSearchLocked(now, RaiseInterval)
	return p.activateLocked()
}

// RequestSearch asks for a search unless the result is younger than maxAge. It returns what RecordSent does.
func (p *Path) RequestSearch(now mesh.Time, maxAge time.Duration) (isActivated bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestSearchLocked(now, maxAge)
	return (p.isDue || !p.search.isComplete()) && p.activateLocked()
}

func (p *Path) requestSearchLocked(now mesh.Time, maxAge time.Duration) {
	if p.search.isComplete() && (p.result == 0 || now.Sub(p.resultTime) >= maxAge) {
		p.isDue = true
	}
}

func (p *Path) activateLocked() bool {
	wasActive := p.isActive
	p.isActive = true
	return !wasActive
}

// Advance returns the round to send at now, or the zero Round. A search tries no size above maxSize.
func (p *Path) Advance(now mesh.Time, maxSize int) (round Round, isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isOutstanding {
		if now.Sub(p.roundTime) < p.timeout {
			return Round{}, true
		}
		// A path that does not answer is tried again only on demand.
		wasSilent := p.isSilent
		p.isOutstanding, p.isSilent, p.timeout = false, true, min(2*p.timeout, maxRoundTimeout)
		if wasSilent && p.sentSize == 0 {
			p.isActive = false
			return Round{}, false
		}
	}
	if p.isDue {
		p.startSearchLocked(maxSize, now.Sub(p.resultTime) < resultLifetime)
	}
	isSearching := !p.search.isComplete()
	if !isSearching && (p.sentSize == 0 || now.Sub(p.roundTime) < checkInterval) {
		p.isActive = p.sentSize > 0
		return Round{}, p.isActive
	}
	p.round = Round{ID: p.round.ID + 1}
	if isSearching && !p.isSilent {
		p.round.ProbeSize = p.search.selectProbeSize()
	}
	p.roundTime, p.isOutstanding, p.timeout = now, true, max(p.timeout, minRoundTimeout)
	p.roundSentSize, p.sentSize = p.sentSize, 0
	return p.round, true
}

func (p *Path) startSearchLocked(maxSize int, isSizeTrusted bool) {
	p.search, p.isDue = newSizeSearch(cmp.Or(p.result, maxSize), maxSize), false
	if p.size == 0 || !isSizeTrusted {
		p.size = min(cmp.Or(p.size, BaseSize), BaseSize)
	}
}

// HandleAnswer processes the answer to the query with roundID.
func (p *Path) HandleAnswer(now mesh.Time, roundID uint32, arrivedSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isOutstanding || roundID != p.round.ID {
		return
	}
	p.isOutstanding, p.isSilent, p.timeout = false, false, 2*now.Sub(p.roundTime)
	switch {
	case p.round.ProbeSize != 0:
		p.search.recordOutcome(p.round.ProbeSize, arrivedSize)
		p.applySearchLocked(now)
	case arrivedSize < p.roundSentSize:
		// Fragmenting needlessly for a round trip costs less than losing packets, so suspicion suffices.
		p.startSearchLocked(p.search.maxSize, false)
	}
}

func (p *Path) applySearchLocked(now mesh.Time) {
	if p.size > p.search.high {
		p.size = min(p.size, BaseSize)
	}
	if p.size > p.search.high || p.size < p.search.low {
		p.size = p.search.low
	}
	if p.search.isComplete() {
		p.result, p.resultTime = p.size, now
	}
}
