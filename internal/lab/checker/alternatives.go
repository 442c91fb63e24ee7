package checker

import (
	"slices"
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
// The ground truth does not model mappings, so a tunnel into a NAT counts only while the history shows its deliveries.
func (c *checker) isOpen(source mesh.SiteID, path mesh.Path, instant time.Duration) bool {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	return !slices.ContainsFunc(tunnels[:tunnelCount], func(tunnel underlay.Tunnel) bool {
		if !c.model.Topology.Uplink(tunnel.To).NAT {
			return false
		}
		_, arrivalTime := c.model.FindLastDelivery(tunnel, instant)
		return instant-arrivalTime > mesh.MaxMeasurementAge
	})
}
