package checker

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// deliversInTime reports whether a path completes at least half of its round trips, within maxDetectionTime.
func deliversInTime(quality underlay.Quality) bool {
	return groundtruth.Delivers(quality) && quality.RoundTripDelivery() >= groundtruth.MinDelivery &&
		quality.Latency() <= maxDetectionTime
}

// isOpen reports whether no NAT keeps source's first packet on path from its destination at instant.
func (c *checker) isOpen(source mesh.SiteID, path mesh.Path, instant time.Duration) bool {
	return c.findOpenTime(source, path, instant) == instant
}

// findOpenTime returns the first time, from instant on, at which source's path has passed each NAT on it.
// The ground truth does not model mappings, so a tunnel into a NAT counts only while the history shows its deliveries.
func (c *checker) findOpenTime(source mesh.SiteID, path mesh.Path, instant time.Duration) time.Duration {
	openTime := instant
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		if !c.model.Topology.Uplink(tunnel.To).NAT {
			continue
		}
		if _, arrivalTime := c.model.FindLastDelivery(tunnel, instant); instant-arrivalTime > mesh.MaxMeasurementAge {
			openTime = max(openTime, c.model.FindNextDelivery(tunnel, instant))
		}
	}
	return openTime
}
