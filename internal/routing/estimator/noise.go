package estimator

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The noise of an uplink is the loss that all its paths had in the older half of the window. A few more losses then show no new fault.
const (
	// Fewer losses than these are no noise.
	minNoiseLostCount = 2
	minNoisePercent   = 0.1
	// noiseLifetime is how long a result is used, so its samples must be that much younger than the window.
	noiseLifetime = 500 * time.Millisecond
	// maxNoiseBound is the lower bound that the groups of a consumer line reach by its ordinary loss, in percent.
	maxNoiseBound = 2 * backgroundLossPercent
)

func (u *uplinkGroups) updateNoise(now mesh.Time) {
	if now < u.noiseExpiryTime {
		return
	}
	totals := u.uplink.series.sumRuns(now, WindowDuration-noiseLifetime)
	packets, newer := totals.getWindow().listLossViews()[bothDirections], totals[spanCount-2].listLossViews()[bothDirections]
	// Traffic that has only just begun has no older half.
	if older := (packetSum{count: packets.count - newer.count, total: packets.total - newer.total}); older.count >= newer.count/4 {
		packets = older
	}
	u.noisePercent, u.noiseExpiryTime = 100*packets.computeMean(), now.Add(noiseLifetime)
	if packets.total < minNoiseLostCount || u.noisePercent < minNoisePercent {
		u.noisePercent = 0
	}
}

// GetNoisePercent returns the noise of a local uplink, or 0 if it has none.
func (e *Estimator) GetNoisePercent(uplink mesh.UplinkIndex) float64 {
	return e.uplinks[uplink].noisePercent
}

// NoisePercent returns the noise of the path's local uplink.
func (p *Path) NoisePercent() float64 { return p.groups.noisePercent }
