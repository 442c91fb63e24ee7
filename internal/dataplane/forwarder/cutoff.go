package forwarder

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// Both hosts of a flow that an edit cut off may go on sending, and no packet of a UDP flow says which of them opened it.
// A restarted gateway would admit the flow if its responder sent first, so the cut-off flows are kept in a file.
// So are those that the responder's gateway owns, such as after a denial was deleted, because their binding suggests the wrong initiator.

const (
	// maxSavedCutOffCount bounds the file to 3 MB, and the core's work for one write to a few milliseconds.
	maxSavedCutOffCount = 1 << 16
	cutOffSaveInterval  = 100 * time.Millisecond
)

// cutOffRecord is an element of Options.CutOffFile and Options.ConnectionFile, in big-endian order.
type cutOffRecord struct {
	Key       flow.TupleKey
	Initiator mesh.SiteID
}

// cutOffSet holds the entries with isCutOff or isReversed. Except for snapshots, only the core's goroutine uses it.
type cutOffSet struct {
	entries    map[*entry]struct{}
	hasChanged bool
	saveTime   mesh.Time
	snapshots  chan []cutOffRecord // to runCutOffWriter
}

func (s *cutOffSet) setMember(e *entry, isCutOff bool) {
	if e.control.isCutOff != isCutOff {
		e.control.isCutOff = isCutOff
		s.updateEntry(e)
	}
}

func (s *cutOffSet) setReversed(e *entry, isReversed bool) {
	if e.control.isReversed != isReversed {
		e.control.isReversed = isReversed
		s.updateEntry(e)
	}
}

func (s *cutOffSet) updateEntry(e *entry) {
	s.hasChanged = true
	if !e.control.isCutOff && !e.control.isReversed {
		delete(s.entries, e)
	} else if len(s.entries) < maxSavedCutOffCount {
		s.entries[e] = struct{}{}
	}
}

// saveChanges does nothing while a snapshot waits for the disk.
func (s *cutOffSet) saveChanges(now mesh.Time) {
	if s.hasChanged && now.Sub(s.saveTime) >= cutOffSaveInterval && len(s.snapshots) < cap(s.snapshots) {
		s.hasChanged, s.saveTime = false, now
		s.snapshots <- s.listRecords()
	}
}

func (s *cutOffSet) listRecords() []cutOffRecord {
	records := make([]cutOffRecord, 0, len(s.entries))
	for e := range s.entries {
		records = append(records, cutOffRecord{Key: e.key, Initiator: e.getRecordedInitiator()})
	}
	return records
}

// lacksOpening reports whether no packet of the flow of e shows which host opened it.
func (e *entry) lacksOpening() bool { return !e.isTCP() && !e.isOpening }

// saveFinalCutOffs writes the changes since the last snapshot. No worker may run.
func (f *Forwarder) saveFinalCutOffs() {
	if f.options.CutOffFile == "" || !f.isLANOpen.Load() {
		return
	}
	f.writeCutOffs(f.control.cutOffs.listRecords())
}

func (f *Forwarder) writeCutOffs(records []cutOffRecord) {
	if err := writeRecords(f.options.CutOffFile, records); err != nil {
		f.options.Logger.Warn("a denied flow's responder may resume it after a restart", "error", err)
	}
}

func (f *Forwarder) runCutOffWriter(ctx context.Context) {
	for f.options.CutOffFile != "" {
		select {
		case <-ctx.Done():
			return
		case records := <-f.control.cutOffs.snapshots:
			f.writeCutOffs(records)
		}
	}
}

func writeRecords[Record any](path string, records []Record) error {
	data, _ := binary.Append(nil, binary.BigEndian, records) // fails only for a type without a fixed size
	return durable.ReplaceFile(path, data, 0o600)
}

func readCutOffs(path string) ([]cutOffRecord, error) { return readRecords[cutOffRecord](path) }

// readRecords returns the records before any error, and none if there is no file at path.
func readRecords[Record any](path string) (records []Record, err error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for reader := bufio.NewReader(file); len(records) < max(maxSavedCutOffCount, 2*maxConnectionCount); {
		var record Record
		if err := binary.Read(reader, binary.BigEndian, &record); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return records, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (f *Forwarder) restoreCutOffs(now mesh.Time) {
	for _, record := range f.control.savedCutOffs {
		if f.addCutOff(now, record) == nil && policy.Protocol(record.Key.Protocol) != policy.ProtocolTCP {
			f.control.unbound.storeRecord(record.Key, record.Initiator)
			f.forgetInitiator(record.Key) // if that had no room
		}
	}
	f.control.cutOffs.hasChanged, f.control.savedCutOffs = len(f.control.savedCutOffs) > 0, nil
}

// addCutOff returns the entry of record, and creates a missing one as cut off. It returns nil unless
// the active version denies the flow, so a corrupt record can deny nothing else.
func (f *Forwarder) addCutOff(now mesh.Time, record cutOffRecord) *entry {
	active, tuple := f.config.Load(), f.orientTuple(record.Key, record.Initiator)
	first := firstPacket{initiator: record.Initiator, wasDenied: true}
	if !active.OwnsAddress(record.Initiator, tuple.Source.Addr()) || !first.isDeniedBy(active, tuple) {
		return nil
	}
	e, isNew, _ := f.cache.addEntry(record.Key, tuple.Source.Addr(), first, forwardingPaths{}, nil)
	if isNew {
		f.startSweeping(now, e)
		f.control.cutOffs.setMember(e, true)
		f.setPaths(e, mesh.Decision{})
	}
	return e
}
