package uplink

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWatchLinksOutlastsALackOfDescriptors(t *testing.T) {
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	timeout := time.After(time.Minute) // A timer needs the runtime's poller, which needs descriptors.
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: original.Max}); err != nil {
		t.Fatal(err)
	}
	restoreLimit := func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &original) }
	defer restoreLimit()
	errorCounts, errorCount := make(chan int, 1), 0
	go WatchLinks(t.Context(), func([]Link) {
		if len(errorCounts) == 0 {
			errorCounts <- errorCount
		}
	}, func(error) {
		errorCount++
		restoreLimit()
	})
	select {
	case count := <-errorCounts:
		if count != 1 {
			t.Errorf("%d errors before the first reading, expected 1", count)
		}
	case <-timeout:
		t.Fatal("the links were not read after the limit was restored")
	}
}
