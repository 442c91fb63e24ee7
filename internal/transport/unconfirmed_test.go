package transport

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// recordInitiations restarts both branches restartCount times, and returns the initiations that they sent to each other.
func recordInitiations(network *testNetwork, restartCount int) (initiations []*testPacket) {
	packets := network.recordPackets()
	for range restartCount {
		for _, sites := range [...][2]mesh.SiteID{{branchA, branchB}, {branchB, branchA}} {
			network.getNode(sites[0]).startProcess()
			network.measureEcho(sites[0], mesh.Path{Site: sites[1]})
			network.runFor(time.Second)
		}
	}
	network.filter = nil
	for _, packet := range *packets {
		if packet.hasType(wire.PacketInitiation) {
			initiations = append(initiations, packet)
		}
	}
	return initiations
}

func TestSessionIsEstablishedDuringReplaysOfEarlierRuns(t *testing.T) {
	for _, restartCount := range []int{3, maxUnconfirmedSessions + 8} {
		for _, restarted := range []mesh.SiteID{branchA, branchB} {
			t.Run(fmt.Sprintf("%d earlier runs, site %d restarts", restartCount, restarted), func(t *testing.T) {
				network := newTestNetwork(t)
				initiations, replayCount := recordInitiations(network, restartCount), 0
				replayFor := func(duration time.Duration) {
					network.runPeriodically(duration, 5*time.Millisecond, func() {
						network.deliverPacket(initiations[replayCount%len(initiations)])
						replayCount++
					})
				}
				replayFor(time.Second)
				network.getNode(restarted).startProcess()
				sender := network.getNode(branchA)
				sender.received = nil
				for range 10 {
					sender.requestEcho(pathToBranchB)
					replayFor(100 * time.Millisecond)
				}
				if len(sender.received) == 0 {
					t.Error("no echo reply within 1 s of the restart")
				}
				for _, p := range []*peer{sender.peers.Get(branchB), network.getNode(branchB).peers.Get(branchA)} {
					if len(p.unconfirmed) > maxUnconfirmedSessions {
						t.Errorf("%d unconfirmed sessions, expected at most %d", len(p.unconfirmed), maxUnconfirmedSessions)
					}
				}
			})
		}
	}
}
