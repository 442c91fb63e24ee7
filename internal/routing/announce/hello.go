package announce

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A hello opens a link, renews it, and follows each outage. It states the sender's hold, its epoch and the segments that it needs.
const (
	// minOutageDuration exceeds the exchange of hellos, so that those which start a link do not abandon its first transfer.
	minOutageDuration = time.Second
	// After maxReorderTime, a lower serial number is that of a new process whose restart the transport has not seen.
	maxReorderTime = 30 * time.Second
)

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
