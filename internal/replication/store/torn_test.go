package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
)

// buildLogFile returns a padded log file whose second record starts at offset, and the first record, which fills the space before it.
func buildLogFile(t *testing.T, offset int, laterRecordSizes ...int) (data []byte, firstRecord string) {
	storage := NewMemory()
	log := openAndCheck(t, storage, "", false)
	firstRecord = strings.Repeat("a", offset-headerSize-recordHeaderSize-2*checksumSize)
	checkNoError(t, log.Rewrite([]byte(firstRecord)))
	for _, size := range laterRecordSizes {
		checkNoError(t, log.Append(bytes.Repeat([]byte("b"), size)))
	}
	data, err := storage.ReadFile(testLogName)
	checkNoError(t, err)
	return slices.Concat(data, make([]byte, 2*sectorSize-len(data)%sectorSize)), firstRecord
}

func newStorageWithFile(t *testing.T, data []byte) *Memory {
	storage := NewMemory()
	checkNoError(t, storage.ReplaceFile(testLogName, data))
	return storage
}

func TestTornAppendIsCorruptOnlyIfDataFollowsMissingHeader(t *testing.T) {
	const recordSize = 3*sectorSize + 100
	for offset := sectorSize; offset < 2*sectorSize; offset++ {
		data, firstRecord := buildLogFile(t, offset, recordSize)
		sectorCount := (offset + recordHeaderSize + recordSize + checksumSize - 1) / sectorSize
		for missingSectors := 1; missingSectors < 1<<sectorCount; missingSectors++ {
			torn := slices.Clone(data)
			for index := range sectorCount {
				if missingSectors&(1<<index) != 0 {
					clear(torn[max(offset, (index+1)*sectorSize) : (index+2)*sectorSize])
				}
			}
			if bytes.Equal(torn, data) {
				continue // The append wrote only zeros to the missing sectors.
			}
			headerEnd := offset + recordHeaderSize
			expected := !bytes.Equal(torn[:headerEnd], data[:headerEnd]) && !isZero(torn[headerEnd:])
			if isCorrupt := openAndCheck(t, newStorageWithFile(t, torn), firstRecord, false).IsCorrupt(); isCorrupt != expected {
				t.Fatalf("append at offset %d without the sectors %05b: IsCorrupt is %t, expected %t", offset, missingSectors, isCorrupt, expected)
			}
		}
	}
}

func TestAppendReplacesTornAppend(t *testing.T) {
	const offset = 100
	data, firstRecord := buildLogFile(t, offset, 3*sectorSize)
	clear(data[offset:sectorSize])
	disk := newDisk(t)
	checkNoError(t, disk.ReplaceFile(testLogName, data))
	log := openAndCheck(t, disk, firstRecord, false)
	checkNoError(t, errors.Join(log.Mark(), log.Append([]byte("next")), log.Unmark()))
	if openAndCheck(t, disk, firstRecord+" next", false).IsCorrupt() {
		t.Error("sectors of the torn append remain after the next one")
	}
}

func TestBitFlipInLastRecordIsCorrupt(t *testing.T) {
	const recordSize = 100
	for offset := sectorSize; offset < 2*sectorSize; offset++ {
		data, firstRecord := buildLogFile(t, offset, recordSize)
		for index := range recordHeaderSize + recordSize + checksumSize {
			flipped := slices.Clone(data)
			flipped[offset+index] ^= 1
			if !openAndCheck(t, newStorageWithFile(t, flipped), firstRecord, false).IsCorrupt() {
				t.Fatalf("a flipped bit in byte %d of the last record, at offset %d, counts as a torn append", index, offset)
			}
		}
	}
}

func TestMissingSectorBeforeAnotherRecordIsCorrupt(t *testing.T) {
	for offset := sectorSize; offset < 2*sectorSize; offset++ {
		data, firstRecord := buildLogFile(t, offset, 3*sectorSize, 1)
		for sector := 1; sector <= 3; sector++ {
			damaged := slices.Clone(data)
			clear(damaged[max(offset, sector*sectorSize) : (sector+1)*sectorSize])
			if !bytes.Equal(damaged, data) && !openAndCheck(t, newStorageWithFile(t, damaged), firstRecord, false).IsCorrupt() {
				t.Fatalf("the loss of sector %d of a synced record at offset %d counts as a torn append", sector, offset)
			}
		}
	}
}

func TestMissingSectorOfSeveralRecordsIsCorrupt(t *testing.T) {
	data, firstRecord := buildLogFile(t, sectorSize, 100, 100, 100, 300)
	clear(data[sectorSize : 2*sectorSize])
	if !openAndCheck(t, newStorageWithFile(t, data), firstRecord, false).IsCorrupt() {
		t.Error("the loss of a sector with four record headers counts as a torn append")
	}
}
