package main

import (
	"slices"
	"time"
)

// restoration is how P5 classifies an event in which a restarted owner got a flow back.
type restoration struct {
	isDecision bool          // its peer was not using the paths
	isNoChange bool          // although the paths differ from the owner's last ones
	isNewFlow  bool          // the owner had rebooted, and its peer did not hold the flow
	peerTime   time.Duration // if not 0, when the peer applied a move that the owner never reported
}

// classifyRestorations sets the restoration and the previous paths of each RESTORED event of f.
// The decision on a reopened tuple becomes such an event, unless the flow is new again.
func (r *record) classifyRestorations(f *flowHistory) {
	var previous, lastAddition *flowEvent
	for _, event := range f.ownerEvents {
		if event.Path.isZero() || event.Kind == eventClosed {
			continue
		}
		if previous != nil && (event.Kind == eventRestored || event.Kind == eventExisting || event.Request.IsReopening) {
			r.classifyRestoration(f, event, previous, lastAddition)
		}
		if previous == nil || event.addsAnyPath() {
			lastAddition = event
		}
		previous = event
	}
}

func (r *record) classifyRestoration(f *flowHistory, event, previous, lastAddition *flowEvent) {
	if r.hasRebooted(f.owner, interval{previous.Time, event.Time}) && !r.holdsBinding(f, previous.Path.Remote.Site, event.Time) {
		event.restoration = restoration{isDecision: true, isNoChange: true, isNewFlow: true}
		if index := slices.IndexFunc(f.peerEvents, func(e *flowEvent) bool {
			return e.Path.Local.Site == event.Path.Remote.Site && e.Time >= event.Time && e.Kind != eventUnbound
		}); index >= 0 {
			f.peerEvents[index].restoration.isNoChange = true
		}
		return
	}
	event.PreviousPath, event.PreviousSecondPath = previous.Path, previous.SecondPath
	binding := findLastEvent(f.peerEvents, func(e *flowEvent) bool {
		return e.Path.Local.Site == event.Path.Remote.Site && e.Time <= event.Time && e.Kind != eventUnbound
	})
	isOnPeerPaths := binding != nil && !slices.ContainsFunc([]path{event.Path, event.SecondPath}, func(p path) bool {
		return !p.isZero() && p.reverse() != binding.Path && p.reverse() != binding.SecondPath
	})
	if !isOnPeerPaths {
		event.restoration.isDecision = event.addsAnyPath()
		return
	}
	if event.Kind == eventDecided {
		event.Kind = eventRestored
	}
	peerMove := findLastEvent(listPathChanges(f.peerEvents), func(e *flowEvent) bool {
		return e.Path.Local.Site == binding.Path.Local.Site && e.Time <= binding.Time
	})
	isSameSite := event.Path.Remote.Site == event.PreviousPath.Remote.Site
	if !isSameSite {
		peerMove = binding
	}
	switch {
	case !event.addsAnyPath():
	case peerMove != nil && peerMove.Time > lastAddition.Time && !peerMove.mirrorsPaths(lastAddition):
		event.restoration.peerTime = peerMove.Time
	case isSameSite: // A return to an earlier path is a change, but a move that did not reach the peer before a reboot did not happen.
		event.restoration.isNoChange = r.hasRebooted(f.owner, interval{lastAddition.Time, event.Time})
	default:
		event.restoration.isDecision = true
	}
}

// hasRebooted reports whether a gateway may have been down for a reboot during period.
func (r *record) hasRebooted(siteIndex int, period interval) bool {
	return slices.ContainsFunc(r.Faults, func(f *fault) bool {
		return f.isReboot() && f.Sites[int32(siteIndex)] && period.overlaps(interval{f.Inject.Start, f.Heal.End})
	})
}

// holdsBinding reports whether the process of a gateway that ran at t had reported a binding of f, and not its end.
func (r *record) holdsBinding(f *flowHistory, siteIndex int32, t time.Duration) bool {
	binding := findLastEvent(f.peerEvents, func(e *flowEvent) bool { return e.Path.Local.Site == siteIndex && e.Time <= t })
	return binding != nil && binding.Kind != eventUnbound && r.Sites[siteIndex].getSession(binding.ReceiveTime).End >= t
}
