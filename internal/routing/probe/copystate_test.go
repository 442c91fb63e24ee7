package probe

import (
	"testing"
	"time"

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

func TestOwnerOfFlowsLearnsOfASpentBudgetWithinATick(t *testing.T) {
	for phaseTickCount := range int(probeIntervals[RateNormal] / tickInterval) {
		f := newTunnelFixture(t, mesh.DataCounters{})
		f.receiver.monitor.SetProtected(true)
		f.streamFor(probeIntervals[RateNormal]+tickInterval*time.Duration(phaseTickCount), 0)
		f.sender.prober.SetCopyStates(f.now, mesh.CopyStates{mesh.CopiesRefused}, mesh.UplinkSet(0).With(0, true))
		f.streamFor(tickInterval, 0)
		if state := f.receiver.prober.GetCopyState(f.receiver.monitor); state != mesh.CopiesRefused {
			t.Errorf("phase of %d ticks: copy state %d, expected %d", phaseTickCount, state, mesh.CopiesRefused)
		}
	}
}

// A scheduled probe of the same tick must not be the last on any path, because the peer cannot order equal timestamps.
func TestNoticeOfASpentBudgetTakesEveryLivePath(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	other := f.sender.prober.MonitorPath(mesh.Path{Site: f.sender.monitor.Path.Site, Local: 1, Remote: 1})
	other.state = StateAlive
	f.sender.prober.SetCopyStates(f.now, mesh.CopyStates{mesh.CopiesRefused}, mesh.UplinkSet(0).With(0, true))
	for _, monitor := range []*Monitor{f.sender.monitor, other} {
		if monitor.lastSendTime != f.now {
			t.Errorf("path %v: last probe at %v, expected %v", monitor.Path, monitor.lastSendTime, f.now)
		}
	}
}
