package scheduler

import "container/heap"

// roundRobin is deficit round robin in which a member that was idle is served first (RFC 8290, section 4).
// The zero value is empty.
type roundRobin[Queue any] struct {
	members                map[uint64]*member[Queue]
	newMembers, oldMembers memberList[Queue]
	bySize                 memberHeap[Queue]
}

type member[Queue any] struct {
	queue     Queue
	id        uint64
	size      int // queued bytes
	deficit   int
	heapIndex int // in roundRobin.bySize
	next      *member[Queue]
}

type memberList[Queue any] struct{ head, tail *member[Queue] }

func (l *memberList[Queue]) pushMember(m *member[Queue]) {
	if l.head == nil {
		l.head = m
	} else {
		l.tail.next = m
	}
	l.tail, m.next = m, nil
}

// memberHeap implements heap.Interface, with the member that has the most queued bytes at index 0.
type memberHeap[Queue any] []*member[Queue]

func (h *memberHeap[Queue]) Len() int           { return len(*h) }
func (h *memberHeap[Queue]) Less(i, j int) bool { return (*h)[i].size > (*h)[j].size }

func (h *memberHeap[Queue]) Swap(i, j int) {
	members := *h
	members[i], members[j] = members[j], members[i]
	members[i].heapIndex, members[j].heapIndex = i, j
}

func (h *memberHeap[Queue]) Push(element any) {
	m := element.(*member[Queue])
	m.heapIndex, *h = len(*h), append(*h, m)
}

func (h *memberHeap[Queue]) Pop() any {
	lastIndex := len(*h) - 1
	m := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return m
}

// growMember adds size to the member with id, which it creates if necessary.
func (r *roundRobin[Queue]) growMember(id uint64, size int) *member[Queue] {
	m := r.members[id]
	if m == nil {
		if r.members == nil {
			r.members = make(map[uint64]*member[Queue])
		}
		m = &member[Queue]{id: id, deficit: fullPacketSize}
		r.members[id] = m
		r.newMembers.pushMember(m)
		heap.Push(&r.bySize, m)
	}
	r.resizeMember(m, size)
	return m
}

func (r *roundRobin[Queue]) resizeMember(m *member[Queue], change int) {
	m.size += change
	heap.Fix(&r.bySize, m.heapIndex)
}

// selectMember returns the member to serve next. At least one member must have queued bytes.
func (r *roundRobin[Queue]) selectMember() *member[Queue] {
	for {
		list := &r.newMembers
		if list.head == nil {
			list = &r.oldMembers
		}
		m := list.head
		if m.size > 0 && m.deficit > 0 {
			return m
		}
		list.head = m.next
		switch {
		case m.deficit <= 0:
			m.deficit += fullPacketSize
			r.oldMembers.pushMember(m)
		case list == &r.newMembers:
			r.oldMembers.pushMember(m) // for one round, so that a member cannot stay new by pausing
		default:
			delete(r.members, m.id)
			heap.Remove(&r.bySize, m.heapIndex)
		}
	}
}

// selectLargest returns the member that loses a packet at an overflow. At least one member must have queued bytes.
func (r *roundRobin[Queue]) selectLargest() *member[Queue] { return r.bySize[0] }
