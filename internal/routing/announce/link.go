package announce

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// updateInterval is the mean interval between a link's updates while many sites change their routes.
	updateInterval = 100 * time.Millisecond
	// maxUpdateSize bounds the routes in one update, beyond its first record. The others go as summaries, which the neighbor requests.
	maxUpdateSize = 1 << 20
	// maxSignedRecordCount bounds the signatures that one update makes its receiver verify, to about 15 ms of its core.
	// A sender makes summaries of the other records, and a receiver treats them as such.
	maxSignedRecordCount = 256
	// ackDelayAllowance covers the time until a routine acknowledgement is read.
	ackDelayAllowance = 60 * time.Millisecond
	// unmeasuredRoundTrip is assumed without a live path.
	unmeasuredRoundTrip = 300 * time.Millisecond
	// maxRetryInterval applies to a neighbor that is gone. Its hello ends the wait.
	maxRetryInterval = 30 * time.Second
	// maxLiveRetryInterval applies to one that still answers probes, as behind a lossy trunk. It sees no outage, and so sends no hello.
	maxLiveRetryInterval = time.Second
	// minOutageDuration exceeds the exchange of hellos, so that those which start a link do not abandon its first transfer.
	minOutageDuration = time.Second
	// After maxReorderTime, a lower serial number is that of a new process whose restart the transport has not seen.
	maxReorderTime = 30 * time.Second
	// stallTimeout covers several retransmissions.
	stallTimeout = 2 * time.Second
	// minProgressFragmentCount in a stallTimeout is about 20 kbit/s.
	minProgressFragmentCount = 4
	// timerResolution lets the deadlines of a relay's links share wake-ups.
	timerResolution = mesh.Time(10 * time.Millisecond)
)

// linkHold is a gateway's reason to keep a link. A link exists while either end has one.
type linkHold uint8

const (
	holdNone      linkHold = iota
	holdTemporary          // lapses after temporaryHoldDuration, unless a hello renews it
	holdPermanent          // lasts until the holder answers an update with a close
)

const (
	temporaryHoldDuration = 12 * time.Second
	holdRenewalInterval   = temporaryHoldDuration / 3
)

// link synchronizes the database with one neighbor, in both directions.
//
// Invariant: the neighbor has, or has put in requests, every announcement in remoteSegments whose change index is at most
// ackedCursor, or a newer one. A neighbor for which that may be false, as after a restart or when it needs
// other segments, states a new epoch, which resets the cursor.
type link struct {
	site                    mesh.SiteID
	localHold, remoteHold   linkHold
	remoteHoldExpiry        mesh.Time
	localEpoch, remoteEpoch uint32 // remoteEpoch is 0 until the neighbor's first hello
	isReachable             bool   // at the last review of a link with a localHold
	helloSerial             uint64 // Speaker.lastSerial at the neighbor's last hello

	// These are of the neighbor's newest hello. The serial number is 0 after its restart.
	remoteSerial    uint64
	remoteHelloTime mesh.Time
	remoteSegments  []mesh.SegmentID // those that the neighbor needs

	hello retryTimer
	// waitTime is when the oldest hello or update since the neighbor's last answer left, or 0.
	waitTime mesh.Time
	download download

	ackedCursor             uint64
	ackedSerial, sentSerial uint64
	requests                []request
	update                  retryTimer
	bulk                    *mesh.BulkTransfer // the update in flight, if it is longer than a packet
	bulkTime                mesh.Time          // when bulk started
	pacer                   pacer
}

// retryTimer schedules the transmissions of a message that awaits an answer.
type retryTimer struct {
	sendTime mesh.Time // of the next transmission; 0 if no answer is awaited
	attempt  int
}

func (t retryTimer) getDeadline() mesh.Time {
	if t.sendTime == 0 {
		return mesh.Never
	}
	return t.sendTime
}

// isStalled reports whether the neighbor leaves messages unanswered, as one behind an overloaded trunk does although some probes pass.
func (l *link) isStalled(now mesh.Time) bool {
	return l.waitTime != 0 && now.Sub(l.waitTime) >= stallTimeout
}

// download is the progress of the neighbor's long messages. It is the zero value while none is incomplete.
type download struct {
	progressTime  mesh.Time
	fragmentCount int // that had arrived at progressTime
}

// isDownloadStalled reports whether a long message of the neighbor hardly arrives, as behind a lossy trunk that another neighbor may avoid.
// A long transfer on a slow line keeps making progress, and a second neighbor would only halve its rate.
func (s *Speaker) isDownloadStalled(now mesh.Time, l *link) bool {
	d, count := &l.download, s.options.Network.CountArrivedFragments(l.site)
	if count == 0 {
		*d = download{}
		return false
	}
	if d.progressTime == 0 || count >= d.fragmentCount+minProgressFragmentCount {
		d.progressTime, d.fragmentCount = now, count
	}
	d.fragmentCount = min(d.fragmentCount, count) // A message has ended.
	return now.Sub(d.progressTime) >= stallTimeout
}

func (s *Speaker) addLink(site mesh.SiteID) *link {
	l := &link{site: site, localEpoch: s.drawEpoch()}
	s.links, s.linkBySite[site] = append(s.links, l), l
	return l
}

func (s *Speaker) drawEpoch() uint32 { return 1 + s.options.Random.Uint32N(math.MaxUint32) }

// restartLink makes the neighbor compare its whole database again.
func (s *Speaker) restartLink(now mesh.Time, l *link) {
	l.localEpoch = s.drawEpoch()
	s.scheduleHello(now, l)
}

func (s *Speaker) scheduleHello(now mesh.Time, l *link) {
	l.hello, s.linkDeadline = retryTimer{sendTime: now}, min(s.linkDeadline, now)
}

// HandlePeerRestart subscribes again at a neighbor whose new process knows no links.
func (s *Speaker) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	if l := s.linkBySite[site]; l != nil {
		if l.remoteSerial = 0; l.localHold != holdNone {
			s.scheduleHello(now, l)
		}
	}
}

// HandleMessage processes a message of wire.ProtocolRoute from site. It does not retain data.
func (s *Speaker) HandleMessage(now mesh.Time, site mesh.SiteID, data []byte) {
	s.counters.ReceivedBytes += uint64(len(data))
	received, err := parseMessage(data)
	if err != nil {
		s.counters.RejectedAnnouncements++
		return
	}
	if received.messageType == messageNotice {
		s.handleNotice(site, &received)
		return
	}
	l := s.linkBySite[site]
	if l == nil && received.hold != holdNone && s.isEnabled() {
		l = s.addLink(site)
	}
	if l == nil {
		// On a lossy network a transfer may outlast its link. Its records are signed, so they are valid without one.
		s.applyRecords(now, received.records, site)
		if received.messageType == messageUpdate || received.messageType == messageHello && received.hold == holdNone {
			s.sendAnswer(now, site, &message{messageType: messageClose, serial: received.serial})
		}
		return
	}
	switch received.messageType {
	case messageHello:
		s.handleHello(now, l, &received)
	case messageClose:
		s.handleClose(now, l, received.serial)
	case messageUpdate:
		s.handleUpdate(now, l, &received)
	case messageAck:
		s.handleAck(l, &received)
	}
	s.advanceLink(now, l)
}

func (s *Speaker) handleHello(now mesh.Time, l *link, hello *message) {
	// An overtaken hello could end a link that the neighbor has taken up since, and that it would never renew.
	if hello.serial <= l.remoteSerial && now.Sub(l.remoteHelloTime) < maxReorderTime {
		return
	}
	l.remoteSerial, l.remoteHelloTime = hello.serial, now
	l.remoteHold, l.remoteHoldExpiry, l.helloSerial = hello.hold, now.Add(temporaryHoldDuration), s.lastSerial
	if hello.epoch != l.remoteEpoch {
		l.resetCursor(hello.epoch)
		if l.remoteSegments = hello.segments; hello.digest == s.database.computeDigest(hello.segments) {
			l.ackedCursor = s.database.cursor
		}
	}
	// Any hello but the renewal of a temporary hold follows an outage. A transfer that spanned
	// it has out-of-date content, and may have measured the outage as its round trip.
	if l.localHold != holdTemporary && l.remoteHold != holdTemporary && now.Sub(l.bulkTime) >= minOutageDuration {
		l.bulk.Finish(mesh.TransferAbandoned)
		l.bulk = nil
	}
	if l.bulk == nil {
		l.update = retryTimer{} // The neighbor is reachable, so a backoff ends.
	}
	switch {
	case !hello.isReply:
		s.sendAnswer(now, l.site, s.newHello(l, true))
	case hello.echoedEpoch == l.localEpoch:
		if l.hello, l.waitTime = (retryTimer{}), 0; l.localHold == holdTemporary {
			l.hello.sendTime = now.Add(holdRenewalInterval)
		}
	case l.hello.sendTime == 0:
		s.scheduleHello(now, l) // A delayed hello has given the neighbor an earlier epoch, with its segments.
	}
}

func (l *link) resetCursor(remoteEpoch uint32) {
	l.bulk.Finish(mesh.TransferAbandoned)
	l.remoteEpoch, l.ackedCursor, l.ackedSerial, l.requests, l.update, l.bulk = remoteEpoch, 0, l.sentSerial, nil, retryTimer{}, nil
}

func (s *Speaker) newHello(l *link, isReply bool) *message {
	s.lastSerial++
	return &message{
		messageType: messageHello, serial: s.lastSerial, isReply: isReply,
		epoch: l.localEpoch, echoedEpoch: l.remoteEpoch, hold: l.localHold,
		segments: s.topology.segments, digest: s.database.computeDigest(s.topology.segments),
	}
}

// handleClose ignores a close that the neighbor may have sent before its last hello.
func (s *Speaker) handleClose(now mesh.Time, l *link, serial uint64) {
	if serial <= l.helloSerial || serial > s.lastSerial {
		return
	}
	l.resetCursor(0)
	l.remoteHold, l.hello, l.helloSerial = holdNone, retryTimer{}, s.lastSerial
	if l.localHold != holdNone {
		s.restartLink(now, l)
	}
}

func (s *Speaker) handleUpdate(now mesh.Time, l *link, update *message) {
	requests := s.applyRecords(now, update.records, l.site)
	s.sendAnswer(now, l.site, &message{messageType: messageAck, serial: update.serial, cursor: update.cursor, requests: requests})
}

// applyRecords applies the records of one update from source, and returns the requests for those that did not suffice.
func (s *Speaker) applyRecords(now mesh.Time, records []record, source mesh.SiteID) (requests []request) {
	signedCount := 0
	for _, received := range records {
		if received.form != formSummary {
			if signedCount++; signedCount > maxSignedRecordCount {
				received.form = formSummary
			}
		}
		if needed, isNeeded := s.applyRecord(received, source); isNeeded {
			requests = append(requests, needed)
		}
	}
	s.recordRequests(now, requests)
	return requests
}

// handleAck also accepts the answer to an earlier transmission, so that a link progresses whatever its round trip.
// Each update covers every request that was open when it was sent, so the newest answer lists all that remain.
func (s *Speaker) handleAck(l *link, ack *message) {
	if ack.serial <= l.ackedSerial || ack.serial > l.sentSerial || ack.cursor > s.database.cursor {
		return
	}
	l.ackedSerial, l.ackedCursor, l.requests, l.waitTime = ack.serial, max(l.ackedCursor, ack.cursor), ack.requests, 0
	if ack.serial == l.sentSerial {
		l.update, l.bulk = retryTimer{}, nil
	}
}

// sendAnswer sends a message that the neighbor elicits again if it is lost. Only a plain acknowledgement need not wake the neighbor.
func (s *Speaker) sendAnswer(now mesh.Time, site mesh.SiteID, answer *message) {
	data, urgency := answer.encode(), mesh.Urgent
	if answer.messageType == messageAck && len(answer.requests) == 0 {
		urgency = mesh.Routine
	}
	if s.counters.SentBytes += uint64(len(data)); len(data) > wire.MaxMessageSize {
		s.options.Network.SendReliable(now, site, data)
	} else {
		s.options.Network.SendToSite(now, site, urgency, data)
	}
}

func (s *Speaker) advanceLinks(now mesh.Time) {
	if now < s.linkDeadline {
		return
	}
	s.linkDeadline = mesh.Never
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		if l.remoteHold == holdTemporary && now >= l.remoteHoldExpiry {
			l.remoteHold = holdNone
		}
		if s.isEnabled() && s.config.Site(l.site) != nil && l.localHold|l.remoteHold != holdNone {
			s.advanceLink(now, l)
			return false
		}
		l.bulk.Finish(mesh.TransferAbandoned)
		delete(s.linkBySite, l.site)
		return true
	})
}

// advanceLink sends what is due on l, and lowers linkDeadline to the time of its next work.
func (s *Speaker) advanceLink(now mesh.Time, l *link) {
	if l.localHold != holdNone && !l.isReachable {
		return // holdLink schedules a hello at the end of the outage.
	}
	if now >= l.hello.getDeadline() {
		s.transmit(now, l.site, &l.hello, s.newHello(l, false).encode())
	}
	deadline := min(l.hello.getDeadline(), s.advanceUpdate(now, l))
	// The first attempt of a long update may take any time on a slow line.
	if l.hello.attempt == 0 && (l.update.attempt == 0 || l.bulk != nil && l.update.attempt == 1) {
		l.waitTime = 0
	} else if l.waitTime == 0 {
		l.waitTime = now
	}
	if l.remoteHold == holdTemporary {
		deadline = min(deadline, l.remoteHoldExpiry)
	}
	if l.localHold|l.remoteHold == holdNone {
		deadline = now // advanceLinks deletes it.
	}
	if deadline != mesh.Never {
		s.linkDeadline = min(s.linkDeadline, (deadline+timerResolution-1)/timerResolution*timerResolution)
	}
}

// advanceUpdate sends an update if the neighbor lacks something and none is in flight, and returns when it must be called again.
// A retransmission is a new update with the present state.
func (s *Speaker) advanceUpdate(now mesh.Time, l *link) mesh.Time {
	if l.bulk != nil && now >= l.update.sendTime {
		if l.bulk.Status() != mesh.TransferPending {
			l.bulk = nil // The acknowledgement has one more timeout.
		}
		l.update.sendTime = now.Add(computeTimeout(unmeasuredRoundTrip, l.update.attempt-1))
	}
	if l.remoteEpoch == 0 || l.ackedCursor == s.database.cursor && len(l.requests) == 0 {
		l.update, l.bulk = retryTimer{}, nil
		return mesh.Never
	}
	if sendTime := max(l.update.sendTime, l.pacer.allowedTime); now < sendTime {
		return sendTime
	}
	records := s.listRecords(l)
	if len(records) == 0 {
		l.ackedCursor, l.ackedSerial, l.requests, l.update = s.database.cursor, l.sentSerial, nil, retryTimer{}
		return mesh.Never
	}
	s.lastSerial++
	l.sentSerial = s.lastSerial
	if len(records) < maxSignedRecordCount { // A longer one has nothing to gain from waiting for more changes.
		l.pacer.recordEvent(now, updateInterval)
	}
	data := (&message{messageType: messageUpdate, serial: l.sentSerial, cursor: s.database.cursor, records: records}).encode()
	if len(data) <= wire.MaxMessageSize {
		s.transmit(now, l.site, &l.update, data)
	} else {
		l.bulk, l.update = &mesh.BulkTransfer{Message: data}, retryTimer{now.Add(unmeasuredRoundTrip), l.update.attempt + 1}
		l.bulkTime = now
		s.counters.SentBytes += uint64(len(data))
		s.options.Network.SendBulk(now, l.site, l.bulk)
	}
	return l.update.sendTime
}

// listRecords returns what the neighbor of l has requested, and what has changed since its cursor.
// A change goes as a summary if the neighbor's present announcement is unknown, because it may have the new one from elsewhere.
func (s *Speaker) listRecords(l *link) (records []record) {
	routesSize, signedCount := 0, 0
	addRecord := func(entry *announcement, baseSequence uint64, isBaseKnown bool) {
		encoded := entry.encodeSummary()
		if isBaseKnown && routesSize < maxUpdateSize && signedCount < maxSignedRecordCount {
			encoded = entry.encodeFrom(baseSequence)
			signedCount++
		}
		records, routesSize = append(records, encoded), routesSize+len(encoded.routes)
	}
	isAnswered := map[rib.Origin]bool{}
	for _, needed := range l.requests {
		if entry := s.database.entries[needed.origin]; entry != nil && entry.sequence > needed.sequence && !isAnswered[needed.origin] {
			isAnswered[needed.origin] = true
			addRecord(entry, needed.sequence, true)
		}
	}
	for entry := range s.database.iterateChangesSince(l.ackedCursor) {
		_, isNeeded := slices.BinarySearch(l.remoteSegments, entry.origin.Segment)
		// The neighbor has what it sent itself, unless it has lost its state since, in which case its cursor is 0.
		if isNeeded && !isAnswered[entry.origin] && (entry.source != l.site || l.ackedCursor == 0) {
			baseSequence, isBaseKnown := entry.findSequenceAt(l.ackedCursor)
			addRecord(entry, baseSequence, isBaseKnown && l.ackedCursor > 0)
		}
	}
	return records
}

// transmit sends one packet on the path of the timer's attempt, and schedules the next attempt.
func (s *Speaker) transmit(now mesh.Time, site mesh.SiteID, timer *retryTimer, data []byte) {
	network := s.options.Network
	path, roundTrip, isLive := network.SelectControlPath(now, site, timer.attempt)
	if !isLive || !network.Send(now, path, mesh.Urgent, data) {
		roundTrip = unmeasuredRoundTrip
		network.SendToSite(now, site, mesh.Urgent, data)
	}
	s.counters.SentBytes += uint64(len(data))
	timeout := computeTimeout(roundTrip, timer.attempt)
	if isLive {
		timeout = min(timeout, max(maxLiveRetryInterval, computeTimeout(roundTrip, 0)))
	}
	*timer = retryTimer{now.Add(timeout), timer.attempt + 1}
}

// computeTimeout doubles at every second attempt, because the first ones mostly meet random loss or one failed path.
func computeTimeout(roundTrip time.Duration, attempt int) time.Duration {
	return min((roundTrip*3/2+ackDelayAllowance)<<min(max(attempt, 0)/2, 10), maxRetryInterval)
}
