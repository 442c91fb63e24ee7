// Package dnsnames learns from DNS answers which addresses belong to the domains of the applications. It does no I/O.
package dnsnames

import (
	"cmp"
	"container/list"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxEntryCount bounds the memory of all segments together to about 20 MB, or 35 with the longest names.
	MaxEntryCount = 1 << 16
	// maxAddressEntryCount bounds the names of one address, which a content delivery network shares among many.
	maxAddressEntryCount = 8
	// An entry outlasts its record's time to live by gracePeriod, because browsers and connection pools use an address for longer.
	gracePeriod   = 30 * time.Minute
	maxTimeToLive = 24 * time.Hour
)

// Entry states that Resolver has given Address for Name to a client in Segment.
// It holds a name instead of applications, so that it stays right through every edit.
type Entry struct {
	Segment           mesh.SegmentID
	Address, Resolver netip.Addr
	Name              string
	ExpiryTime        mesh.Time
}

// Table implements config.LearnedNames. It is safe for concurrent use.
type Table struct {
	readTime func() mesh.Time

	mutex      sync.RWMutex
	segments   map[mesh.SegmentID]*segmentEntries
	entryCount int
}

// segmentEntries holds elements whose values are of type *Entry.
type segmentEntries struct {
	order     list.List // least recently learned first
	byAddress map[netip.Addr][]*list.Element
}

func getEntry(element *list.Element) *Entry { return element.Value.(*Entry) }

// NewTable returns an empty Table.
func NewTable(readTime func() mesh.Time) *Table {
	return &Table{readTime: readTime, segments: make(map[mesh.SegmentID]*segmentEntries)}
}

// Learn adds the addresses of answer for those of its names that an application has. It reports whether there is such a name.
func (t *Table) Learn(segment mesh.SegmentID, resolver netip.Addr, answer Answer, applications *policy.Applications) (isChanged bool) {
	expiryTime := t.readTime().Add(min(answer.TimeToLive, maxTimeToLive) + gracePeriod)
	for _, name := range answer.Names {
		found := applications.FindByDomain(name, resolver)
		if found == (policy.ApplicationSet{}) {
			continue
		}
		for _, address := range answer.Addresses {
			// One name stands for all with the same applications, so that those below a wildcard displace no other.
			t.addEntry(Entry{segment, address, resolver, name, expiryTime}, func(other *Entry) bool {
				return applications.FindByDomain(other.Name, other.Resolver) == found
			})
			isChanged = true
		}
	}
	return isChanged
}

func (t *Table) addEntry(added Entry, isReplaced func(*Entry) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entries := t.segments[added.Segment]
	if entries == nil {
		entries = &segmentEntries{byAddress: make(map[netip.Addr][]*list.Element)}
		t.segments[added.Segment] = entries
	}
	elements := entries.byAddress[added.Address]
	switch index := slices.IndexFunc(elements, func(element *list.Element) bool { return isReplaced(getEntry(element)) }); {
	case index >= 0:
		added.ExpiryTime = max(added.ExpiryTime, getEntry(elements[index]).ExpiryTime)
		t.removeLocked(elements[index])
	case len(elements) == maxAddressEntryCount:
		t.removeLocked(elements[0])
	case entries.order.Len() > 0 && getEntry(entries.order.Front()).ExpiryTime <= t.readTime():
		t.removeLocked(entries.order.Front())
	case t.entryCount == MaxEntryCount:
		t.removeLocked(t.findLargestLocked().order.Front()) // so that a guest's queries displace no other segment's addresses
	}
	entries.byAddress[added.Address] = append(entries.byAddress[added.Address], entries.order.PushBack(&added))
	t.entryCount++
}

func (t *Table) findLargestLocked() (largest *segmentEntries) {
	for _, entries := range t.segments {
		if largest == nil || entries.order.Len() > largest.order.Len() {
			largest = entries
		}
	}
	return largest
}

func (t *Table) removeLocked(removed *list.Element) {
	entries, address := t.segments[getEntry(removed).Segment], getEntry(removed).Address
	entries.byAddress[address] = slices.DeleteFunc(entries.byAddress[address], func(element *list.Element) bool { return element == removed })
	if len(entries.byAddress[address]) == 0 {
		delete(entries.byAddress, address)
	}
	entries.order.Remove(removed)
	t.entryCount--
}

// FindApplications implements config.LearnedNames. It does not allocate.
func (t *Table) FindApplications(segment mesh.SegmentID, address netip.Addr, applications *policy.Applications) (found policy.ApplicationSet) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if entries := t.segments[segment]; entries != nil {
		for _, element := range entries.byAddress[address] {
			if entry := getEntry(element); t.readTime() < entry.ExpiryTime {
				byName := applications.FindByDomain(entry.Name, entry.Resolver)
				found.Add(&byName)
			}
		}
	}
	return found
}

// ListEntries returns the entries that have not expired, the first to expire first.
func (t *Table) ListEntries() []Entry {
	t.mutex.RLock()
	listed, now := make([]Entry, 0, t.entryCount), t.readTime()
	for _, entries := range t.segments {
		for element := entries.order.Front(); element != nil; element = element.Next() {
			if now < getEntry(element).ExpiryTime {
				listed = append(listed, *getEntry(element))
			}
		}
	}
	t.mutex.RUnlock()
	slices.SortStableFunc(listed, func(a, b Entry) int { return cmp.Compare(a.ExpiryTime, b.ExpiryTime) })
	return listed
}

// Restore adds a result of ListEntries.
func (t *Table) Restore(entries []Entry) {
	for _, entry := range entries {
		entry.ExpiryTime = min(entry.ExpiryTime, t.readTime().Add(maxTimeToLive+gracePeriod))
		t.addEntry(entry, func(other *Entry) bool { return other.Name == entry.Name && other.Resolver == entry.Resolver })
	}
}

// CountEntries includes some that have expired.
func (t *Table) CountEntries() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entryCount
}
