package replica

import (
	"crypto/sha256"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// installTimeout is the time that a replica has to store a delivered state before it is sent again.
const installTimeout = 10 * time.Second

// stateTransfer is a snapshot or a bootstrap for one replica. It is encoded, waits for its turn, is sent, and is installed.
// No timeout limits the sending, because that takes minutes on a slow link. The transport ends it if it makes no progress.
type stateTransfer struct {
	raftID          uint64
	isBootstrap     bool
	bulk            *mesh.BulkTransfer // nil while the executor encodes the message
	isStarted       bool
	installDeadline mesh.Time // 0 until the message is delivered
}

// computeDigest identifies the contents of s, whether or not they are tentative.
func (s *stateSnapshot) computeDigest() ([]byte, error) {
	contents := *s
	contents.isTentative = false
	data, err := contents.encode()
	digest := sha256.Sum256(data)
	return digest[:], err
}

func (m *member) sendSnapshot(message *raftpb.Message, state *stateSnapshot) {
	groupID := m.groupID
	m.queueTransfer(&stateTransfer{raftID: message.GetTo()}, func() ([]byte, error) {
		data, err := state.encode()
		if err != nil {
			return nil, err
		}
		message.Snapshot.Data = data
		return encodeRaftMessage(wire.RaftMessage{GroupID: groupID}, message)
	})
}

// sendBootstrap gives the applied state to a recovering replica whose fresh Raft ID is a member.
// After a mere reboot its log usually holds that state already, and the digest stands for it.
func (m *member) sendBootstrap(status *wire.ReplicaStatus) {
	if transfer := m.stateTransfers[getReplicaIndex(status.RaftID)]; transfer != nil && transfer.raftID == status.RaftID {
		return
	}
	checkpoint, state := m.newCheckpoint(), m.state.stateSnapshot
	transfer := &stateTransfer{raftID: status.RaftID, isBootstrap: true}
	m.queueTransfer(transfer, func() ([]byte, error) { return encodeBootstrap(*checkpoint, &state, status) })
}

// encodeBootstrap returns the message that gives checkpoint and state to the sender of status.
func encodeBootstrap(checkpoint logRecord, state *stateSnapshot, status *wire.ReplicaStatus) ([]byte, error) {
	digest, err := state.computeDigest()
	if err != nil {
		return nil, err
	}
	checkpoint.raftID = status.RaftID
	bootstrap := &wire.Bootstrap{RaftID: status.RaftID}
	if slices.Equal(digest, status.StateDigest) {
		bootstrap.StateDigest, bootstrap.IsTentative = digest, state.isTentative
		bootstrap.Record, err = checkpoint.encode()
	} else {
		bootstrap.Record, err = checkpoint.encodeCheckpoint(state)
	}
	return wire.EncodeConfigMessage(bootstrap), err
}

// queueTransfer replaces the transfer to the same replica, and runs encodeMessage on the executor.
func (m *member) queueTransfer(transfer *stateTransfer, encodeMessage func() ([]byte, error)) {
	peerIndex := getReplicaIndex(transfer.raftID)
	m.cancelTransfer(peerIndex)
	m.stateTransfers[peerIndex] = transfer
	bulk := &mesh.BulkTransfer{}
	m.replica.options.Executor.Submit(func() (err error) {
		bulk.Message, err = encodeMessage()
		return err
	}, func(_ mesh.Time, err error) {
		transfer.bulk = bulk
		if err != nil {
			m.logRaftError(err)
			bulk.Finish(mesh.TransferAbandoned)
		}
	})
}

func (m *member) cancelTransfer(peerIndex int) {
	if transfer := m.stateTransfers[peerIndex]; transfer != nil {
		transfer.bulk.Finish(mesh.TransferAbandoned)
		m.stateTransfers[peerIndex] = nil
	}
}

// advanceTransfers removes the transfers that have ended, so that Raft or the next status can repeat them, and starts those that wait.
func (m *member) advanceTransfers(now mesh.Time) {
	sendingCount := 0
	for index, transfer := range m.stateTransfers {
		switch {
		case transfer == nil || transfer.bulk == nil:
		case transfer.hasEnded(now) || m.isObsolete(now, transfer):
			m.node.ReportSnapshot(transfer.raftID, raft.SnapshotFailure) // no effect after an acknowledgement
			m.cancelTransfer(index)
		case transfer.isStarted && transfer.installDeadline == 0:
			sendingCount++
		}
	}
	for index, transfer := range m.stateTransfers {
		if transfer == nil || transfer.bulk == nil || transfer.isStarted {
			continue
		}
		if sendingCount < m.getTransferLimit(now) || len(transfer.bulk.Message) <= wire.MaxSinglePacketMessageSize {
			transfer.isStarted = true
			sendingCount++
			m.replica.options.Network.SendBulk(now, m.replica.sites[index], transfer.bulk)
		}
	}
}

// getTransferLimit returns the number of transfers that may run at once. They share the
// sender's uplink, so a founder starts only as many as its group needs for a quorum.
func (m *member) getTransferLimit(now mesh.Time) int {
	limit := wire.ReplicaQuorum - 1
	for _, status := range m.replica.listPeerStatuses(now) {
		if !m.isLeader() && status.Phase != wire.ReplicaRecovering {
			limit--
		}
	}
	return max(limit, 1)
}

// hasEnded also starts the installation's timeout.
func (t *stateTransfer) hasEnded(now mesh.Time) bool {
	status := t.bulk.Status()
	if status == mesh.TransferDelivered && t.installDeadline == 0 {
		t.installDeadline = now.Add(min(getRepeatTimeout(t.bulk.Message), installTimeout))
	}
	return status == mesh.TransferAbandoned || status == mesh.TransferDelivered && now >= t.installDeadline
}

// isObsolete reports whether the receiver of transfer would discard it.
func (m *member) isObsolete(now mesh.Time, transfer *stateTransfer) bool {
	if !transfer.isBootstrap {
		return !m.isLeader()
	}
	status := m.replica.getPeerStatus(now, getReplicaIndex(transfer.raftID))
	return status != nil && (status.Phase != wire.ReplicaRecovering || status.RaftID != transfer.raftID)
}
