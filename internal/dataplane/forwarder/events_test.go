package forwarder

import (
	"maps"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestEachFlowIsReportedWhenPlacedMovedAndCutOff(t *testing.T) {
	const flowCount = 2000
	m := newTestMesh(t)
	counts, tuples := map[flow.EventKind]int{}, map[flow.TupleKey]bool{}
	countEvent := func(event flow.Event) {
		if counts[event.Kind]++; event.Kind == flow.EventMoved && event.PreviousPath == directPath && event.Decision.Path == secondPath {
			tuples[event.Tuple] = true
		}
	}
	m.client.options.OnEvent, m.server.options.OnEvent = countEvent, countEvent
	for port := range uint16(flowCount) {
		m.client.injectPackets(newPacket(replacePort(udpTuple, 80+port), 0))
		m.client.waitForRelease()
	}
	m.waitUntil("all packets", func() bool { return len(m.server.device.written) == flowCount })
	m.advanceTime(time.Second)
	m.client.moveGroup(udpTuple, secondPath, mesh.SecondPath{})
	m.advanceTime(time.Second)
	m.applyEdit(guestDenial)
	m.client.injectPackets(newPacket(udpTuple, 0), newPacket(udpTuple, 0))
	m.advanceCores()
	expected := map[flow.EventKind]int{flow.EventOpened: flowCount, flow.EventMoved: flowCount, flow.EventRebound: flowCount, flow.EventClosed: 1}
	if !maps.Equal(counts, expected) || len(tuples) != flowCount {
		t.Errorf("events by kind %v with %d moved tuples, expected %v", counts, len(tuples), expected)
	}
}
