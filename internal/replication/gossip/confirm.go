package gossip

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// State tells whether the active version is at least as new as every version that this gateway ever applied.
type State uint8

const (
	// StateCatchingUp means that the disk may be old or empty. The gateway makes no decisions yet.
	StateCatchingUp State = iota
	// StateProvisional means that no source of confirmation is reachable. The gateway routes
	// on the newest version that it can find, and reports no applied version.
	StateProvisional
	// StateConfirmed means that the gateway has not moved back. It is final.
	StateConfirmed
)

// String returns the name that the API and the CLI use.
func (s State) String() string { return [...]string{"catching_up", "provisional", "confirmed"}[s] }

const (
	queryInterval            = 500 * time.Millisecond
	provisionalQueryInterval = 2 * time.Second
	// queryDelayPerSite bounds the back-off of unanswered queries, to 12 s in a mesh of 3,000.
	queryDelayPerSite = 4 * time.Millisecond
	// quorumAnswerTimeout is the time for which only wire.AssuranceQuorum confirms. The other
	// sources can lag behind a version that this gateway applied just before it stopped.
	// It outlasts an election.
	quorumAnswerTimeout = 2 * time.Second
	// randomQueryDelay keeps a cold start free of handshakes with random sites.
	randomQueryDelay   = 3 * time.Second
	provisionalTimeout = 5 * time.Second
	// After provisionalTimeout, the mean interval between queries of random sites doubles up to
	// maxRandomQueryInterval. Each needs a handshake, and thousands of gateways can overload a relay with them.
	maxRandomQueryInterval = time.Minute
	// maxCatchUpTime keeps a source that claims a version, but never delivers it, from stopping a site.
	maxCatchUpTime = 20 * time.Second
	// assuranceLifetime bounds the wait for a version whose only holder has vanished.
	assuranceLifetime = 5 * time.Second
	// confirmedPeerQuorum is the number of confirmed peers that substitute for a proven replica.
	confirmedPeerQuorum = 3
	// After a start, or a stall of stallThreshold, a gateway gives no assurance for
	// observationTime, in which its peers' probes show it any version that it missed.
	stallThreshold  = time.Second
	observationTime = 2 * time.Second
)

type assurance struct {
	level   wire.Assurance
	version uint64
	expiry  mesh.Time
}

type confirmationState struct {
	state State

	// To obtain confirmation.
	nonce               uint64
	startTime           mesh.Time
	nextQueryTime       mesh.Time
	assurances          map[mesh.SiteID]assurance
	nextRandomQueryTime mesh.Time
	randomQueryInterval time.Duration

	// To give it.
	authority          Authority // nil unless this gateway is a replica
	lastAdvanceTime    mesh.Time
	observationEndTime mesh.Time
}

// State returns the confirmation state.
func (g *Gossip) State() State { return g.confirmation.state }

func (g *Gossip) initConfirmation(now mesh.Time, isDiskProven bool) {
	g.confirmation = confirmationState{state: StateConfirmed, lastAdvanceTime: now, observationEndTime: now.Add(observationTime)}
	if !isDiskProven {
		g.confirmation = confirmationState{
			nonce: g.options.Random.Uint64() | 1, startTime: now, assurances: map[mesh.SiteID]assurance{}, lastAdvanceTime: now,
		}
	}
}

// recordAssurance keeps a site's first answer of each level, so that a stream of edits cannot postpone confirmation.
func (g *Gossip) recordAssurance(now mesh.Time, site mesh.SiteID, report *wire.VersionReport) {
	c, level := &g.confirmation, min(report.Assurance, wire.AssuranceConfirmedPeer)
	if g.current.config.IsReplica(site) {
		level = report.Assurance
	}
	if c.state != StateConfirmed && report.Nonce == c.nonce && level > c.assurances[site].level {
		c.assurances[site] = assurance{level: level, version: report.Version, expiry: now.Add(assuranceLifetime)}
	}
}

func (g *Gossip) advanceConfirmation(now mesh.Time) {
	c := &g.confirmation
	if now.Sub(c.lastAdvanceTime) > stallThreshold {
		c.startTime, c.observationEndTime = now, now.Add(observationTime)
	}
	c.lastAdvanceTime = now
	if c.state == StateConfirmed {
		return
	}
	if !g.isCatchingUp(now) {
		maps.DeleteFunc(c.assurances, func(_ mesh.SiteID, entry assurance) bool {
			return now >= entry.expiry && entry.version > g.current.config.Version
		})
	}
	requiredVersion, hasSource := g.getRequiredVersion(now)
	switch {
	case hasSource && g.current.config.Version >= requiredVersion:
		c.assurances = nil
		g.submitWrite(g.disk.log.Mark)
		g.setState(now, StateConfirmed)
	case c.state == StateCatchingUp && (!hasSource && now.Sub(c.startTime) >= provisionalTimeout || now.Sub(c.startTime) >= maxCatchUpTime):
		g.setState(now, StateProvisional)
	case now >= c.nextQueryTime:
		g.requestAssurances(now)
	}
}

// getRequiredVersion returns the version that confirms this gateway, if enough sources have answered.
func (g *Gossip) getRequiredVersion(now mesh.Time) (version uint64, ok bool) {
	c := &g.confirmation
	var quorumVersion, highestVersion uint64
	hasProvenReplica := false
	for _, entry := range c.assurances {
		highestVersion = max(highestVersion, entry.version)
		hasProvenReplica = hasProvenReplica || entry.level == wire.AssuranceProvenReplica
		if entry.level == wire.AssuranceQuorum && (quorumVersion == 0 || entry.version < quorumVersion) {
			quorumVersion = entry.version
		}
	}
	if quorumVersion != 0 {
		return quorumVersion, true
	}
	if g.isCatchingUp(now) && now.Sub(c.startTime) < provisionalTimeout {
		highestVersion = max(highestVersion, g.current.config.Version+1) // a site that gives no assurance is ahead of the sources
	}
	hasEnoughSources := hasProvenReplica || len(c.assurances) >= confirmedPeerQuorum
	return highestVersion, hasEnoughSources && now.Sub(c.startTime) >= quorumAnswerTimeout
}

// requestAssurances queries a set of sites that widens with time: replicas, then peers and relays, then random sites.
func (g *Gossip) requestAssurances(now mesh.Time) {
	c, active := &g.confirmation, g.current.config
	c.nextQueryTime = now.Add(queryInterval)
	if c.state == StateProvisional {
		c.nextQueryTime = now.Add(provisionalQueryInterval)
	}
	// Without any answer, the whole mesh may be starting at once, and its queries must not keep the replicas from starting.
	if len(c.assurances) == 0 {
		maxDelay := min(2*now.Sub(c.startTime), time.Duration(active.SiteCount())*queryDelayPerSite)
		c.nextQueryTime = c.nextQueryTime.Add(maxDelay/2 + time.Duration(g.options.Random.Int64N(int64(maxDelay/2)+1)))
	}
	sites := g.sampleSites(active.Replicas(), 2)
	if now.Sub(c.startTime) >= queryInterval {
		sites = append(sites, g.sampleSites(g.options.Peers.AppendLivePeers(now, nil), confirmedPeerQuorum+1)...)
		sites = append(sites, g.sampleSites(active.Relays(), 1)...)
	}
	if now.Sub(c.startTime) >= quorumAnswerTimeout/2 {
		sites = append(sites, active.Replicas()...) // the first proven replica to answer may lag behind another
	}
	if g.tryRandomQuery(now) {
		sites = append(sites, g.sampleSites(active.Relays(), confirmedPeerQuorum)...)
		for range 2 * confirmedPeerQuorum {
			sites = append(sites, g.drawSite())
		}
	}
	g.querySites(now, sites, c.nonce)
}

// tryRandomQuery reports whether a query of random sites is due, and if so schedules the next.
func (g *Gossip) tryRandomQuery(now mesh.Time) bool {
	c := &g.confirmation
	if elapsed := now.Sub(c.startTime); c.state == StateCatchingUp && elapsed < provisionalTimeout {
		c.nextRandomQueryTime = now.Add(provisionalTimeout)
		return elapsed >= randomQueryDelay
	}
	if now < c.nextRandomQueryTime {
		return false
	}
	c.randomQueryInterval = min(2*max(c.randomQueryInterval, provisionalTimeout), maxRandomQueryInterval)
	c.nextRandomQueryTime = now.Add(c.randomQueryInterval/2 + time.Duration(g.options.Random.Int64N(int64(c.randomQueryInterval))))
	return true
}

// querySites sends a VersionQuery to each distinct element of sites, which it sorts.
func (g *Gossip) querySites(now mesh.Time, sites []mesh.SiteID, nonce uint64) {
	query := wire.EncodeConfigMessage(&wire.VersionQuery{Version: g.current.config.Version, Nonce: nonce})
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		if g.isRemoteSite(site) {
			g.options.Network.SendReliable(now, site, query)
		}
	}
}

func (g *Gossip) setState(now mesh.Time, state State) {
	g.confirmation.state = state
	g.options.Logger.Info("configuration state changed", "state", state.String(), "version", g.current.config.Version)
	if g.options.OnStateChange != nil {
		g.options.OnStateChange(now, state)
	}
}
