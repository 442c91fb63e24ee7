package history

import (
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxPooledPacketCount limits the weight of one path, so that a busy one does not speak for its uplink.
	maxPooledPacketCount = 100
	// A sample that should have lost minExpectedLostCount packets loses under a quarter of that in at most 4% of cases.
	minExpectedLostCount = 5
)

// lossPool sums the packets of the direct paths on one uplink. The few probes of an idle
// path mostly miss a loss of several percent, so their median cannot show that the uplink is clean.
type lossPool struct{ packetCount, lostCount float64 }

// addPath adds the packets of path if sign is 1, and removes them if it is -1.
func (p *lossPool) addPath(path *gateway.PathQuality, sign float64) {
	weight := sign * maxPooledPacketCount / max(path.PacketCount, maxPooledPacketCount)
	p.packetCount += weight * path.PacketCount
	p.lostCount += weight * path.LostCount
}

// lossEvidence compares, over one breach, what the other paths on an uplink lost with what they would have lost at the breach's rate.
type lossEvidence struct{ lostCount, expectedLostCount float64 }

// addWindow adds the pool of the uplink of path. Calls must be diagnosisLifetime apart, so that no packet counts more than once.
func (e *lossEvidence) addWindow(others lossPool, path *gateway.PathQuality) {
	const newShare = float64(diagnosisLifetime) / float64(mesh.MaxMeasurementAge)
	if !path.Path.IsRelayed() {
		others.addPath(path, -1)
	}
	e.lostCount += newShare * others.lostCount
	e.expectedLostCount += newShare * others.packetCount * path.LostCount / max(path.PacketCount, 1)
}

// excludesUplink reports whether the other paths had enough packets to show the loss, and did not show it.
func (e *lossEvidence) excludesUplink() bool {
	return e.expectedLostCount >= minExpectedLostCount && e.lostCount < e.expectedLostCount/4
}
