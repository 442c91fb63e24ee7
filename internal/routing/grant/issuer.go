package grant

import (
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// requestLifetime is how long a request waits without a renewal. Its flows have then left by themselves, or their path has recovered.
const requestLifetime = renewalInterval + answerTimeout

// Issuer answers the requests of the peers of one shard.
type Issuer struct {
	shardIndex int
	ramp       *Ramp
	sender     Sender
	// IsCopied reports whether the load of site and priority has a standby, or waits for one. A request that crossed the notice
	// of that would count the load twice. IsCopied may be nil.
	IsCopied func(now mesh.Time, site mesh.SiteID, priority int) bool

	requestsBySite map[mesh.SiteID]*request
	requests       []*request // in order of arrival
	buffer         []byte
}

// request holds the demands of one site that have not been granted.
type request struct {
	wire.GrantRequest
	path        mesh.Path
	arrivalTime mesh.Time
	demandTimes [mesh.PriorityCount]mesh.Time // when each was last stated
	// lastGrantTime spaces the grants, because each replaces the one before.
	lastGrantTime mesh.Time
}

// NewIssuer returns the Issuer of the shard at shardIndex. All shards of a gateway share ramp.
func NewIssuer(ramp *Ramp, shardIndex int, sender Sender) *Issuer {
	return &Issuer{shardIndex: shardIndex, ramp: ramp, sender: sender, requestsBySite: map[mesh.SiteID]*request{}}
}

// HandleRequest answers a wire.MessageGrantRequest at once. What it cannot grant yet waits for a Tick.
func (i *Issuer) HandleRequest(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	received, err := wire.ParseGrantRequest(message)
	if err != nil || now.Sub(arrivalTime) >= requestLifetime {
		return
	}
	waiting := i.requestsBySite[path.Site]
	if waiting == nil {
		waiting = &request{}
		i.requestsBySite[path.Site], i.requests = waiting, append(i.requests, waiting)
	}
	waiting.SendTime, waiting.path, waiting.arrivalTime = received.SendTime, path, arrivalTime
	for priority, demand := range received.Demands {
		if demand.Uplinks != 0 {
			waiting.Demands[priority], waiting.demandTimes[priority] = demand, arrivalTime
		}
	}
	if i.expireDemands(now, waiting); !i.serveRequest(now, waiting) {
		i.sendGrant(now, waiting, wire.Grant{})
	}
}

// Tick passes the shard's measurements to the ramp, and grants what that has room for.
func (i *Issuer) Tick(now mesh.Time, queues *[mesh.MaxUplinks]Queue) {
	i.ramp.setQueues(now, i.shardIndex, queues)
	if len(i.requests) == 0 {
		return
	}
	for _, waiting := range i.requests {
		i.expireDemands(now, waiting)
	}
	for priority := range mesh.PriorityCount {
		i.ramp.setBacklog(i.shardIndex, i.findBacklog())
		for _, waiting := range i.requests {
			if waiting.findFirstPriority() == priority && waiting.lastGrantTime != now {
				i.serveRequest(now, waiting)
			}
		}
	}
	i.requests = slices.DeleteFunc(i.requests, func(waiting *request) bool {
		isFinished := waiting.findFirstPriority() == mesh.PriorityCount
		if isFinished {
			delete(i.requestsBySite, waiting.path.Site)
		}
		return isFinished
	})
	i.ramp.setBacklog(i.shardIndex, i.findBacklog())
}

func (i *Issuer) findBacklog() (result backlog) {
	for _, waiting := range i.requests {
		for priority, demand := range waiting.Demands {
			result[priority] |= demand.Uplinks
		}
	}
	return result
}

func (i *Issuer) expireDemands(now mesh.Time, waiting *request) {
	for priority, demandTime := range waiting.demandTimes {
		demand := &waiting.Demands[priority]
		if now.Sub(demandTime) >= requestLifetime || demand.Uplinks != 0 && i.IsCopied != nil && i.IsCopied(now, waiting.path.Site, priority) {
			*demand = wire.Demand{}
		}
	}
}

// findFirstPriority returns the highest priority that waits, or mesh.PriorityCount.
func (r *request) findFirstPriority() (priority int) {
	for priority < mesh.PriorityCount && r.Demands[priority].Uplinks == 0 {
		priority++
	}
	return priority
}

// serveRequest grants the demands of waiting in order of priority, as far as one uplink has room, and reports whether it granted any.
func (i *Issuer) serveRequest(now mesh.Time, waiting *request) bool {
	granted, uplinks := wire.Grant{}, mesh.AllUplinks
	for priority := waiting.findFirstPriority(); priority < mesh.PriorityCount; priority = waiting.findFirstPriority() {
		demand := &waiting.Demands[priority]
		restricted := *demand
		restricted.Uplinks &= uplinks
		reserved := i.ramp.reserve(now, priority, restricted)
		if reserved.fraction == 0 {
			break
		}
		lowestHash := float64(demand.LowestHash)
		level := priority*wire.GrantLevelsPerPriority + int(math.Ceil(lowestHash+(wire.GrantLevelsPerPriority-lowestHash)*reserved.fraction))
		granted = wire.Grant{Age: now.Sub(reserved.oldestTime), Uplink: reserved.uplink, Level: wire.GrantLevel(level)}
		// The sender asks for the rest of a demand once it has used this part. Parts that it is not ready to use would otherwise add up.
		*demand, uplinks = wire.Demand{}, mesh.UplinkSet(0).With(reserved.uplink, true)
		if reserved.fraction < 1 {
			break
		}
	}
	if granted.Level == 0 {
		return false
	}
	waiting.lastGrantTime = now
	i.sendGrant(now, waiting, granted)
	return true
}

func (i *Issuer) sendGrant(now mesh.Time, waiting *request, granted wire.Grant) {
	granted.RequestTime, granted.HoldTime = waiting.SendTime, max(now.Sub(waiting.arrivalTime), 0)
	i.buffer = granted.Append(i.buffer[:0])
	i.sender.Send(now, waiting.path, mesh.Urgent, i.buffer)
}
