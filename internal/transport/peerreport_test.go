package transport

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDuplicateKeyIsReportedOnlyWhileThePredecessorRuns(t *testing.T) {
	path, otherPath := mesh.Path{Site: relayA}, mesh.Path{Site: relayB}
	n := newConnectedTestNetwork(t, branchA, path)
	node, packets := n.getNode(branchA), n.recordPackets()
	n.measureEcho(branchA, path)
	n.measureEcho(branchA, otherPath)
	previous, oldPacket := node.Transport, (*packets)[0]
	node.startProcess()
	checkReport := func(situation string, isExpected bool, action func()) {
		t.Helper()
		n.runPeriodically(20*time.Second, time.Second, func() {
			node.requestEcho(path)
			node.requestEcho(otherPath)
			action()
		})
		if _, isReported := node.FindDuplicateKeyReporter(n.now); isReported != isExpected {
			t.Errorf("%s: duplicate reported: %v, expected %v", situation, isReported, isExpected)
		}
	}
	checkReport("with replayed packets of the predecessor", false, func() { n.deliverPacket(oldPacket) })
	checkReport("with a running predecessor", true, func() {
		previous.Send(n.now, path, mesh.Routine, []byte{oneWay})
		previous.Send(n.now, otherPath, mesh.Routine, []byte{oneWay})
	})
	checkReport("after the predecessor has stopped", false, func() {})
	checkReport("with the false reports of one peer", false, func() { n.getNode(relayA).SendToSite(n.now, branchA, mesh.Routine, duplicateKeyMessage) })
}

func TestOnlyRelayIsBelievedAloneAboutADuplicateKey(t *testing.T) {
	for reporter, isExpected := range map[mesh.SiteID]bool{relayA: true, officeA: false} {
		path := mesh.Path{Site: branchA}
		if reporter == officeA {
			path.Remote = 1
		}
		n := newConnectedTestNetwork(t, reporter, path)
		n.runPeriodically(5*time.Second, time.Second, func() {
			n.getNode(reporter).requestEcho(path)
			n.getNode(reporter).SendToSite(n.now, branchA, mesh.Routine, duplicateKeyMessage)
		})
		if _, isReported := n.getNode(branchA).FindDuplicateKeyReporter(n.now); isReported != isExpected {
			t.Errorf("with site %d as the only peer: duplicate reported: %v, expected %v", reporter, isReported, isExpected)
		}
	}
}

func TestEndpointMismatchNeedsAMajorityOfPeers(t *testing.T) {
	n := newTestNetwork(t)
	node, translated := n.getNode(branchA), netip.MustParseAddrPort("127.250.0.1:1000")
	n.uplinks[translated] = node.links[0]
	for _, translatingSites := range [][]mesh.SiteID{nil, {relayA}, {relayA, relayB}, nil} {
		n.filter = func(packet *testPacket) bool {
			for _, site := range translatingSites {
				if packet.sender == node.links[0] && n.uplinks[packet.destination].node.site == site {
					packet.source = translated
				}
			}
			return true
		}
		n.runPeriodically(20*time.Second, time.Second, func() {
			for _, site := range []mesh.SiteID{relayA, relayB, branchB} {
				node.requestEcho(mesh.Path{Site: site})
			}
		})
		observed, isMismatch := node.FindEndpointMismatch(n.now, 0)
		if expected := len(translatingSites) == 2; isMismatch != expected || isMismatch && observed != translated {
			t.Errorf("sites %v see %v: mismatch %v with endpoint %v, expected %v", translatingSites, translated, isMismatch, observed, expected)
		}
	}
}
