package announce

import (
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
)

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
