package mesh

import "pathmesh.example/pathmesh/internal/units"

// MaxCopiedRate is the rate above which a flow has no second path. It admits a video call, and no transfer.
const MaxCopiedRate = 2 * units.Mbit

// SecondPath is the path that carries a copy of each packet of a flow, in both directions.
// It leads to the same site as the flow's first path. The zero value means that the flow has none.
type SecondPath struct {
	Path Path `json:"path"`
	// IsPaused means that the flow keeps the path but sends no copies. Pausing and resuming are not path changes (P5).
	IsPaused bool `json:"paused,omitempty"`
}

// Exists reports whether the flow has a second path, paused or not.
func (s SecondPath) Exists() bool { return s.Path.Site != 0 }

// IsActive reports whether copies are sent.
func (s SecondPath) IsActive() bool { return s.Exists() && !s.IsPaused }

// Reverse returns s as the remote site sees it. localSite is the site from which s is seen.
func (s SecondPath) Reverse(localSite SiteID) SecondPath {
	if s.Exists() {
		s.Path = s.Path.Reverse(localSite)
	}
	return s
}

// CopyState is what a site tells its peers about the copies that one of its uplinks may carry.
type CopyState uint8

const (
	// CopiesAccepted means that more flows may send copies on the uplink.
	CopiesAccepted CopyState = iota
	// CopiesFull means that copies take their whole share of the uplink's capacity. Those that are being sent continue.
	CopiesFull
	// CopiesCapped means that the rest of the uplink's budget is kept for outages and for policies that always have copies.
	CopiesCapped
	// CopiesRefused means that the site's data plane cannot send or discard copies, or that a metered uplink's budget is spent.
	CopiesRefused
)

// CopyStates holds the CopyState of each uplink of a site.
type CopyStates [MaxUplinks]CopyState
