package rib

import (
	"iter"
	"net/netip"
	"slices"
)

// A reader that is further behind than these limits compares both tables, which then costs no more than its other work.
const (
	maxChangeBatchCount   = 64
	maxChangedPrefixCount = 8192
)

// changeLog lists the batches that led to a table, the oldest first. Its last batch identifies the table's routes.
type changeLog []*changeBatch

// changeBatch holds the prefixes whose routes one commit may have changed.
type changeBatch struct{ prefixes []netip.Prefix }

// appendBatch does not modify l.
func (l changeLog) appendBatch(prefixes []netip.Prefix) changeLog {
	if len(prefixes) > maxChangedPrefixCount {
		return changeLog{new(changeBatch)}
	}
	firstIndex, prefixCount := len(l), len(prefixes)
	for firstIndex > max(len(l)+1-maxChangeBatchCount, 0) && prefixCount+len(l[firstIndex-1].prefixes) <= maxChangedPrefixCount {
		firstIndex--
		prefixCount += len(l[firstIndex].prefixes)
	}
	return append(slices.Clip(l[firstIndex:]), &changeBatch{prefixes})
}

// IterateChanges yields every prefix whose sites differ between previous and t, which must be tables of one segment. It may also yield
// other prefixes, and one prefix several times. Unless previous is much older, the time is in proportion to the changes and not to the table.
func (t *Table) IterateChanges(previous *Table) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		if t.routes == previous.routes && t.SharesInventory(previous.Config) {
			return
		}
		index := -1
		if len(previous.changes) > 0 {
			index = slices.Index(t.changes, previous.changes[len(previous.changes)-1])
		}
		if index < 0 {
			t.compareRoutes(previous, yield)
			return
		}
		for _, batch := range t.changes[index+1:] {
			for _, prefix := range batch.prefixes {
				if !yield(prefix) {
					return
				}
			}
		}
	}
}

func (t *Table) compareRoutes(previous *Table, yield func(netip.Prefix) bool) {
	for prefix, destination := range t.routes.AllSorted() {
		before, _ := previous.routes.Get(prefix)
		isChanged := before != destination ||
			destination.Service != 0 && !slices.Equal(previous.ListDestinationSites(before), t.ListDestinationSites(destination))
		if isChanged && !yield(prefix) {
			return
		}
	}
	for prefix := range previous.routes.AllSorted() {
		if _, exists := t.routes.Get(prefix); !exists && !yield(prefix) {
			return
		}
	}
}
