package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// queryInterval is the interval at which an unfinished call asks all replicas for the leader.
	queryInterval = 100 * time.Millisecond
	// A call ends at requestTimeout unless a request is unanswered. It can then no longer be refused, so it goes on until
	// replyTimeout, and sends the request to each new leader: one that cannot receive takes over a second to step down.
	requestTimeout = 2500 * time.Millisecond
	replyTimeout   = 4500 * time.Millisecond
	// readRetryInterval is the time after which an unanswered read is sent to another replica.
	readRetryInterval = time.Second
	// forwardDelay is the time after which an unanswered edit is also sent through a follower. It exceeds an intercontinental commit.
	forwardDelay = time.Second
	// statusTimeout is the time after which a replica that sent no status counts as unreachable.
	statusTimeout      = 1500 * time.Millisecond
	maxConcurrentCalls = 1024
)

// call is one operation on the replica group. It first queries all replicas, and sends its
// request only once one of them answers. So on the minority side of a split an edit never
// leaves its gateway, which can therefore refuse it.
type call struct {
	// selectTarget returns the site to send a request to, given the status of one replica, or 0.
	selectTarget func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) mesh.SiteID
	newRequest   func(requestID uint64, status *wire.ReplicaStatus) wire.ConfigMessage
	// newForwardedRequest returns a request for site to forward to the leader, or nil if none is due. It is nil for reads.
	newForwardedRequest func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) *wire.ForwardedEdit
	// onReply is called once. The code is wire.ReplyUnavailable after a timeout.
	onReply func(now mesh.Time, reply *wire.ReplicaReply)

	query           wire.ReplicaQuery
	startTime       mesh.Time
	nextQueryTime   mesh.Time
	lastRequestTime mesh.Time
	statuses        [wire.ReplicaCount]*wire.ReplicaStatus
	unanswered      []sentRequest
	lastReason      string // of the last wire.ReplyUnavailable
	// isForwarded means that a wire.ForwardedEdit was sent, which may be proposed even after a wire.ReplyUnavailable.
	isForwarded bool
}

type sentRequest struct {
	id, term uint64
}

// isStatusQuery reports whether the call only collects statuses.
func (c *call) isStatusQuery() bool { return c.newRequest == nil }

func (c *call) getTimeout() time.Duration {
	switch {
	case c.isStatusQuery():
		return statusTimeout
	case len(c.unanswered) > 0 || c.isForwarded:
		return replyTimeout
	}
	return requestTimeout
}

// client runs calls from this gateway to the replica group.
type client struct {
	network  gossip.Network
	random   *rand.Rand
	versions *gossip.Gossip
	calls    []*call
}

func (c *client) startCall(now mesh.Time, next *call) {
	if len(c.calls) >= maxConcurrentCalls {
		next.onReply(now,
			&wire.ReplicaReply{Reason: fmt.Sprintf("%d requests to the replicas are already in progress on this gateway", maxConcurrentCalls)})
		return
	}
	next.query.RequestID, next.startTime = c.drawRequestID(), now
	c.calls = append(c.calls, next)
	c.sendQueries(now, next)
}

func (c *client) drawRequestID() uint64 { return c.random.Uint64() | 1 }

func (c *client) sendQueries(now mesh.Time, active *call) {
	active.nextQueryTime = now.Add(queryInterval)
	query := wire.EncodeConfigMessage(&active.query)
	for _, site := range c.versions.Config().Replicas() {
		c.network.SendToSite(now, site, mesh.Urgent, query)
	}
}

func (c *client) advance(now mesh.Time) {
	for _, active := range slices.Clone(c.calls) {
		switch {
		case now.Sub(active.startTime) >= active.getTimeout():
			c.finishCall(now, active, &wire.ReplicaReply{Code: wire.ReplyUnavailable, Reason: c.describeTimeout(active)})
		case now >= active.nextQueryTime:
			c.sendQueries(now, active)
		}
	}
}

func (c *client) finishCall(now mesh.Time, finished *call, reply *wire.ReplicaReply) {
	c.calls = slices.DeleteFunc(c.calls, func(active *call) bool { return active == finished })
	finished.onReply(now, reply)
}

// handleMessage reports whether message is of a kind that replicas send to clients.
func (c *client) handleMessage(now mesh.Time, site mesh.SiteID, message wire.ConfigMessage) bool {
	replicaIndex := slices.Index(c.versions.Config().Replicas(), site)
	if replicaIndex < 0 {
		return false
	}
	switch message := message.(type) {
	case *wire.ReplicaStatus:
		if index := slices.IndexFunc(c.calls, func(active *call) bool { return active.query.RequestID == message.RequestID }); index >= 0 {
			c.calls[index].statuses[replicaIndex] = message
			c.handleStatus(now, c.calls[index], site, message)
		}
		return message.RequestID != 0
	case *wire.ReplicaReply:
		c.handleReply(now, message)
		return true
	}
	return false
}

func (c *client) handleStatus(now mesh.Time, active *call, site mesh.SiteID, status *wire.ReplicaStatus) {
	if active.isStatusQuery() {
		if !slices.Contains(active.statuses[:], nil) {
			c.finishCall(now, active, &wire.ReplicaReply{Code: wire.ReplyOK})
		}
		return
	}
	isRetryEarly := active.lastReason != "" && now.Sub(active.lastRequestTime) < queryInterval
	if isRetryEarly || now.Sub(active.startTime) >= active.getTimeout() {
		return
	}
	if target := active.selectTarget(now, site, status); target != 0 {
		requestID := c.drawRequestID()
		c.network.SendReliable(now, target, wire.EncodeConfigMessage(active.newRequest(requestID, status)))
		active.unanswered, active.lastRequestTime = append(active.unanswered, sentRequest{requestID, status.Term}), now
		active.query.PrecedesEdit = false
	} else if active.newForwardedRequest != nil {
		c.forwardRequest(now, active, site, status)
	}
}

func (c *client) forwardRequest(now mesh.Time, active *call, follower mesh.SiteID, status *wire.ReplicaStatus) {
	message := active.newForwardedRequest(now, follower, status)
	if message == nil {
		return
	}
	message.Request.RequestID = c.drawRequestID()
	c.network.SendReliable(now, follower, wire.EncodeConfigMessage(message))
	active.unanswered, active.lastRequestTime = append(active.unanswered, sentRequest{message.Request.RequestID, status.Term}), now
	active.isForwarded = true
}

func (c *client) handleReply(now mesh.Time, reply *wire.ReplicaReply) {
	for _, active := range c.calls {
		index := slices.IndexFunc(active.unanswered, func(request sentRequest) bool { return request.id == reply.RequestID })
		switch {
		case index < 0:
			continue
		case reply.Code == wire.ReplyUnavailable,
			reply.Code == wire.ReplyOnlyCopyInvalid && (len(active.unanswered) > 1 || active.isForwarded): // another copy exists by now
			active.unanswered, active.lastReason = slices.Delete(active.unanswered, index, index+1), reply.Reason
		default:
			c.finishCall(now, active, reply)
		}
		return
	}
}

func (c *client) describeTimeout(expired *call) string {
	switch {
	case len(expired.unanswered) > 0 && expired.lastReason != "":
		return "the replicas did not answer in time; the last answer was: " + expired.lastReason
	case len(expired.unanswered) > 0:
		return "the replicas did not answer in time"
	case expired.lastReason != "":
		return expired.lastReason
	}
	var faults []string
	var detail string
	for _, status := range c.listStatuses(expired) {
		if status.Phase != ReplicaVoter {
			faults = append(faults, fmt.Sprintf("%s is %v", status.Name, status.Phase))
		}
		if status.Detail != "" {
			detail = fmt.Sprintf("; %s: %s", status.Name, status.Detail)
		}
	}
	if len(faults) == 0 {
		return "no quorum: the replicas have elected no leader"
	}
	return "no quorum: " + strings.Join(faults, ", ") + detail
}
