package forwarder

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// Only its SYN shows which host opened a TCP connection, and the connection can outlast its flow and the gateway's process.
// So the initiators of open connections are kept apart from the flows, and in Options.ConnectionFile.

const maxConnectionCount = DefaultMaxFlows

// connectionSet maps open TCP connections to their initiators. It is safe for concurrent use.
type connectionSet struct {
	queryCount   atomic.Int32  // of recoverConnection, without an answer
	isLogBehind  atomic.Bool   // a write of Options.ConnectionFile is running, or has failed
	changeSignal chan struct{} // to runConnectionWriter

	mutex        sync.Mutex
	elementByKey map[flow.TupleKey]*list.Element
	records      list.List // of cutOffRecord, the least recently active first
	// changes holds those since takeChanges, unless there are maxConnectionCount. A deletion has no Initiator.
	changes []cutOffRecord
}

func newConnectionSet() *connectionSet {
	return &connectionSet{changeSignal: make(chan struct{}, 1), elementByKey: make(map[flow.TupleKey]*list.Element)}
}

// findInitiator returns 0 for an unknown connection.
func (s *connectionSet) findInitiator(key flow.TupleKey) mesh.SiteID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elementByKey[key]; element != nil {
		return element.Value.(cutOffRecord).Initiator
	}
	return 0
}

// storeRecord makes record the most recently active. In a full set it replaces the least recently active.
func (s *connectionSet) storeRecord(record cutOffRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elementByKey[record.Key]; element != nil && element.Value.(cutOffRecord) == record {
		s.records.MoveToBack(element)
		return
	}
	s.deleteKeyLocked(record.Key)
	if s.records.Len() == maxConnectionCount {
		s.deleteKeyLocked(s.records.Front().Value.(cutOffRecord).Key)
	}
	s.elementByKey[record.Key] = s.records.PushBack(record)
	s.addChangeLocked(record)
}

// recoverRecord adds a connection whose handshake may not have completed as the least recently active, if the set lacks it and has room.
func (s *connectionSet) recoverRecord(record cutOffRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.elementByKey[record.Key] == nil && s.records.Len() < maxConnectionCount {
		s.elementByKey[record.Key] = s.records.PushFront(record)
		s.addChangeLocked(record)
	}
}

func (s *connectionSet) deleteKey(key flow.TupleKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteKeyLocked(key)
}

func (s *connectionSet) deleteKeyLocked(key flow.TupleKey) {
	if element := s.elementByKey[key]; element != nil {
		s.records.Remove(element)
		delete(s.elementByKey, key)
		s.addChangeLocked(cutOffRecord{Key: key})
	}
}

func (s *connectionSet) addChangeLocked(change cutOffRecord) {
	if len(s.changes) < maxConnectionCount {
		s.changes = append(s.changes, change)
	}
	wakeup.Send(s.changeSignal)
}

// takeChanges returns the changes since the last call or takeRecords, and whether they are complete. recordCount is the size of the set.
func (s *connectionSet) takeChanges() (changes []cutOffRecord, isComplete bool, recordCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes, s.changes = s.changes, nil
	return changes, len(changes) < maxConnectionCount, s.records.Len()
}

// takeRecords returns a copy of all records, and discards the changes.
func (s *connectionSet) takeRecords() []cutOffRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := make([]cutOffRecord, 0, s.records.Len())
	for element := s.records.Front(); element != nil; element = element.Next() {
		records = append(records, element.Value.(cutOffRecord))
	}
	s.changes = nil
	return records
}

// claimAnswer reports whether a query is unanswered, and then counts one fewer.
func (s *connectionSet) claimAnswer() bool {
	return s.queryCount.Load() > 0 && s.queryCount.Add(-1) >= 0
}

// recordConnection stores or deletes the connection of e, whose activity is latest.
func (f *Forwarder) recordConnection(e *entry, latest activity) {
	switch {
	case !e.isTCP() || e.isDenied:
	case latest.hasEnded() || e.isOpening && min(latest.sentBytes, latest.receivedBytes) == 0:
		f.connections.deleteKey(e.key)
		if file := f.control.initiators.file; file != nil && latest.hasEnded() {
			file.deleteKey(e.key)
		}
	case e.isOriginKnown:
		f.connections.storeRecord(cutOffRecord{Key: e.key, Initiator: e.initiator})
	}
}

// recordConnections records what has happened since the last visits of entries.
func (f *Forwarder) recordConnections(entries ...[]*entry) {
	for _, e := range slices.Concat(entries...) {
		e.mutex.Lock()
		latest := e.activity
		e.mutex.Unlock()
		if latest != e.control.visitedActivity && !f.cache.isReplaced(e) {
			f.recordConnection(e, latest)
		}
	}
}

// reportHandshake has the connection of e recorded without waiting for the sweep. The caller may hold the mutex of e.
func (f *Forwarder) reportHandshake(e *entry) {
	if f.establishedEntries.pushItem(e, false) {
		f.options.Wake()
	}
}

// recoverConnection asks for the initiator of a flow that returns after a restart and is not in the file, before the remote gateway
// can lose it too.
func (f *Forwarder) recoverConnection(event *flow.Event) {
	isResync := f.control.openTime == 0 || event.Time.Sub(f.control.openTime) < idleTimeout
	if event.Kind != flow.EventBound && event.Kind != flow.EventRestored ||
		policy.Protocol(event.Tuple.Protocol) != policy.ProtocolTCP || f.connections.findInitiator(event.Tuple) != 0 {
		return
	}
	if isResync {
		f.connections.queryCount.Add(1)
		query := encodeOriginProbe(originProbe{kind: kindOriginQuery, key: event.Tuple})
		f.control.queries.sendPayload(datapath.Route{Path: event.Decision.Path, IsProbe: true}, 0, query)
	}
}

// applyRecoveryAnswer accepts only that the owner of a flow is its initiator.
func (f *Forwarder) applyRecoveryAnswer(table *flow.Table, answer originAnswer) {
	current := table.FindByTuple(answer.key.FiveTuple())
	if current == nil || answer.origin == originUnknown || f.connections.findInitiator(answer.key) != 0 {
		return
	}
	if info := current.Info(); info.Decision.Path.Site == answer.sender && info.Inbound == (answer.origin == originRemote) {
		f.connections.storeRecord(cutOffRecord{Key: answer.key, Initiator: f.getOwner(info)})
	}
}
