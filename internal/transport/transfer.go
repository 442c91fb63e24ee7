package transport

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// progressTimeout abandons a message of which no further fragment is acknowledged.
	progressTimeout = 4 * time.Second
	// maxMessageIDSpan bounds the unacknowledged messages to one peer. It is below
	// replayWindowSize, so the receiver can tell each of them from a duplicate.
	// Any number may overtake a bulk transfer, which the receiver knows by its reassembly.
	maxMessageIDSpan = 512

	// A transfer's window starts at initialWindow fragments, grows by one with each acknowledged
	// fragment up to maxWindow, and is halved once per retransmission timeout while fragments are lost.
	initialWindow = 32
	maxWindow     = 256

	// unmeasuredRoundTrip is assumed for a learned route.
	unmeasuredRoundTrip = 160 * time.Millisecond
	// ackDelayAllowance covers the time until the sender reads a routine acknowledgement.
	ackDelayAllowance = 60 * time.Millisecond

	// These values of transfer.sendTimes are not times.
	fragmentUnsent       mesh.Time = 0
	fragmentAcknowledged mesh.Time = mesh.Never
)

// reliableState is the part of a Transport that serves reliable messages.
type reliableState struct {
	deadline       mesh.Time     // of the next call to advanceReliable
	messageCount   uint64        // sent to all peers
	sendingPeers   []*peer       // those with transfers.isListed
	dueAcks        []*reassembly // those with isAckDue
	reassemblySize int           // the summed message sizes of all reassemblies
}

// peerTransfers holds the reliable messages exchanged with one peer.
type peerTransfers struct {
	nextMessageID uint64
	outbound      []*transfer // in order of ID
	isListed      bool
	inbound       []*reassembly
	deliveredIDs  replayWindow
}

// transfer is an outbound reliable message.
type transfer struct {
	id              uint64
	message         []byte
	sendTimes       []mesh.Time // by fragment index
	contiguousCount int         // every fragment with a lower index is acknowledged
	window          int
	reductionTime   mesh.Time // when window was last halved

	bulk          *mesh.BulkTransfer // nil unless SendBulk started the transfer
	minRoundTrip  time.Duration      // of a bulk transfer's fragments on path, or 0
	repeatedCount int                // no fragment from this index on was sent twice

	path         mesh.Path
	timeout      time.Duration // for a retransmission on path
	attempt      int           // counts the timeouts without any progress
	attemptTime  mesh.Time     // of the last progress, or the start of the attempt
	progressTime mesh.Time
	deadline     mesh.Time
}

// SendReliable delivers message to site at most once, over any working route, as an urgent message.
// Messages may arrive out of order. One that makes no progress for a few seconds is dropped, so that
// a healed partition has no backlog; so is one that is empty or longer than MaxReliableMessageSize.
// SendReliable retains message, which must not be modified afterwards.
func (t *Transport) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	t.startTransfer(now, site, &transfer{message: message})
}

func (t *Transport) abandonTransfer(x *transfer) {
	t.counters.AbandonedMessages++
	x.bulk.Finish(mesh.TransferAbandoned)
}

func (t *Transport) startTransfer(now mesh.Time, site mesh.SiteID, created *transfer) {
	if len(created.message) == 0 || len(created.message) > MaxReliableMessageSize || !t.isRemoteSite(site) {
		t.abandonTransfer(created)
		return
	}
	p := t.ensurePeer(now, site)
	transfers := t.ensureTransfers(p)
	if !transfers.isListed {
		transfers.isListed = true
		t.reliable.sendingPeers = append(t.reliable.sendingPeers, p)
	}
	oldest := slices.IndexFunc(transfers.outbound, func(x *transfer) bool { return x.bulk == nil })
	if oldest >= 0 && transfers.nextMessageID-transfers.outbound[oldest].id >= maxMessageIDSpan {
		t.abandonTransfer(transfers.outbound[oldest])
		transfers.outbound = slices.Delete(transfers.outbound, oldest, oldest+1)
	}
	created.id, created.sendTimes, created.progressTime = transfers.nextMessageID, make([]mesh.Time, countFragments(len(created.message))), now
	transfers.outbound = append(transfers.outbound, created)
	transfers.nextMessageID++
	t.reliable.messageCount++
	t.startAttempt(now, p, created)
	t.sendFragments(now, p, created)
	t.reliable.deadline = min(t.reliable.deadline, created.deadline)
}

func countFragments(messageSize int) int {
	return (messageSize + wire.FragmentSize - 1) / wire.FragmentSize
}

func (t *Transport) ensureTransfers(p *peer) *peerTransfers {
	if p.transfers == nil {
		// This exceeds every ID that the peer may remember from before its local state expired.
		p.transfers = &peerTransfers{nextMessageID: t.reliable.messageCount}
	}
	return p.transfers
}

// startAttempt selects the path of x, and reports whether the Router supplied it.
func (t *Transport) startAttempt(now mesh.Time, p *peer, x *transfer) (isMeasured bool) {
	path, roundTrip, isMeasured := t.router.SelectControlPath(now, p.site.ID, x.attempt)
	if !isMeasured {
		path, roundTrip = p.route.path, unmeasuredRoundTrip<<min(x.attempt/2, 2)
	}
	if path != x.path {
		x.minRoundTrip = 0
	}
	x.path, x.timeout, x.window, x.attemptTime = path, getRetransmissionTimeout(roundTrip), x.getMinWindow(), now
	return isMeasured
}

func getRetransmissionTimeout(roundTrip time.Duration) time.Duration {
	return roundTrip*3/2 + ackDelayAllowance
}

// sendFragments sends the fragments in the window of x that are unsent or overdue, and sets x.deadline.
func (t *Transport) sendFragments(now mesh.Time, p *peer, x *transfer) {
	x.deadline = x.attemptTime.Add(x.timeout)
	hasLoss := false
	for index := x.contiguousCount; index < min(len(x.sendTimes), x.contiguousCount+x.window); index++ {
		sendTime := x.sendTimes[index]
		if sendTime == fragmentAcknowledged {
			continue
		}
		if !isRecent(now, sendTime, x.timeout) {
			if !t.sendFragment(now, x.path, x, index) {
				t.requestDiscovery(now, p)
				return
			}
			if sendTime != fragmentUnsent {
				t.counters.Retransmissions++
				hasLoss, x.repeatedCount = true, max(x.repeatedCount, index+1)
			}
			x.sendTimes[index] = now
		}
		x.deadline = min(x.deadline, x.sendTimes[index].Add(x.timeout))
	}
	if hasLoss && x.window > initialWindow && !isRecent(now, x.reductionTime, x.timeout) {
		x.window, x.reductionTime = max(x.window/2, initialWindow), now
	}
}

func (t *Transport) sendFragment(now mesh.Time, path mesh.Path, x *transfer, index int) bool {
	data := x.message[index*wire.FragmentSize : min(len(x.message), (index+1)*wire.FragmentSize)]
	fragment := wire.Fragment{MessageID: x.id, MessageSize: uint64(len(x.message)), Index: uint64(index), Data: data}
	return t.Send(now, path, mesh.Urgent, wire.AppendFragment(t.messageBuffer[:0], fragment))
}

// repeatOnBestPath copies the first unacknowledged fragment of x to the best path, while the attempts rotate over the others.
// Otherwise one random loss there would cost a timeout for each path that has failed and is not yet known to have.
func (t *Transport) repeatOnBestPath(now mesh.Time, p *peer, x *transfer) {
	best, _, isMeasured := t.router.SelectControlPath(now, p.site.ID, 0)
	if isMeasured && best != x.path && t.sendFragment(now, best, x, x.contiguousCount) {
		t.counters.Retransmissions++
	}
}

func (t *Transport) advanceReliable(now mesh.Time) {
	t.reliable.deadline = mesh.Never
	t.sendDueAcks(now)
	t.reliable.sendingPeers = slices.DeleteFunc(t.reliable.sendingPeers, func(p *peer) bool {
		if p.transfers == nil {
			return true
		}
		p.transfers.outbound = slices.DeleteFunc(p.transfers.outbound, func(x *transfer) bool { return !t.advanceTransfer(now, p, x) })
		p.transfers.isListed = len(p.transfers.outbound) > 0
		return !p.transfers.isListed
	})
}

// advanceTransfer returns false if it abandons x.
func (t *Transport) advanceTransfer(now mesh.Time, p *peer, x *transfer) bool {
	if now.Sub(x.progressTime) >= progressTimeout || x.bulk != nil && x.bulk.Status() != mesh.TransferPending {
		t.abandonTransfer(x)
		return false
	}
	if now >= x.deadline {
		if now.Sub(x.attemptTime) >= x.timeout {
			x.attempt++
			if isMeasured := t.startAttempt(now, p, x); !isMeasured {
				t.requestDiscovery(now, p)
			}
			t.repeatOnBestPath(now, p, x)
		}
		t.sendFragments(now, p, x)
	}
	t.reliable.deadline = min(t.reliable.deadline, x.deadline)
	return true
}

func (t *Transport) handleFragmentAck(now mesh.Time, p *peer, message []byte) error {
	ack, err := wire.ParseFragmentAck(message)
	if err != nil || p.transfers == nil {
		return err
	}
	transferIndex := slices.IndexFunc(p.transfers.outbound, func(x *transfer) bool { return x.id == ack.MessageID })
	if transferIndex < 0 {
		return nil
	}
	x := p.transfers.outbound[transferIndex]
	if ack.ContiguousCount >= uint64(len(x.sendTimes)) {
		p.transfers.outbound = slices.Delete(p.transfers.outbound, transferIndex, transferIndex+1)
		x.bulk.Finish(mesh.TransferDelivered)
	} else {
		x.applyAck(now, ack)
	}
	// The next Advance sends more fragments, or cancels the deadline of a completed transfer.
	t.reliable.deadline = now
	return nil
}

func (x *transfer) applyAck(now mesh.Time, ack wire.FragmentAck) {
	for index := x.contiguousCount; index < min(len(x.sendTimes), x.contiguousCount+maxWindow); index++ {
		if x.sendTimes[index] != fragmentAcknowledged && ack.Covers(uint64(index)) {
			if x.sendTimes[index] != fragmentUnsent {
				x.adjustWindow(index, now.Sub(x.sendTimes[index]))
			}
			x.sendTimes[index] = fragmentAcknowledged
			x.progressTime, x.attemptTime, x.deadline = now, now, now
		}
	}
	x.contiguousCount = max(x.contiguousCount, int(ack.ContiguousCount))
}

// resumeTransfers lets the next Advance continue the transfers to p, after a session, a tunnel or a route became available.
func (t *Transport) resumeTransfers(now mesh.Time, p *peer) {
	if p.transfers == nil {
		return
	}
	for _, x := range p.transfers.outbound {
		isStalled := x.attemptTime > x.progressTime || x.sendTimes[x.contiguousCount] == fragmentUnsent
		if !isStalled {
			continue
		}
		previousPath := x.path
		t.startAttempt(now, p, x)
		if x.path != previousPath {
			x.sendTimes[x.contiguousCount] = fragmentUnsent
		}
		x.deadline, t.reliable.deadline = now, now
	}
}

// restartTransfers sends the outbound messages again from their start, to a peer that has lost its state.
func (t *Transport) restartTransfers(now mesh.Time, p *peer) {
	if p.transfers == nil {
		return
	}
	t.removeReassemblies(p, func(*reassembly) bool { return true })
	p.transfers.deliveredIDs = replayWindow{}
	for _, x := range p.transfers.outbound {
		clear(x.sendTimes)
		x.contiguousCount, x.progressTime = 0, now
	}
}

// discardTransfers accounts for the messages of a peer that is being removed.
func (t *Transport) discardTransfers(p *peer) {
	if p.transfers != nil {
		for _, x := range p.transfers.outbound {
			t.abandonTransfer(x)
		}
		t.removeReassemblies(p, func(*reassembly) bool { return true })
	}
}
