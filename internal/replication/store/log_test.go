package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const testLogName = "test.log"

func checkNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func newDisk(tb testing.TB) *Disk {
	disk, err := OpenDisk(filepath.Join(tb.TempDir(), "data"), filepath.Join(tb.TempDir(), "runtime"), filepath.Join(tb.TempDir(), "version"))
	checkNoError(tb, err)
	tb.Cleanup(disk.Close)
	return disk
}

// openAndCheck opens the log and expects its space-separated records and its marker state.
func openAndCheck(tb testing.TB, storage Storage, expectedRecords string, expectedMarked bool) *Log {
	tb.Helper()
	log, records, err := OpenLog(storage, testLogName)
	checkNoError(tb, err)
	if joined := string(bytes.Join(records, []byte(" "))); joined != expectedRecords || log.IsMarked() != expectedMarked {
		tb.Fatalf("records %q, marked %v; expected %q, %v", joined, log.IsMarked(), expectedRecords, expectedMarked)
	}
	return log
}

// newMarkedLog returns a marked log with the records "first" and "second", and its file's contents.
func newMarkedLog(tb testing.TB, storage Storage) (*Log, []byte) {
	log := openAndCheck(tb, storage, "", false)
	checkNoError(tb, errors.Join(log.Rewrite([]byte("first")), log.Mark(), log.Append([]byte("second"))))
	data, err := storage.ReadFile(testLogName)
	checkNoError(tb, err)
	return log, data
}

func runOnEachStorage(t *testing.T, test func(t *testing.T, storage Storage)) {
	t.Run("disk", func(t *testing.T) { test(t, newDisk(t)) })
	t.Run("memory", func(t *testing.T) { test(t, NewMemory()) })
}

func TestMarkerDetectsOldDisk(t *testing.T) {
	runOnEachStorage(t, func(t *testing.T, storage Storage) {
		_, oldData := newMarkedLog(t, storage)
		checkNoError(t, openAndCheck(t, storage, "first second", true).Append([]byte("third")))
		currentData, err := storage.ReadFile(testLogName)
		checkNoError(t, errors.Join(err, storage.ReplaceFile(testLogName, oldData)))
		openAndCheck(t, storage, "first second", false)
		checkNoError(t, storage.ReplaceFile(testLogName, currentData))
		openAndCheck(t, storage, "first second third", false)
	})
}

// markerlessStorage stands for a process that is killed between a durable write and its marker.
type markerlessStorage struct{ Storage }

func (markerlessStorage) WriteMarker(string, []byte) error { return nil }

func TestKillBeforeMarkerKeepsLogMarked(t *testing.T) {
	runOnEachStorage(t, func(t *testing.T, storage Storage) {
		newMarkedLog(t, storage)
		checkNoError(t, openAndCheck(t, markerlessStorage{storage}, "first second", true).Append([]byte("unacknowledged")))
		checkNoError(t, openAndCheck(t, storage, "first second", true).Append([]byte("third")))
		checkNoError(t, openAndCheck(t, markerlessStorage{storage}, "first second third", true).Rewrite([]byte("compacted")))
		openAndCheck(t, storage, "compacted", true)
		checkNoError(t, openAndCheck(t, markerlessStorage{storage}, "compacted", true).Rewrite([]byte("again")))
		openAndCheck(t, storage, "again", true)
	})
}

// Zeros are the predecessor checksum of a new log, so a zero-filled marker would prove the first record alone.
func TestInterruptedMarkLeavesLogUnmarked(t *testing.T) {
	disk := newDisk(t)
	log, _ := newMarkedLog(t, disk)
	checkNoError(t, log.Unmark())
	disk.Close()
	// With O_APPEND, Truncate succeeds and WriteAt fails, like a process that is killed before the write.
	markerFile, err := openForWriting(disk.markerPath(testLogName), os.O_APPEND)
	checkNoError(t, err)
	disk.openFiles[disk.markerPath(testLogName)] = markerFile
	if log.Mark() == nil {
		t.Fatal("Mark succeeded, expected its write to fail")
	}
	openAndCheck(t, disk, "first second", false)
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	original := NewMemory()
	_, data := newMarkedLog(t, original)
	for index := range data {
		expectedRecords := ""
		if index >= len(data)-(recordHeaderSize+len("second")+checksumSize) {
			expectedRecords = "first"
		}
		flipped := slices.Clone(data)
		flipped[index] ^= 1
		isInFirstRecord := expectedRecords == "" && index >= headerSize+checksumSize
		for expectedCorrupt, damaged := range map[bool][]byte{false: data[:index], true: flipped} {
			storage := original.Clone()
			checkNoError(t, storage.ReplaceFile(testLogName, damaged))
			if log := openAndCheck(t, storage, expectedRecords, false); isInFirstRecord && log.IsCorrupt() != expectedCorrupt {
				t.Errorf("damage at offset %d: IsCorrupt is %v, expected %v", index, log.IsCorrupt(), expectedCorrupt)
			}
		}
	}
}

func TestRebootVoidsMarkerInPersistentRuntimeDirectory(t *testing.T) {
	disk := newDisk(t)
	newMarkedLog(t, disk)
	disk.bootID = []byte("another boot")
	openAndCheck(t, disk, "first second", false)
}

func TestFailedReplaceKeepsTheFile(t *testing.T) {
	disk := newDisk(t)
	log, _ := newMarkedLog(t, disk)
	checkNoError(t, os.Mkdir(disk.dataPath(testLogName)+".tmp", directoryMode))
	if err := log.Rewrite([]byte("lost")); !errors.Is(err, syscall.EISDIR) || log.CanAppend() {
		t.Errorf("error %v, CanAppend %v; expected EISDIR, false", err, log.CanAppend())
	}
	openAndCheck(t, disk, "first second", true)
}

func TestAppendsAcrossPaddingSurviveReopening(t *testing.T) {
	disk := newDisk(t)
	log, _ := newMarkedLog(t, disk)
	expectedRecords := "first second"
	for _, size := range []int{1, paddingUnit / 2, paddingUnit / 2, 3 * paddingUnit, 1} {
		record := strings.Repeat("a", size)
		checkNoError(t, log.Append([]byte(record)))
		expectedRecords += " " + record
		openAndCheck(t, disk, expectedRecords, true)
	}
	checkNoError(t, log.Unmark())
	disk.Close()
	log = openAndCheck(t, disk, expectedRecords, false)
	if log.IsCorrupt() {
		t.Error("the padding counts as corruption")
	}
	checkNoError(t, log.Append([]byte("last")))
	openAndCheck(t, disk, expectedRecords+" last", false)
}

func TestDeletedFileIsNotWrittenThroughItsDescriptor(t *testing.T) {
	disk := newDisk(t)
	log, _ := newMarkedLog(t, disk)
	checkNoError(t, errors.Join(os.Remove(disk.markerPath(testLogName)), log.Append([]byte("third"))))
	openAndCheck(t, disk, "first second third", true)
	checkNoError(t, os.Remove(disk.dataPath(testLogName)))
	if err := log.Append([]byte("lost")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error %v, expected ENOENT", err)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	storage := NewMemory()
	header := slices.Concat([]byte(logMagic), []byte{0, formatVersion + 1}, make([]byte, checksumSize))
	headerChecksum := checksum{}.extend(header)
	checkNoError(t, storage.ReplaceFile(testLogName, append(header, headerChecksum[:]...)))
	if _, _, err := OpenLog(storage, testLogName); err == nil || !strings.Contains(err.Error(), "format version 3") {
		t.Errorf("error %v, expected one that names format version 3", err)
	}
}

func TestMemoryCloneIsIndependent(t *testing.T) {
	original := NewMemory()
	log, _ := newMarkedLog(t, original)
	clone := original.Clone()
	checkNoError(t, errors.Join(log.Append([]byte("a")), openAndCheck(t, clone, "first second", true).Append([]byte("b"))))
	clone.ClearRuntime()
	openAndCheck(t, original, "first second a", true)
	openAndCheck(t, clone, "first second b", false)
}

func FuzzOpenLog(f *testing.F) {
	original := NewMemory()
	_, validData := newMarkedLog(f, original)
	f.Add(validData)
	f.Fuzz(func(t *testing.T, data []byte) {
		storage := original.Clone()
		checkNoError(t, storage.ReplaceFile(testLogName, data))
		if log, _, err := OpenLog(storage, testLogName); err == nil && log.IsMarked() != bytes.HasPrefix(data, validData) {
			t.Errorf("marked is %v, expected true exactly if the file starts with the written data", log.IsMarked())
		}
	})
}

func BenchmarkAppendToDisk(b *testing.B) {
	log, _ := newMarkedLog(b, newDisk(b))
	record := make([]byte, 700)
	for b.Loop() {
		checkNoError(b, log.Append(record))
	}
}
