package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// peer is the outbox's state for one remote site.
type peer struct {
	site     mesh.SiteID
	isActive bool
	// queues holds the groups and mirrors first, so that no number of members delays a failover, and a join follows its group.
	queues    [2][]item
	urgency   mesh.Urgency // the highest of the queued items
	flushTime mesh.Time    // mesh.Never while the queues are empty
	// avoidsPreferred is true once preferredPath is suspect.
	avoidsPreferred bool
	preferredPath   mesh.Path
	arrivalPath     mesh.Path    // of the last message from the site
	updates         []sentUpdate // in order of sendTime
	inFlightCount   int          // of the updates that have not timed out
	attempt         int          // consecutive timeouts
	silenceTime     mesh.Time    // of the first update after the last acknowledgement, or 0
	extraWindow     int          // added to sendWindow
	hasTimedOut     bool         // since the queues were last empty
	backlog         backlog
}

type sentUpdate struct {
	sequence uint64
	sendTime mesh.Time
	deadline mesh.Time // mesh.Never once it has timed out
	urgency  mesh.Urgency
	items    []sentItem // in record order
	// isExpedited means that it, or a repetition of its items, was sent as urgent, and so passes the site's routine updates.
	isExpedited bool
}

type sentItem struct {
	item
	revision uint32
}

func (p *peer) expediteTimeouts(deadline mesh.Time) {
	for index := range p.updates {
		if update := &p.updates[index]; update.deadline != mesh.Never {
			update.deadline = min(update.deadline, deadline)
		}
	}
}

func (p *peer) isWindowOpen() bool {
	return p.inFlightCount < lossWindow || p.attempt < lossAttempt && p.inFlightCount < sendWindow+p.extraWindow
}

// growWindow handles the acknowledgement of an update that has not timed out. isOldest is false if an earlier one may be lost.
func (p *peer) growWindow(isOldest bool) {
	switch hasQueuedItems := p.flushTime != mesh.Never; {
	case !hasQueuedItems && p.inFlightCount == 0:
		p.extraWindow, p.hasTimedOut = 0, false
	case hasQueuedItems && isOldest && !p.hasTimedOut:
		p.extraWindow += windowIncrement
	}
}

func (p *peer) getServiceTime() mesh.Time {
	serviceTime := mesh.Never
	if p.isWindowOpen() {
		serviceTime = p.flushTime
	}
	for index := range p.updates {
		serviceTime = min(serviceTime, p.updates[index].deadline)
	}
	return serviceTime
}

// backlog is the time for which the newest acknowledged update waited at the remote site.
type backlog struct {
	duration   time.Duration
	sequence   uint64
	expiryTime mesh.Time
}

func (b *backlog) recordAck(now mesh.Time, ack *wire.GroupMessage, urgency mesh.Urgency) {
	if ack.Sequence <= b.sequence {
		return
	}
	*b = backlog{duration: ack.QueueTime, sequence: ack.Sequence, expiryTime: now.Add(backlogLifetime)}
	if urgency == mesh.Routine { // It waits for a tick at an idle site too.
		b.duration = max(0, b.duration-routineMargin/2)
	}
}

func (b *backlog) getMargin(now mesh.Time) time.Duration {
	if now >= b.expiryTime {
		return 0
	}
	return min(2*b.duration, maxBacklogMargin)
}
