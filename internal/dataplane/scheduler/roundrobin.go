package scheduler

// roundRobin is deficit round robin in which a member that was idle is served first (RFC 8290, section 4).
// The zero value is empty.
type roundRobin[Queue any] struct {
	members                map[uint64]*member[Queue]
	newMembers, oldMembers memberList[Queue]
	// largest is updated only when a member grows. That takes constant time, and finds a flood, which grows most often.
	largest *member[Queue]
}

type member[Queue any] struct {
	queue   Queue
	id      uint64
	size    int // queued bytes
	deficit int
	next    *member[Queue]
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
	}
	m.size += size
	if r.largest == nil || m.size > r.largest.size {
		r.largest = m
	}
	return m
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
		}
	}
}

// selectLargest returns the member that loses a packet at an overflow. At least one member must have queued bytes.
func (r *roundRobin[Queue]) selectLargest() *member[Queue] {
	if r.largest.size > 0 {
		return r.largest
	}
	return r.selectMember()
}
