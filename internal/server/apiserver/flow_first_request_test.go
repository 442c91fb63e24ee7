package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// delayedStream returns each of requests after delay.
type delayedStream struct {
	flowStream
	delay    time.Duration
	requests []*pathmeshv1.StreamFlowsRequest
}

func (s *delayedStream) Receive() (request *pathmeshv1.StreamFlowsRequest, _ error) {
	time.Sleep(s.delay)
	request, s.requests = s.requests[0], s.requests[1:]
	return request, nil
}

func TestSubscriptionWaitsForTheFirstRequestUntilATimeout(t *testing.T) {
	for delay, expectedSupport := range map[time.Duration]bool{firstRequestTimeout - 1: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			requests, startTime := []*pathmeshv1.StreamFlowsRequest{{SupportsSecondPath: true}, {IncludeExisting: true}}, time.Now()
			hasSupport, receive := peekFirstRequest(&delayedStream{delay: delay, requests: requests})
			if waitTime := time.Since(startTime); hasSupport != expectedSupport || waitTime > firstRequestTimeout {
				t.Errorf("support is %t after %v, expected %t within %v", hasSupport, waitTime, expectedSupport, firstRequestTimeout)
			}
			time.Sleep(delay) // Simulated time does not pass while receive waits for a mutex.
			for _, expected := range requests {
				if request, err := receive(); request != expected {
					t.Errorf("request %v (error %v), expected %v", request, err, expected)
				}
			}
		})
	}
}
