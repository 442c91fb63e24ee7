package simulator

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"
)

// A waiter that the runtime cannot preempt stops every goroutine of its process, timers included. So the test runs in a child process.
func TestGarbageCollectionProceedsWhileThreadsWaitForALatch(t *testing.T) {
	const childVariable, timeout = "PATHMESH_LATCH_TEST_CHILD", 2 * time.Minute
	if os.Getenv(childVariable) != "" {
		collectGarbageBesideWaiters()
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=9")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("error %v, expected the collections to end within %v:\n%s", err, timeout, output)
	}
}

func collectGarbageBesideWaiters() {
	var event latch
	var waiters sync.WaitGroup
	for range 8 {
		waiters.Go(event.waitUntilSet)
	}
	for range 30 {
		runtime.GC()
	}
	event.set()
	waiters.Wait()
}
