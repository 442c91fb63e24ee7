package apiserver_test

import (
	"sync/atomic"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

func TestLossAtTheRemoteDataPlaneBecomesARateLimit(t *testing.T) {
	t.Parallel()
	const declaredRate, sentRate = 1_000_000_000, 8_000_000
	gateways := daemontest.StartMesh(t, 5)
	sender, receiver := openRecordedStream(t, gateways[2]), openRecordedStream(t, gateways[0])
	opened := openFlow(t, gateways[2], &pathmeshv1.OpenFlowRequest{Site: "site-1", RateBps: declaredRate})
	sent := &pathmeshv1.PathCounters{Path: opened.Decision.Path, SentBytes: make([]uint64, 8)}
	received := &pathmeshv1.PathCounters{Path: receiver.receiveEvent(kindBound, kindExisting).Flow.Decision.Path}

	var limit atomic.Uint64
	go func() {
		for response, err := sender.Receive(); err == nil; response, err = sender.Receive() {
			for _, limits := range response.RateLimits {
				limit.CompareAndSwap(0, client.GetRateLimit(limits, int(opened.Priority)))
			}
		}
	}()
	startTime := clock.Read()
	daemontest.WaitUntil(t, "the sender has a limit", func() bool {
		now := clock.Read()
		elapsedMs := uint32(now.Sub(startTime) / time.Millisecond)
		sent.Sent, sent.SentBytes[opened.Priority] = elapsedMs, uint64(elapsedMs)*sentRate/8000
		received.Expected, received.Received = elapsedMs, elapsedMs*4/5
		sender.sendCommands(client.NewReportCountersCommands(1, int64(now), []*pathmeshv1.PathCounters{sent})...)
		receiver.sendCommands(client.NewReportCountersCommands(1, int64(now), []*pathmeshv1.PathCounters{received})...)
		return limit.Load() != 0
	})
	if limit.Load() >= sentRate {
		t.Errorf("limit %d bit/s, expected less than the sent rate of %d", limit.Load(), sentRate)
	}
}
