package forwarder

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/wire"
)

// newLossyMesh opens a flow whose client repairs loss by method. The path loses the client's data packets with lostIndexes, counted from now.
func newLossyMesh(t *testing.T, method mesh.RepairMethod, lostIndexes ...int) *testMesh {
	m := newDuplicatingMesh(t, mesh.Path{})
	line, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = line.Close() })
	go func(server netip.AddrPort) {
		for buffer, index := make([]byte, 2048), -1; ; {
			size, err := line.Read(buffer)
			if err != nil {
				return
			}
			header, _ := wire.ParsePacketHeader(buffer[:size])
			if header.Type == wire.PacketData {
				index++
			}
			if header.Type != wire.PacketData || !slices.Contains(lostIndexes, index) {
				_, _ = line.WriteToUDPAddrPort(buffer[:size], server)
			}
		}
	}(m.server.endpoints[0])
	atClient, atServer := datapathtest.NewSession(2)
	atClient.PeerBootNonce, atServer.PeerBootNonce = 1, 1
	m.client.options.Codec.SetPeerState(4, datapathtest.NewPeerState([]netip.AddrPort{line.LocalAddr().(*net.UDPAddr).AddrPort()}, atClient))
	m.server.options.Codec.SetPeerState(3, datapathtest.NewPeerState(m.client.endpoints, atServer))
	// The long round trip keeps a slow machine within the hold time.
	m.client.SetRepairPlan(directPath, &mesh.RepairPlan{
		RoundTrip: 500 * time.Millisecond, Methods: map[uint32]mesh.RepairMethod{m.client.findRoute(paymentTuple).Policy: method},
	})
	return m
}

var orderedRetransmission = mesh.RepairMethod{MaxDelay: time.Second, MaxWait: 20 * time.Millisecond, CopyCount: 1, KeepsOrder: true}

func TestRetransmissionRestoresAFlowInOrderAndLeavesThePathsLossVisible(t *testing.T) {
	m := newLossyMesh(t, orderedRetransmission, 0, 7, 8, 29)
	m.client.transferPackets(m.server, newPackets(paymentTuple, 30)...)
	m.waitUntil("four losses in the path's counters", func() bool {
		counters := m.server.ReadCounters(directPath.Reverse(3))
		return counters.Expected-counters.Received == 4
	})
	if counters := m.server.ReadRepairCounters(); counters.RetransmittedPackets != 4 {
		t.Errorf("counters %+v, expected 4 retransmitted packets", counters)
	}
	m.waitUntil("repair in the metered bytes", func() bool { return m.client.TakeCopyBytes(0) > 0 })
	if size := m.server.TakeCopyBytes(0); size == 0 {
		t.Error("the receiver has metered no repair")
	}
}

func TestParityRestoresTheLastPacketWithoutARequest(t *testing.T) {
	m := newLossyMesh(t, mesh.RepairMethod{MaxWait: 20 * time.Millisecond, ParityGroupSize: 8, CopyCount: 1}, 0)
	m.client.transferPackets(m.server, newPackets(paymentTuple, 1)...)
	if counters := m.server.ReadRepairCounters(); counters.ParityPackets != 1 {
		t.Errorf("counters %+v, expected 1 packet from parity", counters)
	}
}

func TestEndedPlanAnswersNoRequestAndTheHoldEnds(t *testing.T) {
	method := orderedRetransmission
	method.MaxWait = time.Minute
	m, packets := newLossyMesh(t, method, 0), newPackets(paymentTuple, 2)
	plan := m.client.repairs.findPlan(0, directPath)
	m.client.injectPackets(packets[0])
	// The stream's next packet reveals the gap only after the plan has ended.
	output := m.client.newTransmitter(nil)
	m.client.SetRepairPlan(directPath, nil)
	for _, stream := range m.client.repairs.outboundByID {
		stream.mutex.Lock()
		payload := stream.sender.AppendPacket(stream.deadline, nil, encodePayload(packets[1]), hashKey(new(getPaymentKey())), method, plan.RoundTrip)
		stream.mutex.Unlock()
		output.sendPayload(stream.label.Route, 0, payload)
	}
	output.flush()
	m.server.expectPackets(packets[1])
	if counters := m.server.ReadRepairCounters(); counters.RetransmittedPackets != 0 {
		t.Errorf("counters %+v, expected no retransmission", counters)
	}
}

func getPaymentKey() mesh.ConnectionKey { return conntrack.NewKey(mesh.DefaultSegment, paymentTuple) }

func TestOverflowOfTheInterfaceQueueSuspendsRepair(t *testing.T) {
	m, overflowTime := newLossyMesh(t, orderedRetransmission), clock.Read().Add(time.Hour) // so that no slow machine outlasts the pause
	m.client.repairs.recordOverflow(overflowTime, directPath.Local)
	m.client.transferPackets(m.server, newPackets(paymentTuple, 10)...)
	if size := m.client.repairs.outboundBudget.GetUsedSize(); size != 0 {
		t.Errorf("repair uses %d bytes, expected none", size)
	}
	if m.client.repairs.findPlan(overflowTime.Add(overflowPause), directPath) == nil {
		t.Errorf("no plan %v after the overflow, expected the repair to resume", overflowPause)
	}
}

func TestPolicyWithoutAMethodJoinsNoStream(t *testing.T) {
	m := newLossyMesh(t, mesh.RepairMethod{})
	m.client.transferPackets(m.server, newPackets(paymentTuple, 10)...)
	if size := m.client.repairs.outboundBudget.GetUsedSize() + m.server.repairs.inboundBudget.GetUsedSize(); size != 0 {
		t.Errorf("repair uses %d bytes, expected none", size)
	}
}
