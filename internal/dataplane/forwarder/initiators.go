package forwarder

import (
	"cmp"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// Only a flow's first packet shows which host opened it, and both gateways can crash right after that packet.
// So each records the initiator of every current flow in Options.InitiatorFile, and the initiator's gateway does so before it sends the packet.
// A TCP connection needs that record only until it is in the connectionSet, where a SYN without an answer must evict nothing.

// maxRecordDelay bounds the wait of a first packet for the disk. After a timeout no packet waits until the disk has caught up.
const maxRecordDelay = 100 * time.Millisecond

// initiatorState belongs to the core's goroutine, except for file, hasWaitingEntries and errorLog.
type initiatorState struct {
	file              *initiatorFile // nil without Options.InitiatorFile
	writes, syncs     recordWaitQueue
	hasWaitingEntries atomic.Bool
	timeoutTimer      *time.Timer
	errorLog          rate.Sometimes
	// recoveredKeys are those of the previous process's TCP connections, until idleTimeout after openTime.
	recoveredKeys []flow.TupleKey
	// retainedKeys are those of open connections that have no entry, in order of expiryTime.
	retainedKeys []retainedKey
}

type retainedKey struct {
	key        flow.TupleKey
	expiryTime mesh.Time
}

// recordWaitQueue holds the entries that wait for a count of the initiatorFile.
type recordWaitQueue struct {
	waits         []recordWait // in order of deadline
	stalledNumber uint64       // of the last change whose wait timed out
}

type recordWait struct {
	entry        *entry
	changeNumber uint64
	deadline     mesh.Time
}

func (f *Forwarder) loadInitiators() {
	if f.options.InitiatorFile == "" {
		return
	}
	state := &f.control.initiators
	// Only the runtime copy is sure to have every record, because the disk may have been full or stalled.
	_, fileErr := os.Stat(f.options.InitiatorFile)
	_, copyErr := os.Stat(f.options.InitiatorCopyFile)
	f.hasLostRecords.Store(copyErr != nil && (fileErr == nil || !f.options.IsNewMesh))
	var err error
	if state.file, err = readInitiatorFile(f.options.InitiatorFile, f.options.InitiatorCopyFile); err != nil {
		f.options.Logger.Warn("the initiators of flows may be lost", "path", f.options.InitiatorFile, "error", err)
	}
	state.errorLog.Interval, state.timeoutTimer = connectionRetryInterval, time.AfterFunc(maxRecordDelay, f.options.Wake)
	var flowRecords []cutOffRecord
	for key, slot := range state.file.slotByKey {
		if record := (cutOffRecord{Key: key, Initiator: state.file.records[slot].Initiator}); policy.Protocol(key.Protocol) == policy.ProtocolTCP {
			f.connections.recoverRecord(record)
			state.recoveredKeys = append(state.recoveredKeys, key)
		} else {
			flowRecords = append(flowRecords, record)
		}
	}
	f.control.savedCutOffs = append(f.control.savedCutOffs, flowRecords...)
}

// recordInitiator stores the initiator of e if a restart would need it, and returns the number of that change, or 0.
func (f *Forwarder) recordInitiator(e *entry) (changeNumber uint64) {
	file := f.control.initiators.file
	isNeeded := e.isTCP() == e.isOpening || e.isTCP() && e.isOriginKnown && e.control.serviceSite != 0
	if file == nil || !isNeeded || e.isDenied && !e.control.isCutOff && e.doubt < doubtAtSender {
		return 0
	}
	if e.initiator != f.options.Site && !e.isOriginKnown && !e.control.hasHadFlow && f.mayHaveOtherGateway(e) {
		return 0 // Its first packet may be a reply to a flow of the other gateway.
	}
	return file.storeRecord(initiatorRecord{Key: e.key, Initiator: e.getRecordedInitiator(), ServiceSite: e.control.serviceSite})
}

// restoreServiceSite gives the new entry e the site from which its first packet came, or else that of its record.
func (f *Forwarder) restoreServiceSite(e *entry) {
	if file := f.control.initiators.file; file != nil && !e.isOpening {
		e.control.serviceSite = file.findServiceSite(e.key)
	}
	if e.isOriginKnown {
		f.recordServiceSite(e, e.path.Site)
	}
}

// recordServiceSite takes the remote site of e, or 0. If both gateways lose the flow, only that record keeps it at its site.
func (f *Forwarder) recordServiceSite(e *entry, site mesh.SiteID) {
	isNew := site != 0 && site != cmp.Or(e.control.serviceSite, e.initiator)
	if isNew && (e.initiator == f.options.Site || !e.isTCP()) && isSharedAddress(f.config.Load(), e.key.FiveTuple().Reverse()) {
		e.control.serviceSite = site
		f.recordInitiator(e)
	}
}

// recordNewEntry makes the first packet of a local host wait until its record is synced. While syncs stall, it still waits
// for the write, which outlasts a crash of the process.
func (f *Forwarder) recordNewEntry(now mesh.Time, e *entry) {
	state, changeNumber := &f.control.initiators, f.recordInitiator(e)
	if changeNumber == 0 || e.initiator != f.options.Site || e.path != (mesh.Path{}) {
		return
	}
	wait := recordWait{entry: e, changeNumber: changeNumber, deadline: now.Add(maxRecordDelay)}
	state.hasWaitingEntries.Store(true) // before the counts are read, so that no wake-up is missed
	state.writes.addWait(wait, state.file.getWrittenCount())
	state.file.requestSync(changeNumber)
	state.syncs.addWait(wait, state.file.syncedCount.Load())
}

func (q *recordWaitQueue) addWait(wait recordWait, completedCount uint64) {
	if completedCount < wait.changeNumber && completedCount >= q.stalledNumber {
		wait.entry.control.recordWaitCount++
		q.waits = append(q.waits, wait)
	}
}

// takeEntry returns an entry whose wait has ended, or nil.
func (q *recordWaitQueue) takeEntry(now mesh.Time, completedCount uint64) *entry {
	if len(q.waits) == 0 {
		return nil
	}
	wait := q.waits[0]
	if completedCount < wait.changeNumber {
		if now < wait.deadline {
			return nil
		}
		q.stalledNumber = wait.changeNumber
	}
	q.waits[0], q.waits = recordWait{}, q.waits[1:]
	wait.entry.control.recordWaitCount--
	return wait.entry
}

func (q *recordWaitQueue) getDeadline() mesh.Time {
	if len(q.waits) == 0 {
		return mesh.Never
	}
	return q.waits[0].deadline
}

// releaseRecordedEntries decides the entries that wait no longer.
func (f *Forwarder) releaseRecordedEntries(now mesh.Time, table *flow.Table) {
	state := &f.control.initiators
	if !state.hasWaitingEntries.Load() {
		return
	}
	f.releaseEntries(now, table, &state.writes, state.file.getWrittenCount())
	f.releaseEntries(now, table, &state.syncs, state.file.syncedCount.Load())
	deadline := min(state.writes.getDeadline(), state.syncs.getDeadline())
	if state.hasWaitingEntries.Store(deadline != mesh.Never); deadline != mesh.Never {
		state.timeoutTimer.Reset(deadline.Sub(now))
	}
}

// releaseEntries takes many more entries from queue than an Advance can add, so that a flood of new flows builds no backlog there.
func (f *Forwarder) releaseEntries(now mesh.Time, table *flow.Table, queue *recordWaitQueue, completedCount uint64) {
	for range maxVisitsPerStep {
		e := queue.takeEntry(now, completedCount)
		if e == nil {
			return
		}
		if e.control.recordWaitCount == 0 && !f.cache.isReplaced(e) {
			f.copyDecision(now, table, e)
		}
	}
	f.options.Wake()
}

// releaseInitiator is forgetInitiator, but keeps an open connection for serviceIdleTimeout if its record names a site or isUnsavedConnection.
func (f *Forwarder) releaseInitiator(now mesh.Time, key flow.TupleKey) {
	state := &f.control.initiators
	if state.file != nil && (f.isUnsavedConnection(key) || state.file.findServiceSite(key) != 0 && f.connections.findInitiator(key) != 0) {
		state.retainedKeys = append(state.retainedKeys, retainedKey{key, now.Add(serviceIdleTimeout)})
	} else {
		f.forgetInitiator(key)
	}
}

// isUnsavedConnection reports whether key is an open connection that Options.ConnectionFile may lack.
func (f *Forwarder) isUnsavedConnection(key flow.TupleKey) bool {
	return f.connections.isLogBehind.Load() && f.connections.findInitiator(key) != 0
}

// forgetInitiator deletes the record of key, unless a flow or unboundInitiators still has it.
func (f *Forwarder) forgetInitiator(key flow.TupleKey) {
	file, unbound := f.control.initiators.file, &f.control.unbound
	if file != nil && f.cache.findKey(key) == nil && unbound.findInitiator(key) == 0 {
		file.deleteKey(key)
	}
}

// expireInitiators ends the records that no flow has used again.
func (f *Forwarder) expireInitiators(now mesh.Time) {
	for key := range f.control.unbound.expireRecords(now) {
		f.forgetInitiator(key)
	}
	state := &f.control.initiators
	if f.control.openTime != 0 && now.Sub(f.control.openTime) >= idleTimeout {
		for _, key := range state.recoveredKeys {
			f.releaseInitiator(now, key)
		}
		state.recoveredKeys = nil
	}
	for keys := &state.retainedKeys; len(*keys) > maxConnectionCount || len(*keys) > 0 && now >= (*keys)[0].expiryTime; {
		key := (*keys)[0].key
		if *keys = (*keys)[1:]; len(*keys) < maxConnectionCount && f.isUnsavedConnection(key) {
			f.releaseInitiator(now, key)
		} else {
			f.forgetInitiator(key)
		}
	}
}

// closeInitiatorFile saves the remaining changes. No worker may run.
func (f *Forwarder) closeInitiatorFile() {
	if state := &f.control.initiators; state.file != nil {
		state.timeoutTimer.Stop()
		state.hasWaitingEntries.Store(false)
		if state.file.runtimeCopy != nil {
			f.reportInitiatorProgress(state.file.writeCopy())
		}
		f.reportInitiatorProgress(state.file.writeChanges())
		f.reportInitiatorProgress(state.file.syncChanges())
	}
}
