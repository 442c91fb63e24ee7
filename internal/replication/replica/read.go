package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	readTimeout       = 1500 * time.Millisecond
	readRetryInterval = 200 * time.Millisecond
	// maxPendingReadBatches bounds the quorum round trips in flight. Further reads wait, and share one.
	maxPendingReadBatches = 8
)

// readCallback receives the member, whose state includes every edit that was
// committed when the read was requested, or nil if there was no quorum.
type readCallback func(now mesh.Time, m *member)

// readBatch is a set of linearizable reads that share one Raft ReadIndex request.
type readBatch struct {
	context   []byte
	certified *config.Config // the local certified version at startTime
	startTime mesh.Time
	issueTime mesh.Time // 0 while the batch takes more reads
	index     uint64    // the commit index that a quorum confirmed, or 0
	callbacks []readCallback
}

// ReadCommittedVersion implements gossip.Authority.
func (r *Replica) ReadCommittedVersion(now mesh.Time, onRead func(now mesh.Time, version uint64)) {
	r.requestRead(now, func(now mesh.Time, m *member) {
		if m == nil {
			onRead(now, 0)
			return
		}
		onRead(now, m.state.config.Version)
	})
}

func (r *Replica) requestRead(now mesh.Time, callbacks ...readCallback) {
	if len(r.reads) == 0 || r.reads[len(r.reads)-1].issueTime != 0 || now.Sub(r.reads[len(r.reads)-1].startTime) >= readRetryInterval {
		context := binary.BigEndian.AppendUint64(nil, r.options.Random.Uint64())
		r.reads = append(r.reads, &readBatch{context: context, certified: r.versions.Config(), startTime: now})
	}
	batch := r.reads[len(r.reads)-1]
	batch.callbacks = append(batch.callbacks, callbacks...)
}

// checkQuorum is like requestRead, but may use a quorum round trip that began up to maxQuorumCheckAge ago.
func (r *Replica) checkQuorum(now mesh.Time, callback readCallback) {
	isRecent := func(batch *readBatch) bool { return now.Sub(batch.startTime) <= maxQuorumCheckAge }
	if m := r.member; m.lastRead != nil && isRecent(m.lastRead) && m.describeFault(now) == "" {
		callback(now, m)
	} else if index := slices.IndexFunc(r.reads, isRecent); index >= 0 {
		r.reads[index].callbacks = append(r.reads[index].callbacks, callback)
	} else {
		r.requestRead(now, callback)
	}
}

func (r *Replica) advanceReads(now mesh.Time) {
	for len(r.reads) > 0 && now.Sub(r.reads[0].startTime) >= readTimeout {
		r.finishOldestRead(now, nil)
	}
	m := r.member
	if m == nil || m.node.BasicStatus().Lead == raft.None {
		return
	}
	if len(r.reads) == 0 && m.lostVersionDetail == "" && r.versions.Config().Version > m.state.config.Version {
		r.requestRead(now) // tells a lost version from replication lag
	}
	for _, batch := range r.reads[:min(len(r.reads), maxPendingReadBatches)] {
		if batch.index == 0 && (batch.issueTime == 0 || now.Sub(batch.issueTime) >= readRetryInterval) {
			batch.issueTime = now
			m.node.ReadIndex(batch.context)
		}
	}
}

// completeReads records the confirmed indexes, and finishes the reads whose index is applied.
func (r *Replica) completeReads(now mesh.Time, readStates []raft.ReadState) {
	for _, readState := range readStates {
		// A confirmation also covers the batches that were requested earlier.
		index := slices.IndexFunc(r.reads, func(batch *readBatch) bool { return bytes.Equal(batch.context, readState.RequestCtx) })
		for _, batch := range r.reads[:index+1] {
			if batch.index == 0 {
				batch.index = readState.Index
			}
		}
	}
	for m := r.member; m != nil && len(r.reads) > 0 && r.reads[0].index != 0 && r.reads[0].index <= m.applied.GetIndex() &&
		!m.state.isTentative; {
		m.recordRead(now, r.reads[0])
		if m.describeFault(now) != "" {
			r.finishOldestRead(now, nil)
		} else {
			r.finishOldestRead(now, m)
		}
	}
}

// recordRead detects a group that formed after more than two disks were lost, while no
// gateway with a later version was reachable. Another edit would reuse a version number.
func (m *member) recordRead(now mesh.Time, batch *readBatch) {
	m.lastRead, m.lastReadEndTime = batch, now
	if batch.certified.Version > m.state.config.Version {
		m.lostVersionDetail = describeLostVersion(batch.certified.Version, m.state.config.Version)
	}
}

func (m *member) lacksVersion(certified *config.Config) bool {
	applied := m.state.config
	return certified.Version > applied.Version || isConflict(certified, applied)
}

func isConflict(first, second *config.Config) bool {
	return first.Version == second.Version && first.Digest() != second.Digest()
}

// detectConflict stops a member whose log gives the signed version other contents, until the two agree on a later one.
// No gateway could apply the edits that it acknowledged.
func (m *member) detectConflict() {
	switch certified := m.replica.versions.Config(); {
	case certified.Digest() == m.state.config.Digest():
		m.lostVersionDetail = ""
	case m.lostVersionDetail == "" && isConflict(certified, m.state.config):
		m.lostVersionDetail = describeConflict(certified.Version)
		m.replica.options.Logger.Error("one version number has two contents", "version", certified.Version)
	}
}

func (r *Replica) finishOldestRead(now mesh.Time, m *member) {
	batch := r.reads[0]
	r.reads = slices.Delete(r.reads, 0, 1)
	for _, callback := range batch.callbacks {
		callback(now, m)
	}
	batch.callbacks = nil
}
