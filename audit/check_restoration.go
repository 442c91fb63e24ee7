package main

import (
	"slices"
	"time"
)

// restoration is how P5 classifies an event in which a restarted owner got a flow back.
type restoration struct {
	isDecision bool          // its peer was not using the paths
	isNoChange bool          // although the paths differ from the owner's last ones
	isNewFlow  bool          // nobody held the flow any more
	peerTime   time.Duration // if not 0, when the peer applied a move that the owner never reported
}

// classifyRestorations sets the restoration and the previous paths of each RESTORED event of f.
func (r *record) classifyRestorations(f *flowHistory) {
	var previous, lastAddition, siteChoice *flowEvent
	for _, event := range f.ownerEvents {
		if event.Path.isZero() || event.Kind == eventClosed {
			continue
		}
		if previous != nil && (event.Kind == eventRestored || event.Kind == eventExisting) {
			event.PreviousPath, event.PreviousSecondPath = previous.Path, previous.SecondPath
			if event.addsAnyPath() {
				event.restoration = r.classifyRestoration(f, event, lastAddition, siteChoice)
			}
		}
		if previous == nil || event.addsAnyPath() {
			lastAddition = event
		}
		if previous == nil || event.Path.Remote.Site != previous.Path.Remote.Site {
			siteChoice = event
		}
		previous = event
	}
}

func (r *record) classifyRestoration(f *flowHistory, event, lastAddition, siteChoice *flowEvent) restoration {
	binding := findLastEvent(f.peerEvents, func(e *flowEvent) bool {
		return e.Path.Local.Site == event.Path.Remote.Site && e.Time <= event.Time && e.Kind != eventUnbound
	})
	if binding == nil || slices.ContainsFunc([]path{event.Path, event.SecondPath}, func(p path) bool {
		return !p.isZero() && p.reverse() != binding.Path && p.reverse() != binding.SecondPath
	}) {
		return restoration{isDecision: true}
	}
	wasKilled := func(siteIndex int32, since *flowEvent, needsLostDisk bool) bool {
		return slices.ContainsFunc(r.getNetwork(interval{since.Time, event.Time}).faults, func(kill *fault) bool {
			return kill.Action == actionKill && kill.Sites[siteIndex] && (kill.Disk != "" || !needsLostDisk)
		})
	}
	peerMove := findLastEvent(listPathChanges(f.peerEvents), func(e *flowEvent) bool {
		return e.Path.Local.Site == binding.Path.Local.Site && e.Time <= binding.Time
	})
	isSameSite := event.Path.Remote.Site == event.PreviousPath.Remote.Site
	if !isSameSite {
		peerMove = binding
	}
	switch {
	case peerMove != nil && peerMove.Time > lastAddition.Time && !peerMove.mirrorsPaths(lastAddition):
		return restoration{peerTime: peerMove.Time}
	case isSameSite: // A return to an earlier path is a change, unless a lost disk has left the owner nothing but its peer's paths.
		return restoration{isNoChange: wasKilled(int32(f.owner), lastAddition, true)}
	case wasKilled(event.PreviousPath.Remote.Site, siteChoice, false):
		return restoration{isDecision: true, isNoChange: true, isNewFlow: true}
	}
	return restoration{isDecision: true}
}
