package replication

import (
	"errors"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// ReadNewestVersion returns a version that includes every edit that was acknowledged before the call. It needs a quorum.
// onResult is called as for SubmitEdit.
func (p *Plane) ReadNewestVersion(now mesh.Time, onResult func(now mesh.Time, version uint64, err error)) {
	read := &call{
		// No edit has the empty ID, so the reply states the version as of which it is not committed.
		newRequest: func(requestID uint64, _ *wire.ReplicaStatus) wire.ConfigMessage {
			return &wire.LookupRequest{RequestID: requestID}
		},
		onReply: func(now mesh.Time, reply *wire.ReplicaReply) {
			if reply.Code != wire.ReplyNotFound {
				onResult(now, 0, errors.New(reply.Reason))
				return
			}
			onResult(now, reply.Version, nil)
		},
	}
	p.startRead(now, read, func(_ mesh.Time, _ mesh.SiteID, status *wire.ReplicaStatus) bool { return status.Leader != 0 })
}
