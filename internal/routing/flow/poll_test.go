package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRestartOfUnreachablePeerIsDetectedWithoutProbes(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openFlow(owner.newRequest(remote))
	network.runFor(time.Second)
	network.partition()
	owner.hasNoLivePath = true
	network.runFor(5 * time.Second)
	remote.restart(false)
	network.heal()
	network.runFor(symmetryTimeout / 2) // The other half is reserved for the transport's handshake.
	expectEqual(t, "inbound binding count", remote.InboundCount(), 1)
}

func TestBindingsUseTheOnlyFlowPathThatRecovered(t *testing.T) {
	for recoveredUplink := range mesh.UplinkIndex(uplinkCount) {
		for outageDuration := 5 * time.Second; outageDuration < 8*time.Second; outageDuration += slowTimeout {
			network, owner, remote, _ := newTestNetwork(t, 1)
			network.partition()
			owner.hasNoLivePath = true
			for index := range mesh.UplinkIndex(2 * uplinkCount) {
				owner.placementUplink = index / 2
				owner.openFlow(owner.newRequest(remote))
			}
			network.runFor(outageDuration)
			network.dropMessages(func(message testMessage) bool { return !message.isAck() && message.path.Local != recoveredUplink })
			network.runFor(symmetryTimeout)
			expectEqual(t, "inbound binding count", remote.InboundCount(), 2*uplinkCount)
		}
	}
}
