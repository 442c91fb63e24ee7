package datamodel

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRateLimitScalesPacketsAndBytesUntilTheProcessStops(t *testing.T) {
	f := newFixture(t)
	f.bindFlow(east, privatePath, voiceRate, false)
	f.planes[east].SetRateLimits(f.now, privatePath, mesh.RateLimits{flowPriority: voiceRate / 2, flowPriority + 1: 1})
	f.advance(time.Second)
	f.planes[east].ReadSentBytes(f.now, privatePath)
	if count := f.countReceivedPackets(privatePath, 2*time.Second); count != 50 {
		t.Errorf("%d packets in 2 s at half of 50 a second, expected 50", count)
	}
	expected := mesh.SentBytes{flowPriority: uint64(voiceRate / 8)}
	if sentBytes := f.planes[east].ReadSentBytes(f.now, privatePath); sentBytes != expected {
		t.Errorf("sent bytes %v, expected %v", sentBytes, expected)
	}
	f.setProcessState(east, history.ProcessStopped)
	if len(f.limitChanges) != 2 || f.limitChanges[1].Limits != (mesh.RateLimits{}) {
		t.Errorf("limit changes %+v, expected the limit and its end", f.limitChanges)
	}
}
