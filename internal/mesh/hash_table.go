package mesh

import "iter"

// hashTable maps keys to non-nil pointers. Its callers supply the hash of each key. The zero value is empty.
//
// It is for look-ups on every packet. One reads a single cache line, where a built-in map follows four
// pointers, each of which is a cache miss in a process that has just woken (journal/transport-cost.md).
// The hash functions are fixed, so the keys must be from the inventory and not an attacker's choice.
type hashTable[K comparable, T any] struct {
	slots []hashSlot[K, T] // open addressing with linear probing; the length is a power of two, and at least half are empty
	count int
}

type hashSlot[K comparable, T any] struct {
	hash  uint32
	key   K
	value *T // nil in an empty slot
}

const (
	minHashSlotCount = 16
	// goldenRatio is the multiplier of Fibonacci hashing, which spreads consecutive IDs evenly.
	goldenRatio = 0x9e3779b9
)

// Len returns the number of entries.
func (t *hashTable[K, T]) Len() int { return t.count }

// All iterates over the entries. The same sequence of changes gives the same order. The table must not change meanwhile.
func (t *hashTable[K, T]) All() iter.Seq2[K, *T] {
	return func(yield func(K, *T) bool) {
		for _, slot := range t.slots {
			if slot.value != nil && !yield(slot.key, slot.value) {
				return
			}
		}
	}
}

// ListValues returns a new slice of all values, in the order of All.
func (t *hashTable[K, T]) ListValues() []*T {
	values := make([]*T, 0, t.count)
	for _, value := range t.All() {
		values = append(values, value)
	}
	return values
}

// DeleteFunc removes the entries for which isDeleted returns true.
func (t *hashTable[K, T]) DeleteFunc(isDeleted func(K, *T) bool) {
	var deleted []hashSlot[K, T]
	for _, slot := range t.slots {
		if slot.value != nil && isDeleted(slot.key, slot.value) {
			deleted = append(deleted, slot)
		}
	}
	for _, slot := range deleted {
		t.deleteEntry(slot.hash, slot.key)
	}
}

func (t *hashTable[K, T]) getValue(hash uint32, key K) *T {
	if t.count == 0 {
		return nil
	}
	return t.slots[t.findSlotIndex(hash, key)].value
}

func (t *hashTable[K, T]) setValue(hash uint32, key K, value *T) {
	if 2*t.count >= len(t.slots) {
		t.growSlots()
	}
	slot := &t.slots[t.findSlotIndex(hash, key)]
	if slot.value == nil {
		t.count++
	}
	*slot = hashSlot[K, T]{hash: hash, key: key, value: value}
}

func (t *hashTable[K, T]) deleteEntry(hash uint32, key K) {
	if t.getValue(hash, key) == nil {
		return
	}
	t.count--
	// The search for a later entry may have passed this slot, so those entries are inserted again.
	for index := t.findSlotIndex(hash, key); t.slots[index].value != nil; index = (index + 1) & (len(t.slots) - 1) {
		slot := t.slots[index]
		t.slots[index] = (hashSlot[K, T]{})
		if slot.key != key {
			t.slots[t.findSlotIndex(slot.hash, slot.key)] = slot
		}
	}
}

// findSlotIndex returns the index of the slot that holds key, or else of the empty slot for it.
func (t *hashTable[K, T]) findSlotIndex(hash uint32, key K) int {
	index := int(uint64(hash) * uint64(len(t.slots)) >> 32)
	for t.slots[index].key != key && t.slots[index].value != nil {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

func (t *hashTable[K, T]) growSlots() {
	previous := t.slots
	t.slots = make([]hashSlot[K, T], max(2*len(previous), minHashSlotCount))
	for _, slot := range previous {
		if slot.value != nil {
			t.slots[t.findSlotIndex(slot.hash, slot.key)] = slot
		}
	}
}
