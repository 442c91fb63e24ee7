package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// The herding test has this limit and this fault, with random loss. Here every 20th packet is lost, which is one of its slower draws.
func TestCallIsExpectedToLeaveFivePercentLossLate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	packetCount := 0
	f.target.Impairments[mpls] = func(bool) (time.Duration, bool) {
		packetCount++
		return 30 * time.Millisecond, packetCount%20 == 0
	}
	f.RunFor(1500 * time.Millisecond)
	knownbug.ExpectFailure(t, 79, checkUplink(f.decisions[id].Path.Local, isp))
	f.waitUntil(15*time.Second, "a move", func() bool { return f.decisions[id].Path.Local == isp })
}
