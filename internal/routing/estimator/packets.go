package estimator

import "pathmesh.example/pathmesh/internal/mesh"

// CountOwnPackets returns the packets of both directions of this path within the window, and how many of them were lost.
// Unlike Estimate, it inherits nothing from the risk groups, so the counts of different paths are independent evidence.
func (p *Path) CountOwnPackets(now mesh.Time) (packetCount, lostCount float64) {
	pathRuns := p.series.sumRuns(now, WindowDuration)
	for _, packets := range pathRuns.getWindow().loss {
		packetCount, lostCount = packetCount+float64(packets.count), lostCount+float64(max(packets.total, 0))
	}
	return packetCount, lostCount
}
