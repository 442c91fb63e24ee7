package grant

import (
	"cmp"
	"maps"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// answerTimeout covers a round trip between continents. A request without an answer is then repeated once.
	answerTimeout = 250 * time.Millisecond
	// renewalInterval is the period of the requests for load that keeps waiting. It makes up for a lost grant.
	renewalInterval = 600 * time.Millisecond
	// A grant applies for useTimeout and one tick after it arrives, because the ramp expects its load within arrivalDelay.
	useTimeout = 120 * time.Millisecond
	// maxTransitTime bounds the round trip of a request and its grant, without the hold time.
	maxTransitTime = time.Second
	// holdingLifetime outlasts a request and its grant.
	holdingLifetime = requestLifetime + maxTransitTime
)

// Peers sends messages to other sites, and knows their releases.
type Peers interface {
	Sender
	GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel
}

// Holder requests grants for the flows that the local site owns, and keeps them. A nil Holder has none.
type Holder struct {
	peers         Peers
	config        *config.Config
	grantLifetime time.Duration
	holdings      map[mesh.SiteID]*holding
	unsent        []*holding
	buffer        []byte
}

// holding is the exchange with one site.
type holding struct {
	// next is the request that SendRequests sends on path. It has a demand only while the holding is in Holder.unsent.
	next wire.GrantRequest
	path mesh.Path

	// requested holds by priority the uplinks that requests have named since its last grant.
	requested   [mesh.PriorityCount]mesh.UplinkSet
	requestTime mesh.Time
	// unansweredTime is when the first request since the latest answer was sent, or 0.
	unansweredTime mesh.Time

	grant       Grant
	sendTime    mesh.Time // of grant, or earlier
	arrivalTime mesh.Time
}

// NewHolder returns a Holder without grants.
func NewHolder(peers Peers, active *config.Config, tickInterval time.Duration) *Holder {
	return &Holder{peers: peers, config: active, grantLifetime: useTimeout + tickInterval, holdings: map[mesh.SiteID]*holding{}}
}

// SetConfig activates next. An uplink's index may now mean another.
func (h *Holder) SetConfig(next *config.Config) {
	if h == nil {
		return
	}
	if !next.SharesInventory(h.config) {
		clear(h.holdings)
	}
	h.config = next
}

// GetGrant returns what site admits at now.
func (h *Holder) GetGrant(now mesh.Time, site mesh.SiteID) Grant {
	if h == nil || !h.config.MayHaveManyPeers(site) {
		return Grant{}
	}
	held := h.holdings[site]
	switch {
	case held == nil && h.peers.GetMaxFeatureLevel(site) < minFeatureLevel:
		return Grant{}
	case held == nil:
		return Grant{State: StateWaiting}
	case held.grant.State == StateGranted && now.Sub(held.arrivalTime) < h.grantLifetime && now.Sub(held.grant.OldestTime) < mesh.MaxMeasurementAge:
		return held.grant
	case held.unansweredTime != 0 && now.Sub(held.unansweredTime) >= 2*answerTimeout:
		return Grant{}
	}
	return Grant{State: StateWaiting}
}

// IsRequestDue reports whether load of priority that waits for a grant on uplinks of site should be passed to AddDemand now.
func (h *Holder) IsRequestDue(now mesh.Time, site mesh.SiteID, priority int, uplinks mesh.UplinkSet) bool {
	if h == nil {
		return false
	}
	held := h.holdings[site]
	switch {
	case held == nil:
		return h.GetGrant(now, site).State == StateWaiting
	case held.hasUnsentDemand() || uplinks&^held.requested[priority] != 0:
		return true
	case held.unansweredTime != 0:
		return now.Sub(held.requestTime) >= answerTimeout
	}
	return now.Sub(held.requestTime) >= renewalInterval
}

func (h *holding) hasUnsentDemand() bool { return h.next.Demands != [mesh.PriorityCount]wire.Demand{} }

// AddDemand adds flows of priority to the next request to path.Site. That travels on the first such path.
func (h *Holder) AddDemand(path mesh.Path, priority int, added wire.Demand) {
	held := h.holdings[path.Site]
	if held == nil {
		held = &holding{}
		h.holdings[path.Site] = held
	}
	if !held.hasUnsentDemand() {
		held.path, h.unsent = path, append(h.unsent, held)
	}
	held.requested[priority] |= added.Uplinks
	demand := &held.next.Demands[priority]
	if demand.Uplinks == 0 {
		*demand = added
		return
	}
	// Flows that cannot use the granted uplink ask again once the others have left.
	demand.Uplinks, demand.Alternatives = cmp.Or(demand.Uplinks&added.Uplinks, demand.Uplinks), demand.Alternatives|added.Alternatives
	demand.Rate, demand.FlowCount = demand.Rate+added.Rate, demand.FlowCount+added.FlowCount
	demand.LowestHash = min(demand.LowestHash, added.LowestHash)
}

// SendRequests sends one request to each site that has had a call of AddDemand.
func (h *Holder) SendRequests(now mesh.Time) {
	if h == nil {
		return
	}
	for _, held := range h.unsent {
		held.next.SendTime = wire.NewTimestamp(now)
		h.buffer = held.next.Append(h.buffer[:0])
		h.peers.Send(now, held.path, mesh.Urgent, h.buffer)
		held.next, held.requestTime, held.unansweredTime = wire.GrantRequest{}, now, cmp.Or(held.unansweredTime, now)
	}
	h.unsent = h.unsent[:0]
	maps.DeleteFunc(h.holdings, func(_ mesh.SiteID, held *holding) bool { return now.Sub(held.requestTime) >= holdingLifetime })
}

// HandleGrant processes a wire.MessageGrant of site, and reports whether it admits load. It ignores one that answers no recent request.
func (h *Holder) HandleGrant(now mesh.Time, site mesh.SiteID, message []byte) (isAdmitting bool) {
	if h == nil {
		return false
	}
	held := h.holdings[site]
	received, err := wire.ParseGrant(message)
	// The echo bounds the time in transit and in a socket buffer without a comparison of two clocks (P4).
	sendTime := received.RequestTime.Expand(now).Add(received.HoldTime)
	if err != nil || held == nil || sendTime > now || sendTime < held.sendTime || now.Sub(sendTime) >= maxTransitTime {
		return false
	}
	held.unansweredTime = 0
	if received.Level == 0 {
		return false
	}
	clear(held.requested[:min((received.Level-1)/wire.GrantLevelsPerPriority+1, mesh.PriorityCount)])
	held.sendTime, held.arrivalTime = sendTime, now
	held.grant = Grant{State: StateGranted, Uplink: received.Uplink, Level: received.Level, OldestTime: sendTime.Add(-received.Age)}
	return true
}
