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
// can travel with the handshake (P6). Each message is valid until the next.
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
		for _, group := range t.ListSiteGroups(path.Site) {
			if !group.IsOwned || group.parent != nil || group.Paths.Primary != path && group.Paths.Second.Path != path {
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
		if recordCount > 0 {
			yield(writer.Bytes())
		}
	}
}

// hasRoom reports whether an update with recordCount records can take addedCount more.
func hasRoom(writer *wire.GroupWriter, recordCount, addedCount int) bool {
	return len(writer.Bytes())+addedCount*wire.MaxGroupRecordSize <= wire.MaxMessageSize && recordCount+addedCount <= maxRecordsPerUpdate
}
