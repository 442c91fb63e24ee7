package simulator

import (
	"runtime"
	"sync"
	"testing"
)

// A waiter that the runtime cannot preempt would block the collection, and so this test, for ever.
func TestGarbageCollectionProceedsWhileThreadsWaitForALatch(*testing.T) {
	var event latch
	var waiters sync.WaitGroup
	for range 2 {
		waiters.Go(event.waitUntilSet)
	}
	for range 5 {
		runtime.GC()
	}
	event.set()
	waiters.Wait()
}
