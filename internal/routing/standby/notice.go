package standby

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

// A notice holds the whole state of its sender, so a later one replaces a lost one. The chooser sends one when its choice changes, and
// in answer to each of the other end. That end repeats its own while it lacks a standby, and sends one when a standby goes down.

const (
	// The interval between the repetitions doubles from minRepeatInterval to maxRepeatInterval.
	minRepeatInterval = 150 * time.Millisecond
	maxRepeatInterval = 2400 * time.Millisecond
	// maxNoticeAge is the longest wait in a socket buffer after which a notice still describes the present.
	maxNoticeAge = 250 * time.Millisecond
	// requestPathCount tunnels carry each notice to the chooser, because one of them may have the same fault.
	requestPathCount = 2
)

// receipt records the newest notice about a path. It outlasts the episode, which an older notice on a slower tunnel would start again.
type receipt struct {
	sendTime wire.Timestamp
	time     mesh.Time
}

// isCurrent is false after a dwell time, because the sender's clock wraps. Until then an older notice could replace a standby that works (P5).
func (r receipt) isCurrent(now mesh.Time) bool {
	return r.time != 0 && now.Sub(r.time) < mesh.MinDwellTime
}

// exchange is the notices of one episode.
type exchange struct {
	answered, down wire.TunnelSet // see wire.StandbyNotice
	tested         wire.TunnelSet
	awaitsAnswer   bool // no tunnel is a candidate yet, or a standby lacks a round trip

	sent           wire.StandbyNotice
	repeatTime     mesh.Time
	repeatInterval time.Duration

	received    wire.StandbyNotice
	hasReceived bool
	replyPath   mesh.Path // of a notice that the chooser has yet to answer
}

// hasExchanged reports whether both ends probably know of the suspicion. A path without flows needs no more.
func (x *exchange) hasExchanged() bool { return x.hasReceived || x.sent.Path.Site != 0 }

// HandleNotice processes a wire.MessageStandbyNotice that arrived on path at arrivalTime. Advance must follow.
func (c *Controller) HandleNotice(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	notice, err := wire.ParseStandbyNotice(message, path.Site)
	if err != nil || now.Sub(arrivalTime) > maxNoticeAge {
		return
	}
	if c.copier == nil {
		if !notice.IsRefusal {
			c.transmit(now, path, &wire.StandbyNotice{Path: notice.Path, SendTime: wire.NewTimestamp(now), IsRefusal: true})
		}
		return
	}
	latest := c.receipts[notice.Path]
	hasSameClock := latest.time >= c.options.Probes.FindPeer(path.Site).RestartTime()
	if latest.isCurrent(now) && hasSameClock && notice.SendTime.Sub(latest.sendTime) <= 0 {
		return
	}
	e := c.episodesByPath[notice.Path]
	if e == nil {
		monitor := c.options.Probes.MonitorPath(notice.Path)
		if monitor == nil || notice.IsRefusal {
			return
		}
		e = c.startEpisode(now, monitor, probe.Suspicion{SilenceTime: arrivalTime.Add(-notice.Silence)})
	}
	c.receipts[notice.Path] = receipt{sendTime: notice.SendTime, time: now}
	e.received, e.hasReceived, e.hasNewInput, c.hasNewInput = notice, true, true, true
	e.IsShared, e.isRefused = e.IsShared || notice.IsShared, notice.IsRefusal
	if !e.isChooser {
		e.choice = notice.StandbyChoice
	} else if !notice.IsRefusal {
		e.replyPath = path
	}
}

// sendNotice sends the state of e if that is due.
func (c *Controller) sendNotice(now mesh.Time, e *episode) {
	if e.isRefused || e.rates == (Rates{}) && e.hasExchanged() {
		return
	}
	notice := wire.StandbyNotice{
		Path: e.monitor.Path, SendTime: wire.NewTimestamp(now), Silence: now.Sub(e.SilenceTime),
		IsShared: e.IsShared, IsUplinkSilent: c.isUplinkSilent(now, e), Answered: e.answered, Down: e.down,
	}
	if e.isChooser {
		c.sendChoice(now, e, &notice)
	} else if len(e.candidates) > 0 && e.isRequestDue(now) {
		for _, next := range e.candidates[:min(len(e.candidates), requestPathCount)] {
			if next.MeteredCount == e.candidates[0].MeteredCount {
				c.transmit(now, next.Path, &notice)
			}
		}
		e.repeatInterval = min(max(2*e.repeatInterval, minRepeatInterval), maxRepeatInterval)
		e.sent, e.repeatTime = notice, now.Add(e.repeatInterval)
	}
}

// sendChoice answers on the tunnel of the request, which has just delivered, and otherwise uses a standby or the best candidate.
func (c *Controller) sendChoice(now mesh.Time, e *episode, notice *wire.StandbyNotice) {
	path := e.replyPath
	if notice.StandbyChoice = e.choice; path.Site == 0 && e.sent.StandbyChoice == e.choice && e.hasExchanged() {
		return
	}
	if index := slices.IndexFunc(e.choice.Standbys[:], func(standby mesh.Path) bool { return standby.Site != 0 }); path.Site == 0 && index >= 0 {
		path = e.choice.Standbys[index]
	} else if path.Site == 0 && len(e.candidates) > 0 {
		path = e.candidates[0].Path
	}
	if path.Site != 0 {
		c.transmit(now, path, notice)
		e.sent, e.replyPath = *notice, mesh.Path{}
	}
}

// isRequestDue reports whether the chooser may not know what the flows of e need.
func (e *episode) isRequestDue(now mesh.Time) bool {
	hasDownStandby, hasUncoveredFlows := false, false
	for priority, standby := range e.choice.Standbys {
		hasDownStandby = hasDownStandby || standby.Site != 0 && e.down.Contains(standby)
		hasUncoveredFlows = hasUncoveredFlows || standby.Site == 0 && e.rates[priority] > 0
	}
	switch {
	case !e.hasExchanged(), hasDownStandby && e.down != e.sent.Down:
		return true
	case e.repeatTime == 0 && e.hasReceived && e.choice.Waiting != 0: // The chooser's next notice follows by itself, unless it is lost.
		e.repeatTime = now.Add(2 * minRepeatInterval)
	case hasUncoveredFlows && e.choice.Waiting == 0 && e.answered&^e.sent.Answered != 0:
		return true
	}
	return (hasDownStandby || hasUncoveredFlows) && now >= e.repeatTime
}

func (c *Controller) transmit(now mesh.Time, path mesh.Path, notice *wire.StandbyNotice) {
	c.buffer = notice.Append(c.buffer[:0])
	c.options.Peers.Send(now, path, mesh.Urgent, c.buffer)
}
