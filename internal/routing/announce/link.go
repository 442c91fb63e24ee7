package announce

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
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

func (s *Speaker) addLink(site mesh.SiteID) *link {
	l := &link{site: site, localEpoch: s.drawEpoch()}
	s.links, s.linkBySite[site] = append(s.links, l), l
	return l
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
