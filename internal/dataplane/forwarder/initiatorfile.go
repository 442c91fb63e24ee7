package forwarder

import (
	"context"
	"encoding/binary"
	"errors"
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
	ServiceSite mesh.SiteID
}

// initiatorFile numbers its changes, and writes them in the background. Only the core's goroutine may change it.
type initiatorFile struct {
	path      string
	slotByKey map[flow.TupleKey]int
	records   []initiatorRecord
	freeSlots []int

	mutex           sync.Mutex
	changeCount     uint64
	unwrittenBySlot map[int]initiatorRecord

	// These count the changes whose write or sync has ended, with an error or not.
	writtenCount, syncedCount atomic.Uint64
	requiredSyncCount         atomic.Uint64
	writeSignal, syncSignal   chan struct{}
}

// readInitiatorFile returns the file at path, also with the records before an error.
func readInitiatorFile(path string) (*initiatorFile, error) {
	records, err := readRecords[initiatorRecord](path)
	file := &initiatorFile{
		path: path, records: records, slotByKey: make(map[flow.TupleKey]int), unwrittenBySlot: make(map[int]initiatorRecord),
		writeSignal: make(chan struct{}, 1), syncSignal: make(chan struct{}, 1),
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
	f.mutex.Lock()
	f.unwrittenBySlot[slot] = record
	f.changeCount++
	f.mutex.Unlock()
	wakeup.Send(f.writeSignal)
}

// requestSync has the changes up to changeNumber synced without waiting for initiatorSyncInterval.
func (f *initiatorFile) requestSync(changeNumber uint64) {
	f.requiredSyncCount.Store(max(changeNumber, f.requiredSyncCount.Load()))
	if f.writtenCount.Load() >= changeNumber { // Otherwise writeChanges sends the signal.
		wakeup.Send(f.syncSignal)
	}
}

// writeChanges keeps the changes for the next call after an error. Only one goroutine may call it.
func (f *initiatorFile) writeChanges() error {
	f.mutex.Lock()
	recordBySlot, changeCount := f.unwrittenBySlot, f.changeCount
	f.unwrittenBySlot = make(map[int]initiatorRecord)
	f.mutex.Unlock()
	err := writeSlots(f.path, recordBySlot)
	f.writtenCount.Store(changeCount)
	if f.requiredSyncCount.Load() > f.syncedCount.Load() {
		wakeup.Send(f.syncSignal)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for slot, record := range f.unwrittenBySlot {
		recordBySlot[slot] = record
	}
	f.unwrittenBySlot = recordBySlot
	return err
}

// writeSlots deletes from recordBySlot what it has written.
func writeSlots(path string, recordBySlot map[int]initiatorRecord) error {
	if len(recordBySlot) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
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
	file := f.control.initiators.file
	for file != nil {
		var retryTimer <-chan time.Time
		err := file.writeChanges()
		if f.reportInitiatorProgress(err); err != nil {
			retryTimer = time.After(connectionRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-file.writeSignal:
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
