package forwarder

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/durable"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// Options.InitiatorFile is an array of initiatorRecord, in which a free slot has no Initiator.
// Slots are overwritten in place, so no compaction delays a write, and a new flow can wait for its record.

const (
	// maxInitiatorCount leaves room for the flows of the previous process.
	maxInitiatorCount = 2 * maxConnectionCount
	// initiatorSyncInterval bounds what a power loss takes of the records whose sync no flow waits for.
	initiatorSyncInterval = 5 * time.Second
)

// initiatorRecord is stored in big-endian order.
type initiatorRecord struct {
	Key       flow.TupleKey
	Initiator mesh.SiteID
	// ServiceSite is the last site of a flow that a local host has opened to a service with several, or 0.
	// For a flow that such a service has opened, other than TCP, it replaces Initiator as that site once the flow has left it.
	ServiceSite mesh.SiteID
}

// initiatorFile numbers its changes, and writes them in the background. Only the core's goroutine may change it.
type initiatorFile struct {
	slotByKey   map[flow.TupleKey]int
	records     []initiatorRecord
	freeSlots   []int
	changeCount uint64

	*slotWriter
	// runtimeCopy writes Options.InitiatorCopyFile, or is nil.
	runtimeCopy *slotWriter

	// syncedCount counts the changes whose sync has ended, with an error or not.
	syncedCount, requiredSyncCount atomic.Uint64
	syncSignal                     chan struct{}
}

// slotWriter writes the changes of an initiatorFile to the file at path.
type slotWriter struct {
	path        string
	openFlags   int
	writeSignal chan struct{}
	// writtenCount counts the changes whose write has ended, with an error or not.
	writtenCount atomic.Uint64

	mutex           sync.Mutex
	queuedCount     uint64
	unwrittenBySlot map[int]initiatorRecord
}

func newSlotWriter(path string, openFlags int) *slotWriter {
	return &slotWriter{path: path, openFlags: openFlags, writeSignal: make(chan struct{}, 1), unwrittenBySlot: make(map[int]initiatorRecord)}
}

// readInitiatorFile returns the file at path, also with the records before an error. If the file at copyPath exists, that has
// the records instead, because it misses no change of a full or stalled disk. copyPath may be empty.
func readInitiatorFile(path, copyPath string) (*initiatorFile, error) {
	records, err := readRecords[initiatorRecord](path)
	file := &initiatorFile{slotByKey: make(map[flow.TupleKey]int), slotWriter: newSlotWriter(path, os.O_CREATE), syncSignal: make(chan struct{}, 1)}
	if copied, copyErr := readRecords[initiatorRecord](copyPath); len(copied) > 0 && copyErr == nil {
		file.records = make([]initiatorRecord, max(len(records), len(copied)))
		copy(file.records, records)
		records, err = make([]initiatorRecord, len(file.records)), nil
		copy(records, copied)
		for slot, record := range records {
			file.setSlot(slot, record)
		}
	}
	file.records = records
	if copyPath != "" {
		if copyErr := writeRecords(copyPath, records); copyErr == nil {
			file.runtimeCopy = newSlotWriter(copyPath, 0) // A copy that was deleted must not return in part.
			file.runtimeCopy.queuedCount = file.changeCount
			file.runtimeCopy.writtenCount.Store(file.changeCount)
		} else {
			_ = os.Remove(copyPath)
			err = errors.Join(err, copyErr)
		}
	}
	for slot := len(records) - 1; slot >= 0; slot-- {
		if _, isRepeated := file.slotByKey[records[slot].Key]; records[slot].Initiator == 0 || isRepeated {
			file.freeSlot(slot)
		} else {
			file.slotByKey[records[slot].Key] = slot
		}
	}
	return file, err
}

// storeRecord returns the number of a change that includes record. It drops a record beyond maxInitiatorCount.
func (f *initiatorFile) storeRecord(record initiatorRecord) (changeNumber uint64) {
	slot, exists := f.slotByKey[record.Key]
	switch lastIndex := len(f.freeSlots) - 1; {
	case exists:
	case lastIndex >= 0:
		slot, f.freeSlots = f.freeSlots[lastIndex], f.freeSlots[:lastIndex]
	case len(f.records) < maxInitiatorCount:
		slot, f.records = len(f.records), append(f.records, initiatorRecord{})
	default:
		return 0
	}
	f.slotByKey[record.Key] = slot
	f.setSlot(slot, record)
	return f.changeCount
}

// findServiceSite returns 0 without a record.
func (f *initiatorFile) findServiceSite(key flow.TupleKey) mesh.SiteID {
	if slot, exists := f.slotByKey[key]; exists {
		return f.records[slot].ServiceSite
	}
	return 0
}

func (f *initiatorFile) deleteKey(key flow.TupleKey) {
	if slot, exists := f.slotByKey[key]; exists {
		delete(f.slotByKey, key)
		f.freeSlot(slot)
	}
}

func (f *initiatorFile) freeSlot(slot int) {
	f.freeSlots = append(f.freeSlots, slot)
	f.setSlot(slot, initiatorRecord{})
}

func (f *initiatorFile) setSlot(slot int, record initiatorRecord) {
	if f.records[slot] == record {
		return
	}
	f.records[slot] = record
	f.changeCount++
	f.queueChange(f.changeCount, slot, record)
	if f.runtimeCopy != nil {
		f.runtimeCopy.queueChange(f.changeCount, slot, record)
	}
}

// getWrittenCount counts the changes that outlast a crash of the process.
func (f *initiatorFile) getWrittenCount() uint64 {
	return cmp.Or(f.runtimeCopy, f.slotWriter).writtenCount.Load()
}

func (w *slotWriter) queueChange(changeNumber uint64, slot int, record initiatorRecord) {
	w.mutex.Lock()
	w.unwrittenBySlot[slot], w.queuedCount = record, changeNumber
	w.mutex.Unlock()
	wakeup.Send(w.writeSignal)
}

// requestSync has the changes up to changeNumber synced without waiting for initiatorSyncInterval.
func (f *initiatorFile) requestSync(changeNumber uint64) {
	f.requiredSyncCount.Store(max(changeNumber, f.requiredSyncCount.Load()))
	if f.writtenCount.Load() >= changeNumber { // Otherwise writeChanges sends the signal.
		wakeup.Send(f.syncSignal)
	}
}

// writeSlots keeps the changes for the next call after an error. Only one goroutine may call it.
func (w *slotWriter) writeSlots() error {
	w.mutex.Lock()
	recordBySlot, queuedCount := w.unwrittenBySlot, w.queuedCount
	w.unwrittenBySlot = make(map[int]initiatorRecord)
	w.mutex.Unlock()
	err := w.writeRecords(recordBySlot)
	w.writtenCount.Store(queuedCount)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.Copy(recordBySlot, w.unwrittenBySlot)
	w.unwrittenBySlot = recordBySlot
	return err
}

func (f *initiatorFile) writeChanges() error {
	err := f.writeSlots()
	if f.requiredSyncCount.Load() > f.syncedCount.Load() {
		wakeup.Send(f.syncSignal)
	}
	return err
}

// writeCopy deletes a copy that has missed a change.
func (f *initiatorFile) writeCopy() error {
	err := f.runtimeCopy.writeSlots()
	if err != nil {
		_ = os.Remove(f.runtimeCopy.path)
	}
	return err
}

// writeRecords deletes from recordBySlot what it has written.
func (w *slotWriter) writeRecords(recordBySlot map[int]initiatorRecord) error {
	if len(recordBySlot) == 0 {
		return nil
	}
	file, err := os.OpenFile(w.path, os.O_WRONLY|w.openFlags, 0o600)
	if err != nil {
		return err
	}
	var data []byte
	for slot, record := range recordBySlot {
		data, _ = binary.Append(data[:0], binary.BigEndian, record) // fails only for a type without a fixed size
		if _, err = file.WriteAt(data, int64(slot*len(data))); err != nil {
			break
		}
		delete(recordBySlot, slot)
	}
	return errors.Join(err, file.Close())
}

// syncChanges syncs what has been written. Only one goroutine may call it.
func (f *initiatorFile) syncChanges() error {
	writtenCount, syncedCount := f.writtenCount.Load(), f.syncedCount.Load()
	if writtenCount == syncedCount {
		return nil
	}
	defer f.syncedCount.Store(writtenCount)
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	if syncedCount == 0 { // The file may be new.
		err = durable.SyncDirectory(filepath.Dir(f.path))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *Forwarder) runInitiatorWriter(ctx context.Context) {
	if file := f.control.initiators.file; file != nil {
		f.repeatWrites(ctx, file.writeChanges, file.writeSignal)
	}
}

func (f *Forwarder) runInitiatorCopier(ctx context.Context) {
	if file := f.control.initiators.file; file != nil && file.runtimeCopy != nil {
		f.repeatWrites(ctx, file.writeCopy, file.runtimeCopy.writeSignal)
	}
}

func (f *Forwarder) repeatWrites(ctx context.Context, writeChanges func() error, signal <-chan struct{}) {
	for {
		var retryTimer <-chan time.Time
		err := writeChanges()
		if f.reportInitiatorProgress(err); err != nil {
			retryTimer = time.After(connectionRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-signal:
		case <-retryTimer:
		}
	}
}

// runInitiatorSync is apart from runInitiatorWriter, so that no write waits for the disk.
func (f *Forwarder) runInitiatorSync(ctx context.Context) {
	for file := f.control.initiators.file; file != nil; f.reportInitiatorProgress(file.syncChanges()) {
		select {
		case <-ctx.Done():
			return
		case <-file.syncSignal:
		case <-time.After(initiatorSyncInterval):
		}
	}
}

func (f *Forwarder) reportInitiatorProgress(err error) {
	if f.control.initiators.hasWaitingEntries.Load() {
		f.options.Wake()
	}
	if err != nil {
		f.control.initiators.errorLog.Do(func() {
			f.options.Logger.Warn("a restart could lose the initiators of flows", "path", f.options.InitiatorFile, "error", err)
		})
	}
}
