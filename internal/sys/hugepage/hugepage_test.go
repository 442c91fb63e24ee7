package hugepage

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// measureAdvisedSize returns the size of the process's mappings that have MADV_HUGEPAGE within r.
func measureAdvisedSize(t *testing.T, r *HeapRange) (size uintptr) {
	t.Helper()
	text, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var overlap uintptr
	for line := range strings.Lines(string(text)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			start = max(start, r.start)
			overlap = max(start, min(end, r.end)) - start
		} else if fields := strings.Fields(line); fields[0] == "VmFlags:" && slices.Contains(fields, "hg") {
			size += overlap
		}
	}
	return size
}

// Soak seed 101: the kernel refilled pages that a hub had released after the faults.
func TestHugePagesEndAtTheLimit(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const firstSize, secondSize = 24 << 20, 128 << 20
	var r HeapRange
	r.Extend(firstSize)
	r.Extend(secondSize)
	fullSize := uint64(measureAdvisedSize(t, &r))
	if fullSize < secondSize {
		t.Fatalf("%d bytes allow huge pages, expected at least %d", fullSize, secondSize)
	}
	for _, limit := range []uint64{2 * firstSize, firstSize / 2, math.MaxUint64, 0} {
		r.SetLimit(limit)
		if size, expected := uint64(measureAdvisedSize(t, &r)), min(limit, fullSize); size < expected || size >= expected+hugePageSize {
			t.Errorf("limit %d: %d bytes allow huge pages, expected %d rounded up to a huge page", limit, size, expected)
		}
	}
}

func readPeakResidentSize(t *testing.T) int64 {
	t.Helper()
	text, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var kibibytes int64
	_, field, _ := strings.Cut(string(text), "VmHWM:")
	if _, err := fmt.Sscan(field, &kibibytes); err != nil {
		t.Fatal(err)
	}
	return kibibytes << 10
}

// The range begins on freed pages that the runtime has not released, so the allocator would clear all of it.
func TestExtendOverUsedAddressesMakesNoMemoryResident(t *testing.T) {
	const size = 512 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // also stops the release of free pages
	previousSize := readPeakResidentSize(t)
	var garbage strings.Builder
	garbage.Grow(2 * size)
	garbage.Reset()
	runtime.GC()
	var r HeapRange
	r.Extend(size)
	if growth := readPeakResidentSize(t) - previousSize; growth > size/2 {
		t.Errorf("the peak resident size grew by %d bytes, expected at most %d", growth, size/2)
	}
}
