package wire

import (
	"runtime"
	"testing"
)

func TestLargeConfigMessageLeavesNoBufferBehind(t *testing.T) {
	const snapshotSize = 16 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A sync.Pool keeps separate buffers for each processor.
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	EncodeConfigMessage(&Update{Snapshot: make([]byte, snapshotSize)})
	for range 4 {
		EncodeConfigMessage(&VersionQuery{})
		runtime.GC()
	}
	runtime.ReadMemStats(&after)
	if after.HeapAlloc > before.HeapAlloc+snapshotSize/2 {
		t.Errorf("the live heap grew from %d to %d bytes, expected no lasting growth", before.HeapAlloc, after.HeapAlloc)
	}
}
