package forwarder

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// Only its SYN shows which host opened a TCP connection, and the connection can outlast its flow and the gateway's process.
// So the initiators of open connections are kept apart from the flows, and in Options.ConnectionFile.

const (
	maxConnectionCount    = DefaultMaxFlows
	connectionIdleTimeout = 24 * time.Hour

	// The file is written at most once in minConnectionSaveInterval plus saveDelayPerConnection for each record, so at 41 kB/s.
	minConnectionSaveInterval = 10 * time.Second
	saveDelayPerConnection    = time.Millisecond
	// lazyConnectionSaveInterval applies while no policy denies.
	lazyConnectionSaveInterval = 10 * time.Minute

	// minEphemeralPort is the lowest port that Linux, Windows or macOS gives a client by default.
	minEphemeralPort = 32768
)

// connectionSet maps open TCP connections to their initiators. It is safe for concurrent use.
type connectionSet struct {
	queryCount atomic.Int32 // of recoverConnection, without an answer

	mutex         sync.Mutex
	indexByKey    map[flow.TupleKey]int
	records       []cutOffRecord
	activityTimes []mesh.Time // by index
	cursor        int         // the index that is tested for expiry next, or evicted
	hasChanged    bool        // since takeChangedRecords
}

// findInitiator returns 0 for an unknown connection.
func (s *connectionSet) findInitiator(key flow.TupleKey) mesh.SiteID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, ok := s.indexByKey[key]; ok {
		return s.records[index].Initiator
	}
	return 0
}

func (s *connectionSet) storeRecord(now mesh.Time, record cutOffRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, ok := s.indexByKey[record.Key]; ok {
		s.hasChanged = s.hasChanged || s.records[index] != record
		s.records[index], s.activityTimes[index] = record, now
		return
	}
	if len(s.records) == maxConnectionCount {
		s.cursor = (s.cursor + 1) % len(s.records)
		s.deleteIndexLocked(s.cursor)
	}
	s.indexByKey[record.Key], s.hasChanged = len(s.records), true
	s.records, s.activityTimes = append(s.records, record), append(s.activityTimes, now)
}

func (s *connectionSet) deleteKey(key flow.TupleKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, ok := s.indexByKey[key]; ok {
		s.deleteIndexLocked(index)
	}
}

func (s *connectionSet) deleteIndexLocked(index int) {
	key, lastIndex := s.records[index].Key, len(s.records)-1
	s.records[index], s.activityTimes[index] = s.records[lastIndex], s.activityTimes[lastIndex]
	s.indexByKey[s.records[index].Key] = index
	delete(s.indexByKey, key)
	s.records, s.activityTimes, s.hasChanged = s.records[:lastIndex], s.activityTimes[:lastIndex], true
}

// expireNextRecord tests one record against connectionIdleTimeout.
func (s *connectionSet) expireNextRecord(now mesh.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.cursor >= len(s.records):
		s.cursor = 0
	case now.Sub(s.activityTimes[s.cursor]) >= connectionIdleTimeout:
		s.deleteIndexLocked(s.cursor)
	default:
		s.cursor++
	}
}

// takeChangedRecords returns a copy of all records if they have changed since the previous call, or if isForced.
func (s *connectionSet) takeChangedRecords(isForced bool) (records []cutOffRecord, hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasChanged && !isForced {
		return nil, false
	}
	s.hasChanged = false
	return slices.Clone(s.records), true
}

// claimAnswer reports whether a query is unanswered, and then counts one fewer.
func (s *connectionSet) claimAnswer() bool {
	return s.queryCount.Load() > 0 && s.queryCount.Add(-1) >= 0
}

// recordConnection stores or deletes the connection of e, whose activity is latest.
func (f *Forwarder) recordConnection(now mesh.Time, e *entry, latest activity) {
	switch {
	case !e.isTCP() || e.isDenied:
	case latest.hasEnded() || e.isOpening && min(latest.sentBytes, latest.receivedBytes) == 0:
		f.connections.deleteKey(e.key)
	case e.isOriginKnown:
		f.connections.storeRecord(now, cutOffRecord{Key: e.key, Initiator: e.initiator})
	}
}

// recordNewConnections records what has happened since the last visits of the sweep.
func (f *Forwarder) recordNewConnections() {
	for _, e := range slices.Concat(f.control.sweepQueue, f.newEntries.takeAll()) {
		e.mutex.Lock()
		latest := e.activity
		e.mutex.Unlock()
		if !f.cache.isReplaced(e) {
			f.recordConnection(e.control.visitTime, e, latest)
		}
	}
}

// recoverConnection asks for the initiator of a flow that returns after a restart and is not in the file, before the remote gateway
// can lose it too. One of wire version 2 does not answer. It takes the owner for the initiator if that has the higher port.
func (f *Forwarder) recoverConnection(event *flow.Event) {
	isResync := f.control.openTime == 0 || event.Time.Sub(f.control.openTime) < idleTimeout
	if event.Kind != flow.EventBound && event.Kind != flow.EventRestored ||
		policy.Protocol(event.Tuple.Protocol) != policy.ProtocolTCP || f.connections.findInitiator(event.Tuple) != 0 {
		return
	}
	owner, path := f.getOwner(event.Info), event.Decision.Path
	if tuple := f.orientTuple(event.Tuple, owner); f.options.Codec.IsLegacy(path.Site) {
		if tuple.Source.Port() >= tuple.Destination.Port() {
			f.connections.storeRecord(event.Time, cutOffRecord{Key: event.Tuple, Initiator: owner})
		}
	} else if isResync {
		f.connections.queryCount.Add(1)
		query := encodeOriginProbe(originProbe{kind: kindOriginQuery, key: event.Tuple})
		f.control.queries.sendPayload(datapath.Route{Path: path, IsProbe: true}, 0, query)
	}
}

// applyRecoveryAnswer accepts only that the owner of a flow is its initiator.
func (f *Forwarder) applyRecoveryAnswer(now mesh.Time, table *flow.Table, answer originAnswer) {
	current := table.FindByTuple(answer.key.FiveTuple())
	if current == nil || answer.origin == originUnknown || f.connections.findInitiator(answer.key) != 0 {
		return
	}
	if info := current.Info(); info.Decision.Path.Site == answer.sender && info.Inbound == (answer.origin == originRemote) {
		f.connections.storeRecord(now, cutOffRecord{Key: answer.key, Initiator: f.getOwner(info)})
	}
}

// seemsOpenedBySender applies to a connection that neither gateway knows. After a crash or an upgrade,
// denying all of those would cut allowed ones, so the allowed host may resume one from an ephemeral port to a lower range.
func (f *Forwarder) seemsOpenedBySender(now mesh.Time, e *entry) bool {
	tuple := f.orientTuple(e.key, e.initiator)
	return f.control.mayLackConnections && now.Sub(f.control.openTime) < serviceIdleTimeout &&
		tuple.Source.Port() >= minEphemeralPort && tuple.Destination.Port() < minEphemeralPort &&
		f.config.Load().FindDenial(e.initiator, policy.DefaultID, tuple) == nil
}

func (f *Forwarder) loadConnections(now mesh.Time) {
	records, err := readCutOffs(f.options.ConnectionFile)
	if err != nil {
		f.options.Logger.Warn("the initiators of open TCP connections are lost", "path", f.options.ConnectionFile, "error", err)
	}
	f.connections.indexByKey = make(map[flow.TupleKey]int, len(records))
	f.control.mayLackConnections = f.options.ConnectionFile != ""
	for _, record := range records {
		if record == (cutOffRecord{}) {
			f.control.mayLackConnections = false
		} else {
			f.connections.storeRecord(now, record)
		}
	}
}

// runConnectionWriter writes Options.ConnectionFile at once, periodically, and when ctx ends. Only the last write ends with a zero record.
func (f *Forwarder) runConnectionWriter(ctx context.Context) {
	if f.options.ConnectionFile == "" {
		return
	}
	var saveTime time.Time
	var interval time.Duration
	saveRecords := func(isForced bool, trailer ...cutOffRecord) {
		if records, hasChanged := f.connections.takeChangedRecords(isForced); hasChanged {
			saveTime, interval = time.Now(), minConnectionSaveInterval+time.Duration(len(records))*saveDelayPerConnection
			if err := writeRecords(f.options.ConnectionFile, append(records, trailer...)); err != nil {
				f.options.Logger.Warn("a restart would lose the initiators of open TCP connections", "error", err)
			}
		}
	}
	saveRecords(true)
	for waitForRound(ctx, true, interval, nil) {
		if f.config.Load().Policies.HasDenials() || time.Since(saveTime) >= lazyConnectionSaveInterval {
			saveRecords(false)
		}
	}
	saveRecords(true, cutOffRecord{})
}
