package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// newStandbyMesh opens a flow on secondPath, and returns a standby for it that resends the packets from now on.
func newStandbyMesh(t *testing.T) (*testMesh, mesh.Standby) {
	m := newDuplicatingMesh(t, mesh.Path{})
	m.client.SetRetention(true)
	m.setClientPaths(secondPath, mesh.SecondPath{})
	m.client.transferPackets(m.server, newPacket(paymentTuple, 0, []byte("before the silence")...))
	m.advanceTime(100 * time.Millisecond)
	return m, mesh.Standby{Path: directPath, Policies: []uint32{m.client.findRoute(paymentTuple).Policy}, ResendTime: m.client.readTime()}
}

func TestStandbyDeliversThePacketsOfASilenceOnceAndInOrder(t *testing.T) {
	m, standby := newStandbyMesh(t)
	packets := newPackets(paymentTuple, 30)
	m.client.transferPackets(m.server, packets[:10]...)
	m.client.SetUplinkSockets(secondPath.Local, nil)
	m.client.injectPackets(packets[10:20]...)
	m.client.SetStandbys(secondPath, []mesh.Standby{standby})
	m.server.expectPackets(packets[10:20]...)
	m.client.transferPackets(m.server, packets[20:]...)
	if count := m.client.ReadStatistics().Copies.SentPackets; count != uint64(len(packets)) {
		t.Errorf("%d copies, expected one of each of the %d packets since the resend time", count, len(packets))
	}
}

func TestCopiesOfAPathThatDeliversAreDiscarded(t *testing.T) {
	m, standby := newStandbyMesh(t)
	packets := newPackets(paymentTuple, 10)
	m.client.SetStandbys(secondPath, []mesh.Standby{{Path: standby.Path, Policies: standby.Policies}})
	for _, packet := range packets {
		m.client.transferPackets(m.server, packet)
	}
	m.client.SetStandbys(secondPath, nil)
	m.client.transferPackets(m.server, newPacket(paymentTuple, 0, []byte("without a copy")...))
	m.expectNoMorePackets()
	if count := m.server.ReadStatistics().Copies.ReceivedPackets; count != uint64(len(packets)) {
		t.Errorf("%d copies arrived, expected %d", count, len(packets))
	}
}

func TestStandbyCarriesNoFlowOfAnotherPolicy(t *testing.T) {
	m, standby := newStandbyMesh(t)
	standby.Policies = []uint32{standby.Policies[0] + 1}
	m.client.transferPackets(m.server, newPackets(paymentTuple, 5)...)
	m.client.SetStandbys(secondPath, []mesh.Standby{standby})
	m.client.transferPackets(m.server, newPackets(paymentTuple, 5)...)
	m.expectNoMorePackets()
	if count := m.client.ReadStatistics().Copies.SentPackets; count != 0 {
		t.Errorf("%d copies, expected none", count)
	}
}
