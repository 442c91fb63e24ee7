package replication_test

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestHistoryRequestsOfOneSiteAreLimited(t *testing.T) {
	c := newCluster(t, 7)
	for range 100 {
		checkResult(t, c.branch().submitEdit(c.newEdit(0, "labels.text="+strings.Repeat("x", 100))), acknowledged, "")
	}
	leader, _ := c.waitForLeader()
	sender, sentBytes := c.branches()[1], 0
	c.filter = func(_, to *node, message wire.ConfigMessage) bool {
		if reply, ok := message.(*wire.ReplicaReply); ok && to == sender {
			sentBytes += len(wire.EncodeConfigMessage(reply))
		}
		return true
	}
	request := wire.EncodeConfigMessage(&wire.HistoryRequest{RequestID: 1, Limit: 10000})
	for index := range 2000 {
		c.schedule(time.Duration(index)*time.Second/2000, func() {
			leader.wake(func(now mesh.Time) { leader.plane.HandleMessage(now, mesh.Path{Site: sender.site}, request) })
		})
	}
	c.runFor(500 * time.Millisecond)
	startTime := c.now
	if count := len(c.branch().fetchVersions()); count != 100 || c.now.Sub(startTime) > 300*time.Millisecond {
		t.Errorf("another site read %d entries in %v, expected 100 without a retry", count, c.now.Sub(startTime))
	}
	c.runFor(time.Second)
	if sentBytes == 0 || sentBytes > 7<<20 {
		t.Errorf("2,000 requests in one second got %d bytes, expected at most 7 MiB", sentBytes)
	}
}
