package standby

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// A dead member of a cluster can neither choose a standby nor receive its copies. So the other end copies to another member by itself.
// Two members share no sequence numbers, and both would deliver a packet after a false suspicion. Such copies therefore need more
// than a suspicion: the member answers on no tunnel, while another answers a request that left at the same time.
// They need no grant, because they replace a load that the site has just lost.

// memberAnswerMargin is how long after its round-trip time a member may still answer. It covers the scheduling latency of a busy host.
const memberAnswerMargin = 50 * time.Millisecond

// memberStandbys is the part of an episode whose path leads to a member of a cluster.
type memberStandbys struct {
	hasTestedMembers bool
	// memberTunnels holds a tunnel to another member for each priority, while that of the episode is silent.
	memberTunnels [mesh.PriorityCount]mesh.Path
}

// reviewMembers sets e.memberTunnels. It considers only the members that this shard probes.
func (c *Controller) reviewMembers(now mesh.Time, e *episode) {
	probes, peer, previous := c.options.Probes, e.monitor.Peer, e.memberTunnels
	e.memberTunnels = [mesh.PriorityCount]mesh.Path{}
	if peer.Site.ClusterID() == 0 || e.rates == (Rates{}) || peer.LastRoundTripTime() >= e.startTime {
		return
	}
	var answered []*probe.Monitor
	for _, member := range c.options.Config.ListGateways(peer.Site.ID) {
		for _, monitor := range probes.FindPeer(member).Monitors() {
			if monitor.IsFallback() || monitor.State() >= probe.StateDown {
				continue
			}
			if !e.hasTestedMembers {
				probes.Test(now, monitor)
			}
			if monitor.LastRoundTripTime() >= e.startTime && hasRecentRoundTrip(now, monitor) &&
				!probes.IsDrained(monitor) && probes.GetCopyState(monitor) != mesh.CopiesRefused {
				answered = append(answered, monitor)
			}
		}
	}
	if e.hasTestedMembers = true; now.Sub(e.startTime) < e.monitor.RoundTrip()+memberAnswerMargin {
		return
	}
	// The peers of the silent member divide its load, and each keeps the tunnel that it has.
	slices.SortStableFunc(answered, func(a, b *probe.Monitor) int {
		return cmp.Compare(config.HashMember(c.options.Site, a.Path.Site), config.HashMember(c.options.Site, b.Path.Site))
	})
	for priority, rate := range e.rates {
		maxPolicyCount := 0
		for _, monitor := range answered {
			policyCount := len(c.policies.list(c.options.Config, priority, monitor.Attributes))
			if monitor.Path == previous[priority] {
				policyCount = math.MaxInt
			}
			if rate > 0 && policyCount > maxPolicyCount {
				e.memberTunnels[priority], maxPolicyCount = monitor.Path, policyCount
			}
		}
	}
}
