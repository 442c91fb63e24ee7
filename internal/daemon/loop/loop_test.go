package loop

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// silentNetwork receives nothing and discards what is sent.
type silentNetwork struct{}

func (silentNetwork) ReceiveDatagrams(mesh.Time, func(mesh.Time, mesh.Datagram)) mesh.Time {
	return clock.Read()
}
func (silentNetwork) SendDatagram(mesh.Datagram) {}
func (silentNetwork) Flush()                     {}

func startLoop(tb testing.TB) (loop *Loop, stop func()) {
	tb.Helper()
	return startLoopOnNetwork(tb, silentNetwork{})
}

func startLoopOnNetwork(tb testing.TB, network Network) (loop *Loop, stop func()) {
	tb.Helper()
	loop, err := New()
	if err != nil {
		tb.Fatal(err)
	}
	g, err := gateway.New(clock.Read(), gateway.Options{
		Site: 6, Key: configtest.SiteKey(6), Genesis: configtest.New(tb, 6),
		Storage: store.NewMemory(), Executor: NewExecutor(loop), Sender: silentNetwork{},
	})
	if err != nil {
		tb.Fatal(err)
	}
	ctx, cancel := context.WithCancel(tb.Context())
	go func() {
		defer loop.Close()
		if err := loop.Run(ctx, g, network); err != nil {
			tb.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-loop.Done()
	}
	tb.Cleanup(stop)
	return loop, stop
}

func TestCallsAreSerializedAndNeverRunAtAnEarlierTime(t *testing.T) {
	const callerCount, callsPerCaller = 8, 200
	loop, _ := startLoop(t)
	callCount := 0
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range callsPerCaller {
				requestTime, taskTime := clock.Read(), mesh.Time(0)
				err := loop.Call(t.Context(), func(now mesh.Time, _ *gateway.Gateway) { callCount, taskTime = callCount+1, now })
				if err != nil || taskTime < requestTime {
					t.Errorf("task time %d (error %v), expected at least the request time %d", taskTime, err, requestTime)
				}
			}
		})
	}
	callers.Wait()
	if callCount != callerCount*callsPerCaller {
		t.Errorf("%d calls ran, expected %d", callCount, callerCount*callsPerCaller)
	}
}

// preemptedNetwork is preempted between reading its sockets and reading the clock.
type preemptedNetwork struct {
	silentNetwork
	readCount int
}

func (n *preemptedNetwork) ReceiveDatagrams(mesh.Time, func(mesh.Time, mesh.Datagram)) mesh.Time {
	n.readCount++
	time.Sleep(2 * maxClockLag)
	return clock.Read()
}

func TestPreemptedReadIsRepeated(t *testing.T) {
	network := &preemptedNetwork{}
	loop, _ := startLoopOnNetwork(t, network)
	repeatCounts := make(chan int, 1)
	loop.Post(func(mesh.Time, *gateway.Gateway) {
		network.readCount = 0
		loop.Post(func(mesh.Time, *gateway.Gateway) { repeatCounts <- network.readCount - 1 }) // after the next wake-up's first read
	})
	if repeatCount := <-repeatCounts; repeatCount != maxCatchUpCount {
		t.Errorf("%d repeated reads, expected %d", repeatCount, maxCatchUpCount)
	}
}

func TestPanicInCallIsFatalEvenIfTheCallerRecovers(t *testing.T) {
	const childVariable, cause = "PATHMESH_TEST_PANIC", "violated invariant"
	if os.Getenv(childVariable) != "" {
		loop, _ := startLoop(t)
		_ = loop.Call(t.Context(), func(mesh.Time, *gateway.Gateway) {})
		time.Sleep(10 * time.Millisecond) // The loop is idle afterwards.
		defer func() { _ = recover() }()
		_ = loop.Call(t.Context(), func(mesh.Time, *gateway.Gateway) { panic(cause) })
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: "+cause) {
		t.Errorf("error %v and output %q, expected a crash", err, output)
	}
}

func TestFailedCallNeverRunsItsTask(t *testing.T) {
	loop, stop := startLoop(t)
	failTest := func(mesh.Time, *gateway.Gateway) { t.Error("the task of a failed call ran") }
	unblocked := make(chan struct{})
	loop.Post(func(mesh.Time, *gateway.Gateway) { <-unblocked })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := loop.Call(ctx, failTest); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
	close(unblocked)
	stop()
	if err := loop.Call(t.Context(), failTest); !errors.Is(err, ErrStopped) {
		t.Errorf("error %v, expected ErrStopped", err)
	}
}

func TestExecutorPreservesOrderAndErrors(t *testing.T) {
	const jobCount = 100
	loop, _ := startLoop(t)
	executor, jobErr := NewExecutor(loop), errors.New("disk full")
	var started, completed []int
	for index := range jobCount {
		executor.Submit(func() error {
			started = append(started, index)
			return jobErr
		}, func(_ mesh.Time, err error) {
			if errors.Is(err, jobErr) {
				completed = append(completed, index)
			}
		})
	}
	executor.Wait()
	if err := loop.Call(t.Context(), func(mesh.Time, *gateway.Gateway) {}); err != nil {
		t.Fatal(err)
	}
	if len(started) != jobCount || !slices.IsSorted(started) || !slices.Equal(started, completed) {
		t.Errorf("started %v and completed %v, expected %d jobs in order", started, completed, jobCount)
	}
}

func TestPollerWakesForFuturePastAndRepeatedDeadlines(t *testing.T) {
	poller, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.close()
	if err := poller.epollFile.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	future := clock.Read().Add(20 * time.Millisecond)
	deadlines, previousDeadline := []mesh.Time{future, future, 0, mesh.Never}, mesh.Time(0)
	err = poller.run(func() (isDone bool) {
		poller.consumeEvents()
		if now := clock.Read(); now < previousDeadline {
			t.Errorf("woke at %d, before the deadline %d", now, previousDeadline)
		}
		previousDeadline, deadlines = deadlines[0], deadlines[1:]
		if err := poller.setDeadline(previousDeadline); err != nil {
			t.Error(err)
		}
		return len(deadlines) == 0
	})
	if err != nil {
		t.Error(err)
	}
}

func TestSubscriberMayUnsubscribeWhileItIsCalled(t *testing.T) {
	var loop Loop
	var calls []string
	var unsubscribe func()
	unsubscribe = loop.SubscribeEvents(func(gateway.Event) {
		calls = append(calls, "first")
		unsubscribe()
	})
	loop.SubscribeEvents(func(gateway.Event) { calls = append(calls, "second") })
	loop.PublishEvent(gateway.Event{})
	loop.PublishEvent(gateway.Event{})
	if expected := []string{"first", "second", "second"}; !slices.Equal(calls, expected) {
		t.Errorf("calls %v, expected %v", calls, expected)
	}
}

func BenchmarkCall(b *testing.B) {
	loop, _ := startLoop(b)
	for b.Loop() {
		if err := loop.Call(b.Context(), func(mesh.Time, *gateway.Gateway) {}); err != nil {
			b.Fatal(err)
		}
	}
}
