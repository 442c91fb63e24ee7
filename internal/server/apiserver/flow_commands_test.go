package apiserver

import (
	"slices"
	"testing"
	"testing/synctest"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// One open that waited for a hub's client to read its events kept the stream's later reports of counters unread, until they expired.
func TestStreamReadsOnWhileItsCommandsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, requestCount = maxQueuedRequestSize / minRequestSize, 1000
		drained := make(chan struct{})
		queue := newCommandQueue(func(task loop.Task) {
			<-drained
			task(0, nil)
		})
		var order []int
		readCounts := make(chan int, requestCount)
		go func() {
			for index := range requestCount {
				queue.runTask(func(mesh.Time, *gateway.Gateway) { order = append(order, index) }, &pathmeshv1.StreamFlowsRequest{}, index == 0)
				readCounts <- index + 1
			}
			queue.waitUntilEmpty()
		}()
		if synctest.Wait(); len(readCounts) != capacity {
			t.Errorf("%d requests were read while the first waited, expected %d", len(readCounts), capacity)
		}
		close(drained)
		if synctest.Wait(); len(order) != requestCount || !slices.IsSorted(order) {
			t.Errorf("%d requests ran, in order: %t; expected %d in order", len(order), slices.IsSorted(order), requestCount)
		}
	})
}
