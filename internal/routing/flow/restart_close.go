package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A site that has missed the close of a flow returns it after a restart. So the summary lists the unacknowledged closes.

const (
	// maxSummarizedCloses bounds that list. The log has the others too.
	maxSummarizedCloses = 1 << 16
	// closeSyncDelay is how long a close stays unacknowledged before it causes a write of the file. Few do.
	closeSyncDelay = time.Second
)

type pendingClose struct {
	flow *Flow
	time mesh.Time
	// mayBeAtFormerSite means that the acknowledgement of its last site is not enough.
	mayBeAtFormerSite bool
}

func (t *Table) summarizeClose(now mesh.Time, flow *Flow) {
	s := &t.summary
	if len(s.closes) < t.maxFlows {
		t.log.putEntry(now, logClose, flow.id, nil)
		s.closes = append(s.closes, pendingClose{flow, now, flow.siteEpoch != 0 && t.journal.hasStaleSite()})
	}
	s.isMarkerStale = true
}

// hasStaleSite reports whether any site may hold the binding of a flow that has left it.
func (j *journal) hasStaleSite() bool {
	for _, entry := range j.entries {
		if entry.hasStaleBindings {
			return true
		}
	}
	return false
}

func (t *Table) pruneCloses(now mesh.Time) {
	t.summary.closes = slices.DeleteFunc(t.summary.closes, func(pending pendingClose) bool {
		isObsolete := pending.flow.sequence == sequenceAcknowledged && !pending.mayBeAtFormerSite || now.Sub(pending.time) >= maxBindingLifetime
		if isObsolete {
			t.log.deleteEntry(now, logClose, pending.flow.id)
		}
		return isObsolete
	})
}

// reviewCloses makes the file due if it lacks a close that is overdue.
func (t *Table) reviewCloses(now mesh.Time) {
	s := &t.summary
	t.pruneCloses(now)
	index := slices.IndexFunc(s.closes, func(pending pendingClose) bool { return pending.time >= s.storedCloseTime })
	if index >= 0 && now.Sub(s.closes[index].time) >= closeSyncDelay {
		s.isFileStale, s.fileTime = true, now
	}
}

func (t *Table) listClosedIDs(now mesh.Time) (ids []ID) {
	t.pruneCloses(now)
	for _, pending := range t.summary.closes[:min(len(t.summary.closes), maxSummarizedCloses)] {
		ids = append(ids, pending.flow.id)
	}
	return ids
}

// disclaimClosedFlows keeps the flows that a previous process closed from being restored, by this process or the next.
func (t *Table) disclaimClosedFlows(now mesh.Time) {
	for _, id := range t.summary.previous.closedIDs {
		t.disclaimID(now, id)
	}
	t.summary.previous.closedIDs = nil
}
