package pathgroup

import (
	"iter"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// startUntrackedUpdate starts an update that no timeout repeats.
func (o *outbox) startUntrackedUpdate() {
	o.lastSequence++
	o.writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: o.lastSequence, AckUrgency: mesh.Urgent})
}

// SendPoll sends an empty update on path. That starts a handshake if either end has restarted.
func (t *Table) SendPoll(now mesh.Time, path mesh.Path, urgency mesh.Urgency) {
	t.outbox.startUntrackedUpdate()
	t.options.Sender.Send(now, path, urgency, t.outbox.writer.Bytes())
}

// EncodeEarlyMessages yields updates with the owned groups on path and their members, for a new process of path.Site, to which they
// can travel with the handshake (P6). Those on other paths fill the last update, because they would otherwise cross the backlog of
// a restarted hub twice. Each message is valid until the next.
func (t *Table) EncodeEarlyMessages(path mesh.Path) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		update := earlyUpdate{outbox: &t.outbox, site: path.Site}
		var otherGroups []*Group
		for _, group := range t.ListSiteGroups(path.Site) {
			switch {
			case !group.IsOwned || group.parent != nil:
			case group.Paths.Primary != path && group.Paths.Second.Path != path:
				otherGroups = append(otherGroups, group)
			case !update.appendWholeGroup(group, yield):
				return
			}
		}
		for _, group := range otherGroups {
			if update.recordCount > 0 && !update.hasRoom(2) {
				break
			}
			update.appendGroup(group, group.members)
		}
		if update.recordCount > 0 {
			yield(t.outbox.writer.Bytes())
		}
	}
}

// earlyUpdate is the message that EncodeEarlyMessages is writing for site.
type earlyUpdate struct {
	outbox      *outbox
	site        mesh.SiteID
	recordCount int
}

func (u *earlyUpdate) hasRoom(addedCount int) bool {
	return hasRoom(&u.outbox.writer, u.recordCount, addedCount)
}

func (u *earlyUpdate) appendItem(next item) {
	if u.recordCount == 0 {
		u.outbox.startUntrackedUpdate()
	}
	var record wire.GroupRecord
	next.fillRecord(u.site, &record)
	u.outbox.writer.AppendRecord(&record)
	u.recordCount++
}

// appendGroup appends group and as many of members as fit, and returns the rest.
func (u *earlyUpdate) appendGroup(group *Group, members []*Member) []*Member {
	u.appendItem(group)
	for ; len(members) > 0 && u.hasRoom(1); members = members[1:] {
		u.appendItem(members[0])
	}
	return members
}

// appendWholeGroup yields each message that fills up, and reports whether to continue. Each repeats group, because they may be reordered.
func (u *earlyUpdate) appendWholeGroup(group *Group, yield func([]byte) bool) bool {
	for members := group.members; ; {
		members = u.appendGroup(group, members)
		if !u.hasRoom(2) {
			if u.recordCount = 0; !yield(u.outbox.writer.Bytes()) {
				return false
			}
		}
		if len(members) == 0 {
			return true
		}
	}
}

// hasRoom reports whether an update with recordCount records can take addedCount more.
func hasRoom(writer *wire.GroupWriter, recordCount, addedCount int) bool {
	return len(writer.Bytes())+addedCount*wire.MaxGroupRecordSize <= wire.MaxMessageSize && recordCount+addedCount <= maxRecordsPerUpdate
}
