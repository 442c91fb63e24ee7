// Package grant lets a hub decide how fast the flows of its peers move onto each of its uplinks.
//
// When a trunk fails, thousands of senders have the same alternatives, and none knows what those can carry. Only their
// receiver sees the sum. So a sender states the load that waits (holder.go), and the hub admits it, highest priority first
// (issuer.go), to the uplink with the most room. That room starts small, and grows with the load that has arrived without a queue (ramp.go).
//
// A grant is one figure for one uplink: the lowest admitted priority and a share of it. It derives from the last few seconds
// alone (P4). A missing or refused grant only makes flows wait while they have time to.
//
// The package does no I/O. Only a Ramp is safe for concurrent use.
package grant

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// minFeatureLevel is the lowest that a peer must support to be sent a request.
const minFeatureLevel config.FeatureLevel = 5

// State is how far a sender's request to a site has come.
type State uint8

const (
	// StateAbsent means that the site issues no grants, or has not answered in time.
	StateAbsent State = iota
	// StateWaiting means that an answer is due, or that the site has refused the load for now.
	StateWaiting
	// StateGranted means that the site admits load.
	StateGranted
)

// Grant is what a remote site admits of the local site's flows. The zero value is absent.
type Grant struct {
	State State
	// The remaining fields are set only in StateGranted.
	Uplink     mesh.UplinkIndex // of the remote site
	Level      wire.GrantLevel
	OldestTime mesh.Time // of the samples behind it
}

// GetShare returns the share of the flows of priority that g admits, from 0 to 1. They are those whose Hash is below it.
func (g Grant) GetShare(priority int) float64 {
	return min(max(float64(g.Level)/wire.GrantLevelsPerPriority-float64(priority), 0), 1)
}

// Hash maps the ID of a flow or of a path group of site to a value in [0, 1).
// Because it is stable, a share that is applied twice moves its load once.
func Hash(site mesh.SiteID, id uint64) float64 {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio, which spreads consecutive IDs evenly
	return float64((id+uint64(site)<<20)*multiplier>>11) / (1 << 53)
}

// AddFlow adds a flow or a path group with rate and hash to demand.
func AddFlow(demand *wire.Demand, rate units.Rate, hash float64) {
	if scaledHash := uint8(hash * wire.GrantLevelsPerPriority); demand.FlowCount == 0 || scaledHash < demand.LowestHash {
		demand.LowestHash = scaledHash
	}
	demand.Rate, demand.FlowCount = demand.Rate+rate, demand.FlowCount+1
}

// Sender transmits a message once on path.
type Sender interface {
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
}
