package transport

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Counters holds cumulative event counts.
type Counters struct {
	SentPackets       uint64 // datagrams
	Handshakes        uint64 // sessions established
	Signals           uint64 // hole punching requests and answers sent
	RelayedPackets    uint64 // forwarded for other sites
	Retransmissions   uint64 // fragments sent again
	RefusedMessages   uint64 // not sent, for lack of budget
	AbandonedMessages uint64 // reliable messages that were never acknowledged

	RelayTimes [mesh.MaxUplinks]mesh.Time // when each uplink last carried a packet between two other sites, or 0

	Received [wire.KindCount]uint64 // datagrams, by kind
	// UrgentWaitTime is the total time for which UrgentCount urgent datagrams waited to be read.
	UrgentCount    uint64
	UrgentWaitTime time.Duration

	Rejected [RejectCauseCount]uint64 // packets, by cause
}

// RejectCause is why a received packet was discarded.
type RejectCause uint8

// The causes of a rejection.
const (
	RejectMalformed   RejectCause = iota
	RejectUnknownPath             // the configuration lacks the sender, the relay or an uplink
	RejectUnknownSession
	RejectUnknownVersion
	RejectUnauthenticated
	RejectReplayed
	RejectRateLimited
	RejectExpired // waited too long in the socket of an overloaded hub or a paused relay
	RejectCauseCount
)

var rejectCauseNames = [RejectCauseCount]string{
	"malformed", "unknown_path", "unknown_session", "unknown_version", "unauthenticated", "replayed", "rate_limited", "expired",
}

func (c RejectCause) String() string { return rejectCauseNames[c] }

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.SentPackets += other.SentPackets
	c.Handshakes += other.Handshakes
	c.Signals += other.Signals
	c.RelayedPackets += other.RelayedPackets
	c.Retransmissions += other.Retransmissions
	c.RefusedMessages += other.RefusedMessages
	c.AbandonedMessages += other.AbandonedMessages
	for uplink, relayTime := range other.RelayTimes {
		c.RelayTimes[uplink] = max(c.RelayTimes[uplink], relayTime)
	}
	for kind, count := range other.Received {
		c.Received[kind] += count
	}
	c.UrgentCount += other.UrgentCount
	c.UrgentWaitTime += other.UrgentWaitTime
	for cause, count := range other.Rejected {
		c.Rejected[cause] += count
	}
}

// countDatagram counts a packet, unless it arrived inside another.
func (c *Counters) countDatagram(from *arrival, kind wire.Kind) {
	if from.isDirect() {
		c.Received[kind]++
	}
}
