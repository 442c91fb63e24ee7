package forwarder

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldRunsAGoroutineWhoseFileIsReadable(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int32
	go func() {
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	var yielder yielder
	defer yielder.close()
	// runtime.Gosched needs thousands of calls for each byte.
	const byteCount, maxYieldCount = 20, 5
	slowCount := 0
	for index := range int32(byteCount) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		yieldCount := 0
		for ; readCount.Load() <= index; yieldCount++ {
			yielder.yieldProcessor()
		}
		if yieldCount > maxYieldCount {
			slowCount++
		}
	}
	if slowCount > byteCount/2 {
		t.Errorf("%d of %d bytes were read after more than %d yields, expected at most half", slowCount, byteCount, maxYieldCount)
	}
}
