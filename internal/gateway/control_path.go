package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// SelectControlPath gives the configuration plane, which is created before the prober, the measured paths.
func (d *dispatcher) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return d.prober.SelectControlPath(now, site, attempt)
}
