package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A site that has missed the close of a flow returns it after a restart. So the summary lists the unacknowledged closes.

const (
	// maxSummarizedCloses bounds that list.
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
	if len(s.closes) < maxSummarizedCloses {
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

func (s *summaryState) pruneCloses(now mesh.Time) {
	s.closes = slices.DeleteFunc(s.closes, func(pending pendingClose) bool {
		return pending.flow.sequence == sequenceAcknowledged && !pending.mayBeAtFormerSite || now.Sub(pending.time) >= maxBindingLifetime
	})
}

// reviewCloses makes the file due if it lacks a close that is overdue.
func (s *summaryState) reviewCloses(now mesh.Time) {
	s.pruneCloses(now)
	index := slices.IndexFunc(s.closes, func(pending pendingClose) bool { return pending.time >= s.storedCloseTime })
	if index >= 0 && now.Sub(s.closes[index].time) >= closeSyncDelay {
		s.isFileStale, s.fileTime = true, now
	}
}

func (s *summaryState) listClosedIDs(now mesh.Time) (ids []ID) {
	s.pruneCloses(now)
	for _, pending := range s.closes {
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

// recordClosedTuple notes the end of a client's placed flow, which may have replaced one that a site has yet to return.
func (t *Table) recordClosedTuple(now mesh.Time, flow *Flow) {
	closedTuples, previous := t.restart.closedTuples, &t.summary.previous
	if closedTuples == nil || len(closedTuples) >= maxSummarizedCloses || flow.tuple == nil || !flow.hasClientLease {
		return
	}
	mayBeAtOtherSite := flow.service != 0 && (previous.bootNonces == nil || previous.hasTuple(flow.tuple.key))
	if mayBeAtOtherSite || t.mayHoldFlows(now, flow.path.Site) {
		closedTuples[flow.tuple.key] = true
	}
}
