package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// minSilence exceeds the pauses of a call, and TCP's first retransmission timeouts.
const minSilence = 5 * time.Second

var _ flow.Forwarder = (*Forwarder)(nil)

// ScanConnections implements flow.Forwarder.
func (f *Forwarder) ScanConnections(cursor int) (_ []flow.Connection, nextCursor int) {
	now, core := f.readTime(), &f.core
	core.scanned, nextCursor = f.Connections().ScanConnections(cursor, core.scanned[:0])
	core.listed = core.listed[:0]
	for index := range core.scanned {
		core.listed = append(core.listed, describeConnection(now, &core.scanned[index]))
	}
	return core.listed, nextCursor
}

// FindConnection implements flow.Forwarder.
func (f *Forwarder) FindConnection(key mesh.ConnectionKey) (flow.Connection, bool) {
	info, exists := f.Connections().FindConnection(key)
	return describeConnection(f.readTime(), &info), exists
}

// describeConnection gives a denied connection no route, because none of its packets takes one.
func describeConnection(now mesh.Time, info *conntrack.Info) flow.Connection {
	described := flow.Connection{Key: info.Key, Initiator: info.Initiator, Cursor: info.Cursor}
	if !info.IsDenied {
		described.Route = info.Route
	}
	// ActivityTime is up to a second before the last packet.
	switch silence := now.Sub(info.ActivityTime) - time.Second; {
	case info.HasEnded && silence > 0:
		described.Activity = flow.ActivityFinished
	case silence >= minSilence:
		described.Activity = flow.ActivitySilent
	}
	return described
}
