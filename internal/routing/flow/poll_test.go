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
		for outageDuration := 5 * time.Second; outageDuration < 8*time.Second; outageDuration += maxRetryTimeout {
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

func TestSilentPeerGetsOneMessagePerPathAndPollInterval(t *testing.T) {
	const duration = 10 * time.Second
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.partition()
	owner.hasNoLivePath = true
	for port := range uint16(1000) { // many messages
		owner.openFlow(owner.newTupleRequest(remote, port+1))
	}
	network.runFor(time.Second)
	network.packetCount = 0
	network.runFor(duration)
	if limit := int(duration / pollInterval); network.packetCount > limit {
		t.Errorf("%d packets in %v, expected at most %d", network.packetCount, duration, limit)
	}
	network.heal()
	network.runFor(symmetryTimeout)
	network.checkSymmetry()
}

func TestReadyPeerGetsBindingAtOnce(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.partition()
	owner.openFlow(owner.newRequest(remote))
	network.runFor(3 * time.Second)
	network.heal()
	owner.HandlePeerReady(network.now, remote.id)
	network.runFor(oneWayDelay)
	network.checkSymmetry()
}
