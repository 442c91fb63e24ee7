package standby

import (
	"cmp"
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
	probes, peer := c.options.Probes, e.monitor.Peer
	e.memberTunnels = [mesh.PriorityCount]mesh.Path{}
	hasAnswered := func(monitor *probe.Monitor) bool { return monitor.LastRoundTripTime() >= e.startTime }
	hasChosen := !e.isChooser && e.choice.Standbys != [mesh.PriorityCount]mesh.Path{}
	if peer.Site.ClusterID() == 0 || e.rates == (Rates{}) || hasChosen || slices.ContainsFunc(peer.Monitors(), hasAnswered) {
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
			if hasAnswered(monitor) && hasRecentRoundTrip(now, monitor) &&
				!probes.IsDrained(monitor) && probes.GetCopyState(monitor) != mesh.CopiesRefused {
				answered = append(answered, monitor)
			}
		}
	}
	if e.hasTestedMembers = true; now.Sub(e.startTime) < e.monitor.RoundTrip()+memberAnswerMargin {
		return
	}
	// The trunks that the flows have are known to carry them. The peers of the silent member divide its load among the others.
	countOtherTrunks := func(monitor *probe.Monitor) (count int) {
		if monitor.LocalTrunk != e.monitor.LocalTrunk || monitor.NextTrunk != e.monitor.NextTrunk {
			count++
		}
		return count
	}
	slices.SortStableFunc(answered, func(a, b *probe.Monitor) int {
		return cmp.Or(countOtherTrunks(a)-countOtherTrunks(b),
			cmp.Compare(config.HashMember(c.options.Site, a.Path.Site), config.HashMember(c.options.Site, b.Path.Site)))
	})
	uses := cmp.Or(c.memberUses[e.monitor.Path], new([mesh.PriorityCount]use))
	for priority, rate := range e.rates {
		if rate > 0 {
			e.memberTunnels[priority] = c.chooseMemberTunnel(now, priority, answered, uses[priority])
		}
		if tunnel := e.memberTunnels[priority]; tunnel.Site != 0 {
			uses[priority], c.memberUses[e.monitor.Path] = use{tunnel: tunnel, time: now}, uses
		}
	}
}

// chooseMemberTunnel returns the first of answered that the most policies of priority permit, or the zero Path.
// previous is the last such standby of those flows, which only its failure lets another replace within the dwell time (P5).
func (c *Controller) chooseMemberTunnel(now mesh.Time, priority int, answered []*probe.Monitor, previous use) (chosen mesh.Path) {
	isBound, maxPolicyCount := c.isBoundToMember(now, previous), 0
	for _, monitor := range answered {
		policyCount := len(c.policies.list(c.options.Config, priority, monitor))
		if policyCount > maxPolicyCount && (!isBound || monitor.Path == previous.tunnel) {
			chosen, maxPolicyCount = monitor.Path, policyCount
		}
	}
	return chosen
}

// isBoundToMember reports whether previous, a standby at another member, has carried copies within the dwell time and is not down.
func (c *Controller) isBoundToMember(now mesh.Time, previous use) bool {
	if !previous.isBinding(now) {
		return false
	}
	monitor := c.options.Probes.MonitorPath(previous.tunnel)
	return monitor != nil && monitor.State() < probe.StateDown
}
