package gossip

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A gateway that is stalled confirms its peers, so one that is still catching up must not count as stalled (P2).
func TestPullIsStalledOnlyWithoutProgress(t *testing.T) {
	for _, hasProgress := range []bool{false, true} {
		g, now := &Gossip{current: &certifiedVersion{config: &config.Config{Version: 1}}}, mesh.Time(time.Hour)
		for range 4 {
			if hasProgress {
				g.current.config.Version++
			}
			g.recordPeerVersion(now, 1, g.current.config.Version+2)
			now = now.Add(lagTimeout / 2)
		}
		if isStalled := g.isPullStalled(now); isStalled == hasProgress {
			t.Errorf("progress %t: isPullStalled is %t, expected %t", hasProgress, isStalled, !hasProgress)
		}
	}
}
