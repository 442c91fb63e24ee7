package probe

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRestartedPeerStillRefusesCopies(t *testing.T) {
	const site = 2
	var prober Shard
	var peer Peer
	peer.uplinks.Copies[0] = mesh.CopiesRefused
	prober.peersByID.Set(site, &peer)
	prober.HandlePeerRestart(0, site)
	if state := prober.GetCopyState(&Monitor{Peer: &peer}); state != mesh.CopiesRefused {
		t.Errorf("copy state %d after the restart, expected %d", state, mesh.CopiesRefused)
	}
}
