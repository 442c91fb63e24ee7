package gossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// State tells whether the active version is at least as new as every version that this gateway ever applied.
type State uint8

const (
	// StateCatchingUp means that the gateway makes no decisions. After a reboot it is asking its peers.
	// With lost data it waits for a quorum read, however long that takes, because all its peers may lag.
	StateCatchingUp State = iota
	// StateProvisional means that the gateway routes without a quorum read, after a reboot or on an
	// operator's command. It reports no applied version.
	StateProvisional
	// StateConfirmed means that the gateway has not moved back. It is final.
	StateConfirmed
)

// String returns the name that the API and the CLI use.
func (s State) String() string { return [...]string{"catching_up", "provisional", "confirmed"}[s] }

const (
	queryInterval = 500 * time.Millisecond
	// queryDelayPerSite bounds the back-off of queries, so that the replicas' load does not grow with the mesh up to 3,000 sites.
	queryDelayPerSite = 4 * time.Millisecond
	maxQueryDelay     = 12 * time.Second
	// replicaSilence is the gap between a replica's probes after which it may have restarted, or missed a query.
	replicaSilence = 3 * time.Second

	// A rebooted gateway waits peerAnswerTimeout for reports of a newer version: a handshake, a query and one retry.
	// It waits until pullAnswerTimeout for that version's transfer to begin, which leaves a probe time within 2 s.
	peerAnswerTimeout = time.Second
	pullAnswerTimeout = 1500 * time.Millisecond
	// maxCatchUpTime keeps a peer that announces transfers, but never completes one, from stopping a rebooted site.
	maxCatchUpTime = 20 * time.Second
	// After a stall of stallThreshold, the answers are still in the socket buffer, so those waits start again.
	stallThreshold = time.Second
	// peerQueryCount is the number of relays, and of random sites, that a gateway asks if no site has answered.
	peerQueryCount = 4
)

// ErrNotLost is the result of AcceptLocalVersion on a gateway that does not wait for a quorum read.
var ErrNotLost = errors.New("this gateway does not wait for a quorum: its data is not lost, or was already accepted")

type confirmationState struct {
	state      State
	lossReason string // "" unless the data is lost
	isSaving   bool   // the executor is recording the next state

	nonce           uint64
	quorumVersion   uint64 // the lowest that a quorum read since the start, or 0
	hasReport       bool
	startTime       mesh.Time
	lastAdvanceTime mesh.Time
	nextQueryTime   mesh.Time
	queryRound      int
	probeTimes      [wire.ReplicaCount]mesh.Time // of each replica's last probe
}

// State returns the confirmation state.
func (g *Gossip) State() State { return g.confirmation.state }

// DescribeWait returns why the gateway is in StateCatchingUp, or "" in any other state.
func (g *Gossip) DescribeWait() string {
	c := &g.confirmation
	switch {
	case c.state != StateCatchingUp:
		return ""
	case c.lossReason == "":
		return "catching up with the configuration after a reboot"
	case g.upgradeError != nil:
		return fmt.Sprintf("the configuration data is lost or new (%s): %v", c.lossReason, g.upgradeError)
	case c.quorumVersion != 0:
		return fmt.Sprintf("the configuration data is lost or new (%s): catching up with version %d", c.lossReason, c.quorumVersion)
	}
	description := fmt.Sprintf("the configuration data is lost or new (%s): waiting for a quorum of the replicas; "+
		"`pathmesh accept-local-version` routes on version %d without one", c.lossReason, g.current.config.Version)
	if g.current.config.Version == 1 {
		description += "; a new mesh needs `pathmesh replica found` once, on any replica"
	}
	return description
}

// AcceptLocalVersion makes a gateway with lost data route on the version that it holds, as after a reboot.
// That version may be older than one that it applied before. onResult may be called before AcceptLocalVersion returns.
func (g *Gossip) AcceptLocalVersion(now mesh.Time, onResult func(now mesh.Time, err error)) {
	if g.confirmation.lossReason == "" {
		onResult(now, ErrNotLost)
		return
	}
	g.options.Logger.Warn("an operator accepted the local version without a quorum", "version", g.current.config.Version)
	g.saveState(StateProvisional, func(now mesh.Time) { onResult(now, nil) })
}

func (g *Gossip) initConfirmation(now mesh.Time, lossReason string, isMarked bool) {
	if lossReason == "" && isMarked {
		g.confirmation.state = StateConfirmed
		return
	}
	g.confirmation = confirmationState{lossReason: lossReason, nonce: g.options.Random.Uint64() | 1, startTime: now, lastAdvanceTime: now}
	g.options.Logger.Info(g.DescribeWait())
}

// recordReport keeps the lowest quorum version, so that a stream of edits cannot postpone confirmation.
func (g *Gossip) recordReport(site mesh.SiteID, report *wire.VersionReport) {
	c := &g.confirmation
	c.hasReport = true
	isQuorumRead := c.state != StateConfirmed && report.Nonce == c.nonce && g.current.config.IsReplica(site)
	if isQuorumRead && (c.quorumVersion == 0 || report.Version < c.quorumVersion) {
		c.quorumVersion = report.Version
	}
}

// queryReturningReplica queries site at once if it is a replica whose probes have just begun, whatever the back-off.
func (g *Gossip) queryReturningReplica(now mesh.Time, site mesh.SiteID) {
	c := &g.confirmation
	index := slices.Index(g.current.config.Replicas(), site)
	if c.state == StateConfirmed || index < 0 {
		return
	}
	if c.probeTimes[index] == 0 || now.Sub(c.probeTimes[index]) >= replicaSilence {
		g.querySites(now, []mesh.SiteID{site}, c.nonce)
	}
	c.probeTimes[index] = now
}

func (g *Gossip) advanceConfirmation(now mesh.Time) {
	c := &g.confirmation
	if c.state == StateConfirmed {
		return
	}
	if now.Sub(c.lastAdvanceTime) > stallThreshold {
		c.startTime = now
	}
	c.lastAdvanceTime = now
	if c.quorumVersion != 0 && g.current.config.Version >= c.quorumVersion && !c.isSaving {
		g.saveState(StateConfirmed, func(mesh.Time) {})
	}
	if c.state == StateCatchingUp && c.lossReason == "" && g.hasAskedPeers(now) {
		g.setState(now, StateProvisional)
	}
	if now >= c.nextQueryTime {
		g.requestReports(now)
	}
}

// hasAskedPeers reports whether a rebooted gateway holds the newest version that its peers can give it.
func (g *Gossip) hasAskedPeers(now mesh.Time) bool {
	elapsedTime := now.Sub(g.confirmation.startTime)
	switch {
	case g.isTransferring(now):
		return elapsedTime >= maxCatchUpTime
	case g.isCatchingUp(now):
		return elapsedTime >= pullAnswerTimeout
	}
	return elapsedTime >= peerAnswerTimeout
}

// saveState enters state once the disk records it, so that a gateway that has routed also routes after a reboot.
// A failed write costs a quorum read after the next start, and does not stop the site now.
func (g *Gossip) saveState(state State, onSaved func(now mesh.Time)) {
	c, disk, wasLost := &g.confirmation, g.disk, g.confirmation.lossReason != ""
	c.isSaving = true
	g.options.Executor.Submit(func() error { return disk.saveConfirmation(wasLost, state == StateConfirmed) }, func(now mesh.Time, err error) {
		g.logWriteError(now, err)
		c.isSaving, c.lossReason = false, ""
		if state > c.state {
			g.setState(now, state)
		}
		onSaved(now)
	})
}

// requestReports queries two replicas at first, and then all. A rebooted gateway also asks the sites that it can reach without them.
func (g *Gossip) requestReports(now mesh.Time) {
	c, active := &g.confirmation, g.current.config
	// The whole mesh may be starting at once, and its queries must not keep the replicas from starting.
	maxDelay := min(2*now.Sub(c.startTime), time.Duration(active.InstalledSiteCount())*queryDelayPerSite, maxQueryDelay)
	c.nextQueryTime = now.Add(queryInterval + maxDelay/2 + time.Duration(g.options.Random.Int64N(int64(maxDelay/2)+1)))
	sites := slices.Clone(active.Replicas())
	if c.queryRound == 0 {
		sites = g.sampleSites(sites, 2)
	}
	if c.state == StateCatchingUp && c.lossReason == "" {
		sites = append(sites, active.HomeRelays(g.options.Site)...)
		if c.queryRound > 0 && !c.hasReport {
			sites = append(sites, g.sampleSites(active.Relays(), peerQueryCount)...)
			for range peerQueryCount {
				sites = append(sites, g.drawSite())
			}
		}
	}
	c.queryRound++
	g.querySites(now, sites, c.nonce)
}

// querySites sends a VersionQuery to each distinct element of sites, which it sorts.
func (g *Gossip) querySites(now mesh.Time, sites []mesh.SiteID, nonce uint64) {
	query := wire.EncodeConfigMessage(&wire.VersionQuery{Version: g.current.config.Version, Nonce: nonce})
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		if g.isRemoteSite(site) || nonce != 0 && site == g.options.Site { // the local replica may be the leader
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
