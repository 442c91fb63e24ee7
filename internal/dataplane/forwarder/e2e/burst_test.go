package e2e

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// The device's queue drops the packets of all hosts alike, so the first burst of one host must fit in it.
func TestDeviceQueueHoldsABurstWhileTheGatewayHasNoCPU(t *testing.T) {
	t.Parallel()
	const packetCount, packetSize, series = 4000, 40, `forwarder_drops_total{cause="device_queue"}`
	m := newMesh(t, meshOptions{policies: []policy.Spec{newDirectBulkPolicy()}})
	m.startDaemons()
	m.server.host.listenUDP(bulkPort)
	countAccounted := func() int {
		return m.client.sumMetrics("forwarder_drops_total") + m.client.sumMetrics(`forwarder_packets_total{direction="sent"}`)
	}
	initialCount, initialDropCount := countAccounted(), m.client.sumMetrics(series)
	resume := m.client.pauseDaemon()
	m.client.host.sendDatagrams(serverIPv4, packetSize, packetCount, 10*packetCount)()
	resume()
	waitUntil(t, "the burst to be sent or dropped", func() bool { return countAccounted()-initialCount >= packetCount/2 })
	if dropCount := m.client.sumMetrics(series) - initialDropCount; dropCount > 0 {
		t.Errorf("the device's queue dropped %d of %d packets, expected none", dropCount, packetCount)
	}
}
