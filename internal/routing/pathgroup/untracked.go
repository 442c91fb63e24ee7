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
		writer, recordCount := &t.outbox.writer, 0
		appendItem := func(next item) {
			if recordCount == 0 {
				t.outbox.startUntrackedUpdate()
			}
			var record wire.GroupRecord
			next.fillRecord(path.Site, &record)
			writer.AppendRecord(&record)
			recordCount++
		}
		var otherGroups []*Group
		for _, group := range t.ListSiteGroups(path.Site) {
			if !group.IsOwned || group.parent != nil {
				continue
			}
			if group.Paths.Primary != path && group.Paths.Second.Path != path {
				otherGroups = append(otherGroups, group)
				continue
			}
			// Each message repeats the group, because the messages may be reordered.
			for index := 0; index == 0 || index < len(group.members); {
				appendItem(group)
				for ; index < len(group.members) && hasRoom(writer, recordCount, 1); index++ {
					appendItem(group.members[index])
				}
				if index = max(index, 1); !hasRoom(writer, recordCount, 2) {
					if recordCount = 0; !yield(writer.Bytes()) {
						return
					}
				}
			}
		}
		for _, group := range otherGroups {
			if recordCount > 0 && !hasRoom(writer, recordCount, 2) {
				break
			}
			appendItem(group)
			for index := 0; index < len(group.members) && hasRoom(writer, recordCount, 1); index++ {
				appendItem(group.members[index])
			}
		}
		if recordCount > 0 {
			yield(writer.Bytes())
		}
	}
}

// hasRoom reports whether an update with recordCount records can take addedCount more.
func hasRoom(writer *wire.GroupWriter, recordCount, addedCount int) bool {
	return len(writer.Bytes())+addedCount*wire.MaxGroupRecordSize <= wire.MaxMessageSize && recordCount+addedCount <= maxRecordsPerUpdate
}
