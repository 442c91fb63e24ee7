package transport

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// All peers of a hub react to the same event, so whatever one may send without limit, all will one day send together.
// Each message is therefore charged to a token bucket for its receiver and its class. The buckets fill in proportion to the rate
// that the receiver advertises (capacity.go). Towards a silent hub they fill at their minimum, so silence lowers the load.

const (
	// burstDuration is the time for which an idle bucket saves tokens, beyond its budgetRule.burst.
	burstDuration = 250 * time.Millisecond
	// silentBranchRate replaces the advertised rate of a silent site that has few peers. It covers the setup of all 16 tunnels.
	silentBranchRate = 96
	// maxUnansweredMessages is what the first tests of two or three paths send.
	maxUnansweredMessages = 8
	// handshakeReserve covers one initiation on each tunnel between two sites with three uplinks.
	handshakeReserve = 9
)

// backlogThreshold is below every initial rate. A higher wire.MessageRate is a lower rate.
var backlogThreshold = wire.NewMessageRate(0.5)

// budgetRule sizes the buckets of one class.
type budgetRule struct {
	share      float64 // of the advertised rate
	minRate    float64 // in messages per second
	silentRate float64 // towards a silent hub
	burst      float64
	// Unless they are 0, these apply towards a hub with a lasting backlog. Its lateness causes such messages, which would sustain it.
	backlogRate, backlogBurst float64
}

// The minimum rates cover one failover in time. Many requests on a path prove nothing until
// another path answers, so a silent hub gets few. A window also limits transfers and bindings, so their shares are large.
var budgetRules = [mesh.ClassAgreed]budgetRule{
	mesh.ClassSample:    {share: 1, burst: 1},
	mesh.ClassFastProbe: {share: 1, burst: 2},
	mesh.ClassReport:    {share: 1, minRate: 1, silentRate: 1, burst: 4, backlogRate: 0.25, backlogBurst: 1},
	mesh.ClassSearch:    {share: 2, minRate: 3, silentRate: 3, burst: 12, backlogRate: 0.75, backlogBurst: 3},
	mesh.ClassSetup:     {share: 2, minRate: 8, silentRate: 8, burst: 24, backlogRate: 3, backlogBurst: 6},
	mesh.ClassTest:      {share: 2, minRate: 12, silentRate: 3, burst: 8, backlogRate: 3, backlogBurst: 2},
	mesh.ClassStandby:   {share: 16, minRate: 4, silentRate: 1, burst: 8, backlogRate: 0.25, backlogBurst: 1},
	mesh.ClassBinding:   {share: 16, minRate: 4, silentRate: 4, burst: 24, backlogRate: 6, backlogBurst: 6},
	mesh.ClassTransfer:  {share: 16, minRate: 32, silentRate: 32, burst: 2 * maxWindow},
	mesh.ClassVerdict:   {share: 16, minRate: 16, silentRate: 16, burst: 64},
}

// budget holds the buckets for one receiver. The zero value is full.
type budget struct {
	buckets [mesh.ClassAgreed]bucket
	// unansweredCount messages were charged since the receiver's packet at heardTime.
	unansweredCount int
	heardTime       mesh.Time
}

// isSilent reports whether p has sent nothing for longer than its schedule explains, or has ignored many messages.
func (p *peer) isSilent(now mesh.Time) bool {
	if p.current == nil {
		return true
	}
	if p.budget.heardTime != p.current.activityTime {
		p.budget.heardTime, p.budget.unansweredCount = p.current.activityTime, 0
	}
	silence := now.Sub(p.budget.heardTime)
	return silence >= maxSilence || silence >= minSilence && p.budget.unansweredCount >= maxUnansweredMessages
}

type bucket struct {
	spentCount float64
	updateTime mesh.Time
}

// hasToken reports whether a message of class may be sent to p. The local site's own rate applies too, because sending is work as well.
func (t *Transport) hasToken(now mesh.Time, p *peer, class mesh.MessageClass) bool {
	return class == mesh.ClassAgreed || t.countTokens(now, p, class) >= 1
}

func (t *Transport) countTokens(now mesh.Time, p *peer, class mesh.MessageClass) float64 {
	if p.budget == nil {
		p.budget = new(budget)
	}
	rule, b := &budgetRules[class], &p.budget.buckets[class]
	rate, burst := rule.silentRate, rule.burst
	switch isSilent := p.isSilent(now); {
	case !isSilent && rule.backlogRate > 0 && p.hasBacklog():
		rate, burst = rule.backlogRate, rule.backlogBurst
	case !isSilent:
		rate = max(rule.minRate, rule.share*min(p.advertisedRate.PerSecond(), t.capacity.rate))
	case !t.config.MayHaveManyPeers(p.site.ID):
		rate = max(rule.minRate, rule.share*min(silentBranchRate, t.capacity.rate))
	default:
		t.resetAdvertisedRate(p)
	}
	size := burst + rate*burstDuration.Seconds()
	b.spentCount = min(size, max(0, b.spentCount-rate*max(0, now.Sub(b.updateTime)).Seconds()))
	b.updateTime = max(b.updateTime, now)
	return size - b.spentCount
}

// chargeMessage takes a token if hasToken is true.
func (t *Transport) chargeMessage(now mesh.Time, p *peer, class mesh.MessageClass) bool {
	if !t.hasToken(now, p, class) {
		t.counters.RefusedMessages++
		return false
	}
	if class != mesh.ClassAgreed {
		p.budget.buckets[class].spentCount++
		p.budget.unansweredCount++
	}
	return true
}

// chargeRelay is chargeMessage for a message through relay. The setups of many sites must not starve the handshake with relay itself.
func (t *Transport) chargeRelay(now mesh.Time, relay *peer, class mesh.MessageClass) bool {
	if class == mesh.ClassSetup && relay.getInitiation() != nil && relay.isSilent(now) && t.countTokens(now, relay, class) < handshakeReserve {
		t.counters.RefusedMessages++
		return false
	}
	return t.chargeMessage(now, relay, getClassAtRelay(class))
}

// HasBudget reports whether the budgets for the site of path, and for its relay, allow a message of class.
func (t *Transport) HasBudget(now mesh.Time, path mesh.Path, class mesh.MessageClass) bool {
	p, relay := t.peers.Get(path.Site), t.peers.Get(path.Relay)
	return (p == nil || t.hasToken(now, p, class)) && (relay == nil || t.hasToken(now, relay, getClassAtRelay(class)))
}

// getClassAtRelay exempts the tests of paths in use, which their destinations' budgets bound.
// When a relay dies, every such path through it needs its own verdict within 3 s.
func getClassAtRelay(class mesh.MessageClass) mesh.MessageClass {
	if class == mesh.ClassTest {
		return mesh.ClassAgreed
	}
	return class
}

// IsBusy reports whether either end of path, or its relay, accepts fewer messages than the fastest probes on several paths.
func (t *Transport) IsBusy(path mesh.Path) bool {
	const minIdleRate = 256
	for _, site := range [...]mesh.SiteID{path.Site, path.Relay} {
		if p := t.peers.Get(site); p != nil && p.advertisedRate != 0 && p.advertisedRate.PerSecond() < minIdleRate {
			return true
		}
	}
	return t.capacity.rate < minIdleRate
}

// HasBacklog reports whether site has halved its rate so often that its backlog must have lasted for many intervals.
func (t *Transport) HasBacklog(site mesh.SiteID) bool {
	p := t.peers.Get(site)
	return p != nil && p.hasBacklog()
}

func (p *peer) hasBacklog() bool { return p.advertisedRate > backlogThreshold }

// classifyMessage returns the class of a message for which its sender states none.
func classifyMessage(messageType wire.MessageType) mesh.MessageClass {
	switch messageType {
	case wire.MessagePong, wire.MessageFragmentAck, wire.MessageFlowAck, wire.MessageGroupAck, wire.MessageLegReport, wire.MessageGrant:
		return mesh.ClassAgreed
	case wire.MessageStandbyNotice:
		return mesh.ClassStandby
	}
	return [wire.KindCount]mesh.MessageClass{
		wire.KindProbe: mesh.ClassSearch, wire.KindRequest: mesh.ClassSearch, wire.KindLegs: mesh.ClassSearch,
		wire.KindCongestion: mesh.ClassReport, wire.KindFlow: mesh.ClassBinding, wire.KindSetup: mesh.ClassSetup,
		wire.KindTransfer: mesh.ClassTransfer,
		wire.KindRelay:    mesh.ClassAgreed, // Its origin has charged it to the relay and to the destination.
	}[messageType.Kind()]
}
