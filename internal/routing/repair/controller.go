// Package repair decides when and how the data plane repairs the loss of a path in place.
//
// The receiver of each direction measures its loss, and grants repair unless congestion explains that (inbound.go). The sender turns the
// grant into a method for each policy, from the policy's SLA and the bytes that each method costs (method.go), for as long as
// the receiver renews it (outbound.go).
//
// Repair changes no path, and the samples of a path count its packets before repair. So path selection does not read this package.
// It does no I/O and no locking.
package repair

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// minFeatureLevel is the lowest that a peer must support to be sent a grant.
	minFeatureLevel config.FeatureLevel = 5
	// A grant lasts for grantLifetime. Under measured loss it is renewed every lossyRenewalInterval, because renewals are lost too.
	grantLifetime                         = 3500 * time.Millisecond
	renewalInterval, lossyRenewalInterval = 3 * time.Second, time.Second
	// reviewInterval is how often the grants of paths without data are renewed, and those that have ended are deleted.
	reviewInterval = 200 * time.Millisecond
)

// Rates holds the rates of some flows in each direction, by priority.
type Rates = [mesh.PriorityCount]units.Rate

// Options configures a Controller.
type Options struct {
	Config *config.Config
	Probes *probe.Shard
	Peers  grant.Peers
	// DescribeLoss is ratecontrol.Controller.DescribeLoss.
	DescribeLoss func(now mesh.Time, path mesh.Path) ratecontrol.LossCause
	// ReserveRate reports whether a local uplink has room for rate more.
	ReserveRate func(now mesh.Time, uplink mesh.UplinkIndex, rate units.Rate) bool
	// MeasureRates returns those of the flows on path.
	MeasureRates func(path mesh.Path) Rates
}

// Controller holds the repair of both directions of the paths of one shard.
type Controller struct {
	options  Options
	repairer mesh.LossRepairer // nil while there is none

	// The slices are in order of creation, so that the messages and the data plane's calls repeat in a simulation.
	episodeIndex mesh.PathMap[episode]
	episodes     []*episode
	grantIndex   mesh.PathMap[heldGrant]
	grants       []*heldGrant
	// suspicionEndTimes holds, by local uplink of a branch, until when the loss of one of its paths makes all of them suspect.
	suspicionEndTimes [mesh.MaxUplinks]mesh.Time
	plans             map[conditions]*mesh.RepairPlan
	rates             [mesh.MaxUplinks]units.Rate
	reviewTime        mesh.Time
	buffer            []byte
}

// New returns a Controller that neither issues nor accepts grants until it has a data plane.
func New(options Options) *Controller {
	return &Controller{options: options, plans: map[conditions]*mesh.RepairPlan{}}
}

// SetDataPlane ends the repair of the previous data plane. repairer may be nil. The grants that peers hold expire by themselves.
func (c *Controller) SetDataPlane(repairer mesh.LossRepairer) {
	c.deleteGrants(func(*heldGrant) bool { return true })
	c.repairer, c.episodes, c.episodeIndex = repairer, nil, mesh.PathMap[episode]{}
}

// SetConfig activates next, whose policies apply to the running repair at once. It must follow probe.Shard.SetConfig.
func (c *Controller) SetConfig(now mesh.Time, next *config.Config) {
	previous := c.options.Config
	c.options.Config = next
	c.deleteGrants(func(held *heldGrant) bool { return held.monitor.IsRemoved() })
	if len(c.plans) == 0 || slices.EqualFunc(previous.Policies.All(), next.Policies.All(), needsSameMethod) {
		return
	}
	clear(c.plans)
	for _, held := range c.grants {
		c.applyGrant(now, held)
	}
}

// HandlePeerRestart ends the grants of the previous process of site.
func (c *Controller) HandlePeerRestart(site mesh.SiteID) {
	c.deleteGrants(func(held *heldGrant) bool { return held.monitor.Path.Site == site })
}

// Tick must be called at every tick.
func (c *Controller) Tick(now mesh.Time) {
	if now < c.reviewTime {
		return
	}
	c.reviewTime = now.Add(reviewInterval)
	c.deleteGrants(func(held *heldGrant) bool { return now >= held.expiryTime || held.monitor.IsRemoved() })
	c.reviewEpisodes(now)
	c.rates = c.sumRepairRates()
}
