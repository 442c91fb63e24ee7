package flow

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The summary lags, and a site may not have received the last message. So what a restart must know about a flow
// is appended to the log before the flow is placed, and before its close is answered.

const (
	// logTimeout is how long a placement or an answer waits for a stalled disk.
	logTimeout = 250 * time.Millisecond
	// maxLogBufferSize is the size of the unwritten changes at which the log counts as failed.
	maxLogBufferSize = 256 << 20
)

// LogCopy is a file that holds the log, and the executor that writes it.
type LogCopy struct {
	Storage  LogStorage
	Executor mesh.Executor
}

// logWriter buffers the changes for one copy. One write takes all that were made during the previous one.
type logWriter struct {
	file     *logFile
	executor mesh.Executor

	changes     []byte    // not submitted yet
	replacesAll bool      // changes is the whole content
	writeTime   mesh.Time // when changes is due; mesh.Never if it is empty
	retryTime   mesh.Time // 0 unless a write has failed, in which case changes are discarded until then

	durablePosition uint64
	writeDeadline   mesh.Time // logTimeout after the start of the running write; mesh.Never if none runs
}

// flowLog is the state that the copies share.
type flowLog struct {
	writers     []*logWriter // empty if there is no log
	wasComplete bool         // the previous process left a log that is not obsolete
	position    uint64       // the number of changes

	// placementByFlow also holds those whose wait has ended, and that wait for the selector again.
	placementByFlow map[*Flow]*loggedPlacement
	placements      []*loggedPlacement // oldest first
	callbacks       []*logCallback     // likewise

	sites           map[mesh.SiteID]bool // of the logSite entries
	serviceTupleIDs []ID                 // of the logServiceTuple entries of placed flows
}

// logWait ends when position is durable, or at deadline.
type logWait struct {
	position uint64
	deadline mesh.Time
}

// loggedPlacement is a pending flow whose placement on path has been logged.
type loggedPlacement struct {
	logWait
	flow    *Flow
	key     pendingKey
	path    mesh.Path
	version uint64
}

type logCallback struct {
	logWait
	onDone func()
}

// loadLog adds the log's entries to the previous summary. A log that the journal's last boot did not keep is obsolete.
func (t *Table) loadLog(now mesh.Time, copies []LogCopy) {
	t.log = flowLog{sites: make(map[mesh.SiteID]bool), placementByFlow: make(map[*Flow]*loggedPlacement)}
	for _, logCopy := range copies {
		t.log.writers = append(t.log.writers, &logWriter{
			file: &logFile{storage: logCopy.Storage}, executor: logCopy.Executor, replacesAll: true, writeTime: now, writeDeadline: mesh.Never,
		})
	}
	t.log.putEntry(now, logBoot, ID(t.bootNonce), nil)
	bootNonces := t.journal.bootNonces
	if len(bootNonces) < 2 {
		return
	}
	previousBoot := ID(bootNonces[len(bootNonces)-2])
	var entries logEntries
	for _, writer := range t.log.writers {
		stored, _ := writer.file.readEntries() // An unreadable log is a lost one.
		if _, isCurrent := stored[logKey{logBoot, previousBoot}]; isCurrent && entries == nil {
			entries = stored
		}
	}
	if entries == nil {
		return
	}
	t.log.wasComplete = true
	t.log.putEntry(now, logBoot, previousBoot, nil) // The journal may never record this boot.
	for _, key := range entries.listKeys() {
		if t.loadLogEntry(key, entries[key]) {
			t.log.putEntry(now, key.kind, key.id, entries[key])
		} else if key.kind == logReplacement && len(entries[key]) == 8 {
			t.loadReplacement(now, key.id, binary.BigEndian.Uint64(entries[key]))
		}
	}
	t.summary.previous.sortTupleHashes()
}

// loadLogEntry reports whether the entry stays in the log.
func (t *Table) loadLogEntry(key logKey, value []byte) bool {
	previous := &t.summary.previous
	switch {
	case key.kind == logUnbound:
		unbound, isValid := readUnboundRecord(new(wire.NewReader(value)))
		if isValid {
			t.restart.unboundRecords[ID(unbound.record.ID)] = &unbound
		}
		return isValid
	case key.kind == logSite:
		if t.log.sites[mesh.SiteID(key.id)] = true; !slices.Contains(previous.sites, mesh.SiteID(key.id)) {
			previous.sites = append(previous.sites, mesh.SiteID(key.id))
		}
	case key.kind == logServiceName:
		t.deletedServiceNames[mesh.ServiceID(key.id)] = string(value)
	case key.kind == logClose:
		previous.closedIDs = append(previous.closedIDs, key.id)
		return false // disclaimClosedFlows adds it again.
	case key.kind == logServiceTuple && len(value) == 4:
		previous.tupleHashes = append(previous.tupleHashes, binary.BigEndian.Uint32(value))
		t.log.serviceTupleIDs, t.summary.isFileStale = append(t.log.serviceTupleIDs, key.id), true
	case key.kind == logClosedTuple && len(value) == 4:
		t.restart.closedTuples[uint64(key.id)] = binary.BigEndian.Uint32(value)
	case key.kind == logForeignTuple && len(value) == tupleKeySize:
		t.restart.foreignTuples[key.id] = decodeTupleKey(value)
	default:
		return false
	}
	return true
}

func (l *flowLog) isWritable() bool {
	return slices.ContainsFunc(l.writers, func(writer *logWriter) bool { return writer.retryTime == 0 })
}

// putEntry sets an entry. Unless something waits for it, it is written within pollInterval.
func (l *flowLog) putEntry(now mesh.Time, kind logKind, id ID, value []byte) {
	l.position++
	for _, writer := range l.writers {
		if writer.retryTime != 0 {
			writer.durablePosition = l.position
			continue
		}
		writer.changes, writer.writeTime = appendLogChange(writer.changes, kind, id, value), min(writer.writeTime, now.Add(pollInterval))
		if len(writer.changes) > maxLogBufferSize {
			l.discardChanges(now, writer)
		}
	}
}

func (l *flowLog) deleteEntry(now mesh.Time, kind logKind, id ID) {
	l.putEntry(now, kind|logDeletionFlag, id, nil)
}

func (l *flowLog) putSite(now mesh.Time, site mesh.SiteID) {
	if l.isWritable() && !l.sites[site] {
		l.sites[site] = true
		l.putEntry(now, logSite, ID(site), nil)
	}
}

// pruneLoggedSites deletes the entries of the sites that the summary no longer lists.
func (t *Table) pruneLoggedSites(now mesh.Time) {
	for site := range t.log.sites {
		if !t.summary.sites[site] && !slices.Contains(t.summary.previous.sites, site) {
			delete(t.log.sites, site)
			t.log.deleteEntry(now, logSite, ID(site))
		}
	}
}

// discardChanges ends every wait for writer, and starts its copy empty after maintenanceInterval. A failing disk must not stop routing.
func (l *flowLog) discardChanges(now mesh.Time, writer *logWriter) {
	writer.changes, writer.durablePosition, writer.writeTime, writer.retryTime = nil, l.position, mesh.Never, now.Add(maintenanceInterval)
}

// startLogWait makes the present changes due.
func (t *Table) startLogWait(now mesh.Time) logWait {
	for _, writer := range t.log.writers {
		if len(writer.changes) > 0 {
			writer.writeTime, t.deadline = now, now
		}
	}
	return logWait{t.log.position, now.Add(logTimeout)}
}

func (l *flowLog) hasEnded(now mesh.Time, wait logWait) bool {
	return now >= wait.deadline || !slices.ContainsFunc(l.writers, func(writer *logWriter) bool {
		return writer.durablePosition < wait.position && now < writer.writeDeadline
	})
}

// AwaitLog calls onDone once no restart can undo the closes and the results of ErrNotFound so far, or once the disk has failed or stalled.
// That is either at once or from Advance. onDone must not call the table.
func (t *Table) AwaitLog(now mesh.Time, onDone func()) {
	if wait := t.startLogWait(now); t.log.hasEnded(now, wait) && len(t.log.callbacks) == 0 {
		onDone()
	} else {
		t.log.callbacks = append(t.log.callbacks, &logCallback{wait, onDone})
	}
}

// SyncLog starts the write that AwaitLog would wait for.
func (t *Table) SyncLog(now mesh.Time) { t.startLogWait(now) }

// logPlacement records that a pending flow is about to take decision. It reports whether the flow must wait for that write.
// A flow waits again only for another site, and not beyond logTimeout in all.
func (t *Table) logPlacement(now mesh.Time, flow *Flow, key pendingKey, decision mesh.Decision) (mustWait bool) {
	logged := t.log.placementByFlow[flow]
	if !t.log.isWritable() || decision.Path.Site == 0 || logged != nil && logged.path == decision.Path && logged.key == key {
		return false
	}
	unbound := t.newUnboundRecord(now, flow, t.stampDecision(now, decision))
	unbound.record.Dwell.IsUnconfirmed = true // The flow may take another path after the wait.
	t.log.putEntry(now, logUnbound, flow.id, unbound.appendBytes(nil))
	flow.flags |= flagLogHasRecord
	if flow.tuple != nil && flow.service != 0 {
		t.log.putEntry(now, logServiceTuple, flow.id, binary.BigEndian.AppendUint32(nil, flow.tuple.key.computeHash()))
	}
	t.logForeignTuple(now, flow, decision.Path.Site)
	t.logReplacement(now, flow, decision.Path.Site)
	t.log.putSite(now, decision.Path.Site)
	wait := t.startLogWait(now)
	if logged != nil {
		wait.deadline = logged.deadline
	}
	if logged != nil && logged.path.Site == decision.Path.Site || t.log.hasEnded(now, wait) && (logged != nil || len(t.log.placements) == 0) {
		return false
	}
	logged = &loggedPlacement{wait, flow, key, decision.Path, t.config.Version}
	t.log.placements, t.log.placementByFlow[flow] = append(t.log.placements, logged), logged
	return true
}

// logForeignTuple records the tuple of flow if site does not own its address. The proof that the site stores is void after a change of key.
func (t *Table) logForeignTuple(now mesh.Time, flow *Flow, site mesh.SiteID) {
	if t.log.isWritable() && flow.tuple != nil && t.isForeignAddress(site, flow.tuple.key.FiveTuple().Destination.Addr()) {
		t.log.putEntry(now, logForeignTuple, flow.id, flow.tuple.key.appendBytes(nil))
		flow.flags |= flagLogHasTuple
	}
}

// deleteUnboundRecord is called when a site has the binding of flow, or none needs it.
func (t *Table) deleteUnboundRecord(now mesh.Time, flow *Flow) {
	if flow.hasFlag(flagLogHasRecord) {
		flow.flags &^= flagLogHasRecord
		t.log.deleteEntry(now, logUnbound, flow.id)
	}
}

// deleteLogEntries is called when the ID of an owned flow goes out of use.
func (t *Table) deleteLogEntries(now mesh.Time, flow *Flow) {
	delete(t.log.placementByFlow, flow)
	if flow.hasFlag(flagLogHasRecord) && flow.group == nil {
		t.log.deleteEntry(now, logServiceTuple, flow.id)
	}
	if flow.hasFlag(flagLogHasTuple) {
		flow.flags &^= flagLogHasTuple
		t.log.deleteEntry(now, logForeignTuple, flow.id)
	}
	t.deleteUnboundRecord(now, flow)
	t.deleteReplacement(now, flow)
}

// adoptLogEntries makes a flow that is being restored responsible for the entries that a previous process made for it.
func (t *Table) adoptLogEntries(flow *Flow) {
	if _, exists := t.restart.foreignTuples[flow.id]; exists {
		flow.flags |= flagLogHasTuple
	}
	if t.restart.unboundRecords[flow.id] != nil {
		flow.flags |= flagLogHasRecord
	}
	delete(t.restart.foreignTuples, flow.id)
	delete(t.restart.unboundRecords, flow.id)
}

// deleteRestartEntries is called once no flow of a previous process can return.
func (t *Table) deleteRestartEntries(now mesh.Time) {
	for id := range t.restart.unboundRecords {
		t.deletePreviousRecord(now, id)
	}
	for id := range t.restart.foreignTuples {
		t.log.deleteEntry(now, logForeignTuple, id)
	}
	for digest := range t.restart.closedTuples {
		t.log.deleteEntry(now, logClosedTuple, ID(digest))
	}
	for id := range t.restart.replacementIDs {
		t.log.deleteEntry(now, logReplacement, id)
	}
}

// endLogWaits makes the placements and calls the callbacks that are due. It reports whether it stopped at workLimit.
// Each placement is a new decision, so that it keeps P3 and P4 when it takes effect.
func (t *Table) endLogWaits(now mesh.Time) (hasBacklog bool) {
	l, budget := &t.log, workLimit
	for len(l.callbacks) > 0 && l.hasEnded(now, l.callbacks[0].logWait) {
		popFront(&l.callbacks).onDone()
	}
	for ; budget > 0 && len(l.placements) > 0 && l.hasEnded(now, l.placements[0].logWait); budget-- {
		logged := popFront(&l.placements)
		key := logged.key
		if logged.flow.state == statePending && logged.version != t.config.Version {
			key = t.reclassifyFlow(now, logged.flow, key)
		}
		if !t.retryFlow(now, logged.flow, key) {
			t.enqueuePendingFlow(logged.flow, key)
		}
	}
	return budget == 0
}

// writeLog starts the writes that are due.
func (t *Table) writeLog(now mesh.Time) {
	for _, writer := range t.log.writers {
		if writer.writeDeadline != mesh.Never {
			continue
		}
		if writer.retryTime != 0 && now >= writer.retryTime {
			writer.retryTime, writer.replacesAll = 0, true
			t.log.putEntry(now, logBoot, ID(t.bootNonce), nil)
			t.relogEntries(now)
		}
		if now >= writer.writeTime {
			t.submitLogWrite(now, writer)
		}
	}
}

func (t *Table) submitLogWrite(now mesh.Time, writer *logWriter) {
	file, changes, replacesAll, position := writer.file, writer.changes, writer.replacesAll, t.log.position
	writer.changes, writer.replacesAll, writer.writeTime, writer.writeDeadline = nil, false, mesh.Never, now.Add(logTimeout)
	writer.executor.Submit(func() error { return file.writeChanges(changes, replacesAll) }, func(now mesh.Time, err error) {
		writer.durablePosition, writer.writeDeadline, t.deadline = max(writer.durablePosition, position), mesh.Never, now
		if err != nil {
			t.log.discardChanges(now, writer)
		}
	})
}

// relogEntries adds the lasting entries to a log that starts empty after a failure.
func (t *Table) relogEntries(now mesh.Time) {
	for id, name := range t.deletedServiceNames {
		t.log.putEntry(now, logServiceName, ID(id), []byte(name))
	}
	clear(t.log.sites)
	for _, site := range slices.AppendSeq(slices.Clone(t.summary.previous.sites), maps.Keys(t.summary.sites)) {
		t.log.putSite(now, site)
	}
	for _, pending := range t.summary.closes {
		t.log.putEntry(now, logClose, pending.flow.id, nil)
	}
}

// flushLog submits the remaining changes, even behind a running write.
func (t *Table) flushLog(now mesh.Time) {
	for _, writer := range t.log.writers {
		if len(writer.changes) > 0 {
			t.submitLogWrite(now, writer)
		}
	}
}

// isEarlierBoot reports whether the flow with id was opened before the boot with nonce.
func (j *journal) isEarlierBoot(id ID, nonce uint32) bool {
	return slices.Index(j.bootNonces, uint32(id>>32)) < slices.Index(j.bootNonces, nonce)
}
