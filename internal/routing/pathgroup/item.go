package pathgroup

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// item is something whose current state a remote site must get.
type item interface {
	getDelivery() *delivery
	// fillRecord returns false if the item no longer concerns site.
	fillRecord(site mesh.SiteID, record *wire.GroupRecord) bool
}

// delivery is the state of an item in the outbox.
type delivery struct {
	revision, ackedRevision uint32
	queuedSite              mesh.SiteID // 0 unless the item is in that site's queue
}

func (d *delivery) getDelivery() *delivery { return d }

func (d *delivery) isAcknowledged() bool { return d.ackedRevision == d.revision }

// notice is an item that reports the end of a group or member.
type notice struct {
	delivery
	kind        wire.GroupRecordKind
	label       mesh.GroupLabel
	memberID    MemberID
	isTableFull bool
	isObsolete  func() bool // optional
}

// fillRecord implements item.
func (n *notice) fillRecord(_ mesh.SiteID, record *wire.GroupRecord) bool {
	record.Kind, record.Label, record.MemberID, record.IsTableFull = n.kind, n.label, uint64(n.memberID), n.isTableFull
	return n.isObsolete == nil || !n.isObsolete()
}
