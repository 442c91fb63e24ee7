package marking

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// forgeryMemory is how long a path's ECN field is ignored after it arrived set on a packet that was sent as Not-ECT.
	forgeryMemory = 10 * time.Second
	// A queue stops marking once the senders slow down. So minMarkRunLength marks in a
	// row over minMarkRunDuration are a rewrite of the field, or a queue that has to drop.
	minMarkRunLength   = 10
	minMarkRunDuration = time.Second
)

// ECNMonitor validates the outer ECN field of one path's inbound packets, with the criteria of RFC 9000, section 13.4.2.
// The zero value is ready, and it is safe for concurrent use.
type ECNMonitor struct {
	mutex            sync.Mutex
	forgeryEndTime   mesh.Time
	markRunLength    int
	markRunStartTime mesh.Time
	isMarkingAll     bool
	clearingEndTime  mesh.Time // ArrivalWindow after the latest ECN-capable packet, if that arrived as Not-ECT
}

// ValidateField takes the ECN field with which a packet was sent, unless the sender has disabled ECN,
// and the one with which it arrived. It returns the latter if it can be trusted, and otherwise Not-ECT.
func (m *ECNMonitor) ValidateField(now mesh.Time, sent, arrived ippacket.ECN) ippacket.ECN {
	if sent == ippacket.CE || sent == ippacket.NotECT && arrived == ippacket.NotECT {
		return ippacket.NotECT
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case sent == ippacket.NotECT:
		m.forgeryEndTime = now.Add(forgeryMemory)
	case arrived == ippacket.NotECT:
		m.clearingEndTime = now.Add(ArrivalWindow)
	case arrived == ippacket.CE:
		if m.markRunLength == 0 {
			m.markRunStartTime = now
		}
		m.markRunLength++
		m.isMarkingAll, m.clearingEndTime = m.markRunLength >= minMarkRunLength && now.Sub(m.markRunStartTime) >= minMarkRunDuration, 0
	default:
		m.markRunLength, m.isMarkingAll, m.clearingEndTime = 0, false, 0
	}
	if m.isMarkingAll || now < m.forgeryEndTime {
		return ippacket.NotECT
	}
	return arrived
}

// IsInvalid reports whether the path sets or clears the field, so that its queues must drop instead of marking.
func (m *ECNMonitor) IsInvalid(now mesh.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isMarkingAll || now < max(m.forgeryEndTime, m.clearingEndTime)
}
