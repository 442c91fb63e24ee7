package uplink

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// portTrialInterval is the time that a port gets to prove itself. It exceeds the longest wait for a down path's next probe.
	portTrialInterval = 10 * time.Second
	// firstDynamicPort starts the range that no service is assigned (RFC 6335).
	firstDynamicPort = 49152
)

// PortSearch finds a source port that works for an uplink behind a NAT, where a filter or a stale mapping can block one port.
//
// While the uplink is down, random ports alternate with the configured one, because a firewall may pass only that.
// A port that works is kept. The zero value is ready for use.
type PortSearch struct {
	port     uint16    // 0 for the configured port
	deadline mesh.Time // of the current trial; 0 while the uplink is not down
	// formerPort is the port at the start of the outage, and hasReturned is true if Return has restored it since.
	formerPort  uint16
	hasReturned bool
}

// Port returns the port to bind, or 0 for the configured one.
func (s *PortSearch) Port() uint16 { return s.port }

// Advance takes the uplink's state at time now, and reports whether Port has changed.
func (s *PortSearch) Advance(now mesh.Time, isDown bool) bool {
	switch {
	case !isDown:
		s.deadline = 0
	case s.deadline == 0:
		s.deadline, s.formerPort, s.hasReturned = now.Add(portTrialInterval), s.port, false
	case now >= s.deadline:
		s.deadline = now.Add(portTrialInterval)
		if s.port == 0 {
			s.port = uint16(firstDynamicPort + rand.IntN(1<<16-firstDynamicPort))
		} else {
			s.port = 0
		}
		return true
	}
	return false
}

// FormerPort returns the port that a trial has replaced, or 0 for the configured one. ok is false unless Return may follow.
func (s *PortSearch) FormerPort() (port uint16, ok bool) {
	return s.formerPort, s.deadline != 0 && s.port != s.formerPort && !s.hasReturned
}

// Return ends a trial, because a packet has reached the former port. That happens once in an outage, because the packet may
// be forged, and a filter may block only the other direction.
func (s *PortSearch) Return(now mesh.Time) {
	s.port, s.deadline, s.hasReturned = s.formerPort, now.Add(portTrialInterval), true
}
