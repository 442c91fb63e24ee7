package replica

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A new group needs the logs of all five, but only three disks that take writes. So a replica whose
// disk is full still offers its log and, if that is the best, sends it to the others. It never votes.

// unwritableRejoinDelay is the time that the others have to store a new group's state.
const unwritableRejoinDelay = 5 * time.Second

// unwritableState is the part in a group's formation of a replica whose storage has failed.
type unwritableState struct {
	bootstraps []*mesh.BulkTransfer // in flight
	rejoinTime mesh.Time
}

// isNeededForNewGroup reports whether the other four lack a quorum, and wait only for the log of this replica.
func (r *Replica) isNeededForNewGroup(now mesh.Time) bool {
	u := &r.unwritable
	if len(u.bootstraps) > 0 {
		u.rejoinTime = now.Add(unwritableRejoinDelay)
	}
	u.bootstraps = slices.DeleteFunc(u.bootstraps, func(bulk *mesh.BulkTransfer) bool { return bulk.Status() != mesh.TransferPending })
	usableCount, voterCount := 0, 0
	for _, status := range r.listPeerStatuses(now) {
		if status.Phase >= wire.ReplicaRecovering {
			usableCount++
		}
		if status.Phase == wire.ReplicaVoter {
			voterCount++
		}
	}
	return now >= u.rejoinTime && usableCount == wire.ReplicaCount-1 && voterCount < wire.ReplicaQuorum
}

// sendUnstoredState bootstraps the other members of a group whose founder could not write checkpoint.
func (r *Replica) sendUnstoredState(group *groupStatus, checkpoint *logRecord, state *stateSnapshot) {
	for index, status := range group {
		if status == nil || index == r.index {
			continue
		}
		bulk := &mesh.BulkTransfer{}
		r.unwritable.bootstraps = append(r.unwritable.bootstraps, bulk)
		r.options.Executor.Submit(func() (err error) {
			bulk.Message, err = encodeBootstrap(*checkpoint, state, status)
			return err
		}, func(now mesh.Time, err error) {
			if err != nil {
				r.options.Logger.Error("bootstrap not sent", "error", err)
				bulk.Finish(mesh.TransferAbandoned)
				return
			}
			r.options.Network.SendBulk(now, r.sites[index], bulk)
		})
	}
}
