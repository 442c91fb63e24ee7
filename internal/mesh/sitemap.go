package mesh

// SiteMap maps site IDs to non-nil pointers. The zero value is empty. It is not safe for concurrent use.
//
// It is for look-ups on every packet. One reads a single cache line, where a built-in map follows four
// pointers, each of which is a cache miss in a process that has just woken (journal/transport-cost.md).
// The hash function is fixed, so the keys must be IDs from the inventory and not an attacker's choice.
type SiteMap[T any] struct {
	slots []siteSlot[T] // open addressing with linear probing; the length is a power of two, and at least half are empty
	count int
}

type siteSlot[T any] struct {
	site  SiteID
	value *T // nil in an empty slot
}

const minSiteSlotCount = 16

// Len returns the number of entries.
func (m *SiteMap[T]) Len() int { return m.count }

// Get returns the value of site, or nil.
func (m *SiteMap[T]) Get(site SiteID) *T {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.findSlotIndex(site)].value
}

// Set adds or replaces the value of site. value must not be nil.
func (m *SiteMap[T]) Set(site SiteID, value *T) {
	if 2*m.count >= len(m.slots) {
		m.growSlots()
	}
	slot := &m.slots[m.findSlotIndex(site)]
	if slot.value == nil {
		m.count++
	}
	*slot = siteSlot[T]{site: site, value: value}
}

// Delete removes site if it is present.
func (m *SiteMap[T]) Delete(site SiteID) {
	if m.Get(site) == nil {
		return
	}
	m.count--
	// The search for a later entry may have passed this slot, so those entries are inserted again.
	for index := m.findSlotIndex(site); m.slots[index].value != nil; index = (index + 1) & (len(m.slots) - 1) {
		slot := m.slots[index]
		m.slots[index] = (siteSlot[T]{})
		if slot.site != site {
			m.slots[m.findSlotIndex(slot.site)] = slot
		}
	}
}

// ListValues returns a new slice of all values. The same sequence of changes gives the same order.
func (m *SiteMap[T]) ListValues() []*T {
	values := make([]*T, 0, m.count)
	for _, slot := range m.slots {
		if slot.value != nil {
			values = append(values, slot.value)
		}
	}
	return values
}

// findSlotIndex returns the index of the slot that holds site, or else of the empty slot for it.
func (m *SiteMap[T]) findSlotIndex(site SiteID) int {
	const goldenRatio = 0x9e3779b9 // Fibonacci hashing spreads consecutive IDs evenly.
	index := int(uint64(site*goldenRatio) * uint64(len(m.slots)) >> 32)
	for m.slots[index].site != site && m.slots[index].value != nil {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

func (m *SiteMap[T]) growSlots() {
	previous := m.slots
	m.slots = make([]siteSlot[T], max(2*len(previous), minSiteSlotCount))
	for _, slot := range previous {
		if slot.value != nil {
			m.slots[m.findSlotIndex(slot.site)] = slot
		}
	}
}
