// Package heaptest measures the heap for tests. Its results include what parallel tests hold.
package heaptest

import "runtime"

// MeasureLiveSize runs one garbage collection and returns the number of bytes that survive it.
func MeasureLiveSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
