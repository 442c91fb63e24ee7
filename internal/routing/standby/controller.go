// Package standby copies the flows of a suspect path to another tunnel, until the path answers or the flows have moved.
//
// Either end may suspect a path (package probe), and tells the other in a notice. One of them, the chooser, picks a standby for each
// priority (choose.go), and both copy to it. The chooser is the hub, if the path has one, because only a hub knows what room its
// uplinks have: its notice is also its grant. A standby is chosen at the suspicion and not before, so a healthy path costs nothing.
//
// Copies are no path change (P5), so a wrong suspicion costs only a round trip of copies. The package does no I/O and no locking.
package standby

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// minFeatureLevel is the lowest that a peer must support to be sent a notice.
	minFeatureLevel config.FeatureLevel = 5
	// bindingTimeout is how long an episode waits for the flows that the other end started on the path before it knew (P6).
	bindingTimeout = time.Second
)

// Rates holds the rates of some flows in each direction, by priority. It is positive for every priority that has flows.
type Rates = [mesh.PriorityCount]units.Rate

// Options configures a Controller.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Probes *probe.Shard
	Peers  grant.Peers
	// Ramp admits the copies while IssuesGrants returns true.
	Ramp         *grant.Ramp
	IssuesGrants func() bool
	// MeasureRates returns those of the flows whose first path is path, and that send no copies on a second path.
	MeasureRates func(path mesh.Path) Rates
}

// Controller holds the standbys of the paths of one shard.
type Controller struct {
	options Options
	copier  mesh.StandbyCopier // nil while there is none

	episodesByPath map[mesh.Path]*episode
	episodes       []*episode
	hasNewInput    bool // some episode has
	copyRates      [mesh.MaxUplinks]units.Rate
	// uses holds the standbys that a chooser has used within the dwell time, or on a path that still has flows (P5).
	uses       map[mesh.Path]*[mesh.PriorityCount]use
	memberUses map[mesh.Path]*[mesh.PriorityCount]use // likewise, for those at another member of a cluster
	receipts   map[mesh.Path]receipt
	expiryTime mesh.Time // when expired uses and receipts are next deleted
	policies   policyIndex

	reviewed []*episode
	buffer   []byte
}

// episode is the time from the suspicion of a path until it answers, or has no flows.
type episode struct {
	monitor *probe.Monitor
	probe.Suspicion
	startTime   mesh.Time
	isChooser   bool
	isRefused   bool // by the peer
	hasNewInput bool
	rates       Rates

	choice  wire.StandbyChoice
	applied [mesh.PriorityCount]mesh.Path // the standbys that the data plane has
	exchange
	memberStandbys
	candidates []candidate // as of the latest review
}

// New returns a Controller that refuses standbys until it has a data plane.
func New(options Options) *Controller {
	return &Controller{
		options: options, episodesByPath: map[mesh.Path]*episode{}, uses: map[mesh.Path]*[mesh.PriorityCount]use{}, policies: newPolicyIndex(),
		receipts: map[mesh.Path]receipt{}, memberUses: map[mesh.Path]*[mesh.PriorityCount]use{},
	}
}

// SetDataPlane ends the standbys of the previous data plane. copier may be nil.
func (c *Controller) SetDataPlane(copier mesh.StandbyCopier) {
	for _, e := range c.episodes {
		c.endEpisode(e)
	}
	c.copier, c.episodes, c.copyRates = copier, nil, [mesh.MaxUplinks]units.Rate{}
	c.options.Probes.SetSuspicionHandler(nil)
	if copier != nil {
		c.options.Probes.SetSuspicionHandler(c.handleSuspicion)
	}
}

// SetConfig activates next, whose policies apply to the running copies at once. It must follow probe.Shard.SetConfig.
func (c *Controller) SetConfig(now mesh.Time, next *config.Config) {
	c.policies.handleEdit(now, c.options.Config, next)
	c.options.Config = next
	c.deleteEndedEpisodes(now)
	for _, e := range c.episodes {
		if e.applied != [mesh.PriorityCount]mesh.Path{} {
			c.applyChoice(now, e)
		}
	}
}

func (c *Controller) handleSuspicion(now mesh.Time, monitor *probe.Monitor, suspicion probe.Suspicion) {
	e := c.episodesByPath[monitor.Path]
	if e == nil && c.options.Peers.GetMaxFeatureLevel(monitor.Path.Site) >= minFeatureLevel {
		e = c.startEpisode(now, monitor, suspicion)
	}
	if e != nil {
		e.IsShared = e.IsShared || suspicion.IsShared
	}
}

func (c *Controller) startEpisode(now mesh.Time, monitor *probe.Monitor, suspicion probe.Suspicion) *episode {
	active, local, remote := c.options.Config, c.options.Site, monitor.Path.Site
	e := &episode{monitor: monitor, Suspicion: suspicion, startTime: now, isChooser: local < remote, hasNewInput: true}
	if isHub := active.MayHaveManyPeers(local); isHub != active.MayHaveManyPeers(remote) {
		e.isChooser = isHub
	}
	c.episodesByPath[monitor.Path], c.episodes, c.hasNewInput = e, append(c.episodes, e), true
	return e
}

func (c *Controller) endEpisode(e *episode) {
	delete(c.episodesByPath, e.monitor.Path)
	if e.applied != [mesh.PriorityCount]mesh.Path{} {
		c.copier.SetStandbys(e.monitor.Path, nil)
	}
}

// hasAnswered reports whether the path has completed a round trip that began after the suspicion.
func (e *episode) hasAnswered() bool {
	return e.monitor.State() == probe.StateAlive && e.monitor.LastRoundTripTime() > e.startTime
}

// deleteEndedEpisodes ends the episodes whose path has answered or has no flows.
func (c *Controller) deleteEndedEpisodes(now mesh.Time) {
	c.episodes = slices.DeleteFunc(c.episodes, func(e *episode) bool {
		isIdle := e.rates == Rates{} && !e.monitor.CarriesFlows() && now.Sub(e.startTime) >= bindingTimeout
		hasEnded := e.hasAnswered() || isIdle || e.monitor.IsRemoved()
		if hasEnded {
			c.endEpisode(e)
		}
		return hasEnded
	})
}

// Tick reviews every episode. It must follow the tick of the probes and that of the grants.
func (c *Controller) Tick(now mesh.Time) {
	if now >= c.expiryTime {
		c.expiryTime = now.Add(mesh.MinDwellTime)
		hasExpired := func(_ mesh.Path, uses *[mesh.PriorityCount]use) bool {
			return !slices.ContainsFunc(uses[:], func(u use) bool { return u.isBinding(now) })
		}
		c.policies.expireChanges(now)
		maps.DeleteFunc(c.uses, func(path mesh.Path, uses *[mesh.PriorityCount]use) bool {
			isInUse := func(monitor *probe.Monitor) bool { return monitor.Path == path && monitor.CarriesFlows() }
			return hasExpired(path, uses) && !slices.ContainsFunc(c.options.Probes.FindPeer(path.Site).Monitors(), isInUse)
		})
		maps.DeleteFunc(c.memberUses, hasExpired)
		maps.DeleteFunc(c.receipts, func(_ mesh.Path, r receipt) bool { return !r.isCurrent(now) })
	}
	if len(c.episodes) == 0 {
		return
	}
	c.deleteEndedEpisodes(now)
	c.reviewEpisodes(now, c.episodes)
	c.copyRates = [mesh.MaxUplinks]units.Rate{}
	for _, e := range c.episodes {
		for priority, standby := range e.applied {
			if standby.Site != 0 {
				c.copyRates[standby.Local] += e.rates[priority]
			}
		}
	}
}

// Advance reviews the episodes that have had a suspicion, a notice or an answer since the previous call.
// It reports whether there were any, whose tests the probes must then send.
func (c *Controller) Advance(now mesh.Time) bool {
	if !c.hasNewInput {
		return false
	}
	c.reviewed = c.reviewed[:0]
	for _, e := range c.episodes {
		if e.hasNewInput {
			c.reviewed = append(c.reviewed, e)
		}
	}
	c.reviewEpisodes(now, c.reviewed)
	return true
}

// HandleProbe must follow each probe that arrives on path. It may be the answer for which an episode without a standby waits.
func (c *Controller) HandleProbe(path mesh.Path) {
	if len(c.episodes) == 0 {
		return
	}
	for _, monitor := range c.options.Probes.FindPeer(path.Site).Monitors() {
		if e := c.episodesByPath[monitor.Path]; e != nil && e.awaitsAnswer && !e.hasAnswered() {
			e.hasNewInput, c.hasNewInput = true, true
		}
	}
}

// reviewEpisodes serves each priority on all paths before the next.
func (c *Controller) reviewEpisodes(now mesh.Time, episodes []*episode) {
	c.hasNewInput = false
	for _, e := range episodes {
		e.hasNewInput, e.rates = false, c.options.MeasureRates(e.monitor.Path)
		c.reviewCandidates(now, e)
		c.reviewMembers(now, e)
	}
	for priority := range mesh.PriorityCount {
		for _, e := range episodes {
			if e.isChooser {
				c.chooseStandby(now, e, priority)
			}
		}
	}
	for _, e := range episodes {
		c.updateStandbys(now, e)
		c.sendNotice(now, e)
		c.testPaths(now, e)
	}
}

// HandleStall withholds the standbys whose round trip has expired during a stall, before any further flow can get one (P4).
func (c *Controller) HandleStall(now mesh.Time) {
	for _, e := range c.episodes {
		c.updateStandbys(now, e)
	}
}

func (c *Controller) updateStandbys(now mesh.Time, e *episode) {
	if c.listUsableStandbys(now, e) != e.applied {
		c.applyChoice(now, e)
	}
}

// listUsableStandbys returns the chosen standbys that have a recent round trip.
// The chooser cannot withdraw the others if all its tunnels are silent.
func (c *Controller) listUsableStandbys(now mesh.Time, e *episode) [mesh.PriorityCount]mesh.Path {
	tunnels, memberUses := cmp.Or(e.memberTunnels, e.choice.Standbys), c.memberUses[e.monitor.Path]
	for priority, tunnel := range tunnels {
		if tunnel.Site == 0 {
			continue
		}
		// The chooser does not know of a standby at another member, which its choice must not replace while that works (P5).
		replacesMember := memberUses != nil && tunnel.Site == e.monitor.Path.Site && c.isBoundToMember(now, memberUses[priority])
		if monitor := c.options.Probes.MonitorPath(tunnel); monitor == nil || !hasRecentRoundTrip(now, monitor) || replacesMember {
			tunnels[priority] = mesh.Path{}
		}
	}
	return tunnels
}

// applyChoice passes the usable standbys of e to the data plane.
func (c *Controller) applyChoice(now mesh.Time, e *episode) {
	var standbys []mesh.Standby
	e.applied = c.listUsableStandbys(now, e)
	for priority, tunnel := range e.applied {
		if tunnel.Site == 0 {
			continue
		}
		monitor := c.options.Probes.MonitorPath(tunnel)
		standby := mesh.Standby{Path: tunnel, Policies: c.policies.list(c.options.Config, priority, monitor)}
		if e.choice.Resent.Contains(priority) || tunnel.Site != e.monitor.Path.Site {
			standby.ResendTime = e.getResendTime(now, monitor)
		}
		if len(standby.Policies) > 0 {
			standbys = append(standbys, standby)
		}
	}
	c.copier.SetStandbys(e.monitor.Path, standbys)
}

// getResendTime returns when the first lost packet may have been sent: a round trip before the silence, and jitter may have delayed the
// last that arrived. The standby's round trip bounds that, because a queue's worth of duplicates would delay the packets that are missing.
func (e *episode) getResendTime(now mesh.Time, standby *probe.Monitor) mesh.Time {
	const margin = 20 * time.Millisecond
	roundTrip := min(e.monitor.RoundTrip(), standby.RoundTrip()+margin)
	return max(e.SilenceTime.Add(-roundTrip-margin), now.Add(-mesh.MaxResendDuration))
}

// FindStandby returns the standby of the flows of priority on path, or the zero Path. isWaiting means that they get one once it has room.
func (c *Controller) FindStandby(now mesh.Time, path mesh.Path, priority int) (standby mesh.Path, isWaiting bool) {
	e := c.episodesByPath[path]
	if e == nil {
		return mesh.Path{}, false
	}
	return e.applied[priority], e.choice.Waiting.Contains(priority) && now.Sub(e.startTime) < maxWaitDuration
}

// IsCopied reports whether site has flows of priority on suspect paths, and all of them have a standby or wait for one.
func (c *Controller) IsCopied(now mesh.Time, site mesh.SiteID, priority int) (isCopied bool) {
	for _, monitor := range c.options.Probes.FindPeer(site).Monitors() {
		if e := c.episodesByPath[monitor.Path]; e != nil && e.rates[priority] > 0 {
			if standby, isWaiting := c.FindStandby(now, monitor.Path, priority); standby.Site == 0 && !isWaiting {
				return false
			}
			isCopied = true
		}
	}
	return isCopied
}

// GetCopyRates returns the rate of the copies on each local uplink, in each direction, as of the latest tick.
func (c *Controller) GetCopyRates() [mesh.MaxUplinks]units.Rate { return c.copyRates }
