package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Schedule states when a site sends packets on one path, until its next Schedule for that path.
// Packet k, counted from 0, is sent when Position + PacketRate * (time - Time) passes the position that Spacing gives it.
type Schedule struct {
	Sender mesh.SiteID
	Path   mesh.Path // as Sender sees it
	// IsExpedited selects the traffic class, of which each has its own Schedule.
	IsExpedited, HasCriticalFlows bool

	Time       time.Duration
	Position   float64 // in packets, at Time
	PacketRate float64 // per second
	Spacing    Spacing
	// StartCount packets have been sent by Time, wherever Spacing places them. So a change of Spacing repeats none.
	StartCount int64
	// PaddingCount packets, which Position and StartCount include, are padding that is sent at Time.
	PaddingCount int32

	ClockOffset time.Duration // Sender's clock minus the run time
	// SenderRestartCount and ReceiverRestartCount identify the two processes whose session carries the packets.
	SenderRestartCount, ReceiverRestartCount uint32
}

func (s *Schedule) getPosition(now time.Duration) float64 {
	return s.Position + s.PacketRate*max(now-s.Time, 0).Seconds()
}

// countPackets returns the number of packets that were sent before now.
func (s *Schedule) countPackets(now time.Duration) int64 {
	if s.PacketRate == 0 {
		return s.StartCount
	}
	return max(s.StartCount, s.Spacing.countPackets(s.getPosition(now)))
}

// getSendTime returns when the packet with the given number is sent, or scenario.Forever.
func (s *Schedule) getSendTime(packetNumber int64) time.Duration {
	switch {
	case packetNumber < s.StartCount:
		return s.Time
	case s.PacketRate == 0:
		return scenario.Forever
	}
	remainingCount := max(s.Spacing.getPacketPosition(packetNumber)-s.Position, 0)
	return s.Time + time.Duration(min(remainingCount/s.PacketRate*float64(time.Second), float64(scenario.Forever/2)))
}
