package transport

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

var (
	pathToBranchA = mesh.Path{Site: branchA}
	pathToBranchB = mesh.Path{Site: branchB}
)

func TestSimultaneousInitiationsYieldOneSession(t *testing.T) {
	for offset := -roundTrip; offset <= roundTrip; offset += roundTrip / 8 {
		network := newTestNetwork(t)
		first, second := network.getNode(branchA), network.getNode(branchB)
		if offset < 0 {
			first, second = second, first
		}
		first.requestEcho(mesh.Path{Site: second.site})
		network.runFor(offset.Abs())
		second.requestEcho(mesh.Path{Site: first.site})
		network.runFor(3 * roundTrip)
		for _, node := range []*testNode{first, second} {
			if count := node.Counters().Handshakes; count != 1 || len(node.unanswered) != 0 {
				t.Errorf("offset %v: site %d has %d sessions and %d unanswered requests, expected 1 and 0",
					offset, node.site, count, len(node.unanswered))
			}
		}
	}
}

func TestHigherSiteConnectsWhileLowerInitiatesOnFailedPath(t *testing.T) {
	network := newTestNetwork(t)
	network.getNode(branchA).links[0].isDown = true
	network.getNode(branchA).requestEcho(pathToBranchB)
	if elapsed := network.measureEcho(branchB, mesh.Path{Site: branchA, Local: 1, Remote: 1}); elapsed > 3*roundTrip {
		t.Errorf("echo took %v, expected at most %v", elapsed, 3*roundTrip)
	}
}

func TestHandshakeSurvivesLossOfAnyPacket(t *testing.T) {
	for lostIndex := range 3 {
		network := newTestNetwork(t)
		network.dropPacket(lostIndex)
		if elapsed, limit := network.measureEcho(branchA, pathToBranchB), minRetryInterval+tickInterval+2*roundTrip; elapsed > limit {
			t.Errorf("echo took %v after the loss of packet %d, expected at most %v", elapsed, lostIndex, limit)
		}
	}
}

func TestKeyRotationLosesNoPacket(t *testing.T) {
	network := newTestNetwork(t)
	first, second := network.getNode(branchA), network.getNode(branchB)
	first.links[1].delay = 2 * time.Second
	network.measureEcho(branchA, pathToBranchB)
	first.received = nil
	sentCount := 0
	network.runPeriodically(maxSessionAge+time.Minute, 250*time.Millisecond, func() {
		for uplink := range mesh.UplinkIndex(2) {
			first.Send(network.now, mesh.Path{Site: branchB, Local: uplink, Remote: uplink}, mesh.Routine, []byte{oneWay})
			second.Send(network.now, mesh.Path{Site: branchA, Local: uplink, Remote: uplink}, mesh.Routine, []byte{oneWay})
			sentCount++
		}
	})
	network.runFor(3 * time.Second)
	for _, node := range []*testNode{first, second} {
		if count := node.Counters().Handshakes; count < 4 || count > 7 || len(node.received) != sentCount || len(node.restarts) != 0 {
			t.Errorf("site %d: %d sessions, %d messages, %d restarts; expected 4 to 7, %d, 0",
				node.site, count, len(node.received), len(node.restarts), sentCount)
		}
	}
}

func TestCounterIsNeverReused(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	network.measureEcho(branchA, pathToBranchB)
	sender.peers.Get(branchB).current.ensureStream(pathToBranchB).sendCounter = math.MaxUint32 - 2
	for range 5 {
		sender.Send(network.now, pathToBranchB, mesh.Routine, []byte{oneWay})
	}
	network.runFor(time.Second)
	if counters := receiver.Counters(); len(receiver.received) != 2 || counters.Rejected[RejectReplayed] != 0 || counters.Handshakes != 2 {
		t.Errorf("received %d messages with counters %+v, expected 2 messages, no replay and 2 handshakes", len(receiver.received), counters)
	}
}

func TestRestartIsRepairedAndReportedOnce(t *testing.T) {
	for name, testCase := range firstContactCases {
		t.Run(name, func(t *testing.T) {
			network := newConnectedTestNetwork(t, testCase.source, testCase.path)
			network.getNode(testCase.path.Site).startProcess()
			elapsed := network.measureRecovery(testCase.source, testCase.path, 200*time.Millisecond, nil)
			if restarts := network.getNode(testCase.source).restarts; elapsed > time.Second ||
				!slices.Equal(restarts, []mesh.SiteID{testCase.path.Site}) {
				t.Errorf("recovered after %v with restarts %v, expected at most 1s and site %d", elapsed, restarts, testCase.path.Site)
			}
		})
	}
}

func TestRestartIsRepairedDespiteLossOfAnyPacket(t *testing.T) {
	for lostIndex := range 4 {
		network := newTestNetwork(t)
		network.measureEcho(branchA, pathToBranchB)
		network.getNode(branchB).startProcess()
		network.dropPacket(lostIndex)
		if elapsed := network.measureRecovery(branchA, pathToBranchB, 200*time.Millisecond, nil); elapsed > 400*time.Millisecond+roundTrip {
			t.Errorf("recovered %v after the loss of packet %d, expected the third request to be answered", elapsed, lostIndex)
		}
	}
}

func TestHubPacesHandshakes(t *testing.T) {
	const officeCount = 2 * handshakeBurst
	network := newSizedTestNetwork(t, int(privateOnly)+officeCount, 1)
	hub, offices := network.getNode(relayA), network.nodes[privateOnly:]
	for _, phase := range []string{"cold start", "restart"} {
		hub.startProcess()
		for _, office := range offices {
			office.requestEcho(mesh.Path{Site: relayA, Remote: 1})
		}
		network.runFor(roundTrip / 2)
		if count := hub.Counters().SentPackets; count != handshakeBurst {
			t.Errorf("%s: hub answered %d peers at once, expected %d", phase, count, handshakeBurst)
		}
		network.runFor(3*roundTrip + 2*tickInterval)
		if index := slices.IndexFunc(offices, func(office *testNode) bool { return len(office.unanswered) > 0 }); index >= 0 {
			t.Errorf("%s: site %d has no echo reply", phase, offices[index].site)
		}
	}
}

func TestIdleStateExpiresSilently(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	for _, testCase := range firstContactCases {
		network.measureEcho(testCase.source, testCase.path)
	}
	network.runFor(setupLifetime)
	packets := network.recordPackets()
	network.runFor(idleTimeout + expiryInterval)
	for _, node := range network.nodes {
		if node.PeerCount() != 0 || len(node.setupPeers) != 0 {
			t.Errorf("site %d has %d peers and %d setups, expected none", node.site, node.PeerCount(), len(node.setupPeers))
		}
	}
	if len(*packets) != 0 {
		t.Errorf("idle sites sent %d packets, expected 0", len(*packets))
	}
}

func TestConfigurationChangeEndsSession(t *testing.T) {
	replacementKey := configtest.SiteKey(1000)
	for name, applyChange := range map[string]func(*testNetwork){
		"revoked": func(n *testNetwork) { n.applyOperation(config.ActionDelete, officeA) },
		"key changed": func(n *testNetwork) {
			n.applyOperation(config.ActionUpdate, officeA, "public_key="+replacementKey.Public().String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			office, branch, path := network.getNode(officeA), network.getNode(branchA), mesh.Path{Site: branchA, Remote: 1}
			network.measureEcho(officeA, path)
			applyChange(network)
			office.RequestRekey(branchA)
			network.runPeriodically(3*time.Second, time.Second, func() { office.Send(network.now, path, mesh.Routine, []byte{oneWay}) })
			if len(branch.received) != 0 || branch.Counters().Handshakes != 1 {
				t.Fatalf("old key delivered %d messages in %d sessions, expected 0 in 1", len(branch.received), branch.Counters().Handshakes)
			}
			if network.config.Site(officeA) != nil {
				office.key = replacementKey
				office.startProcess()
				network.measureEcho(officeA, path)
				if len(branch.restarts) != 1 {
					t.Errorf("new key caused %d restart reports, expected 1", len(branch.restarts))
				}
			}
		})
	}
}

func TestEndpointEditKeepsSession(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	link := network.getNode(branchB).links[0]
	link.rebindNAT()
	link.natMappings = nil
	network.applyOperation(config.ActionUpdate, branchB, "uplinks.mpls.endpoint="+link.endpoint.String())
	if elapsed := network.measureEcho(branchA, pathToBranchB); elapsed != roundTrip {
		t.Errorf("echo to the new endpoint took %v, expected %v", elapsed, roundTrip)
	}
}

func TestRecordedAndCorruptedPacketsHaveNoEffect(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver, packets := network.getNode(branchA), network.getNode(branchB), network.recordPackets()
	// Record handshakes in both directions, from earlier and current runs of both sites.
	for _, restarted := range []*testNode{sender, receiver, sender} {
		restarted.startProcess()
		network.measureEcho(branchA, pathToBranchB)
		sender.Send(network.now, pathToBranchB, mesh.Routine, []byte{oneWay})
		network.runFor(time.Second)
	}
	network.filter, receiver.received, receiver.restarts = nil, nil, nil
	initialSession := receiver.peers.Get(branchA).current
	for _, packet := range *packets {
		deliverVariant := func(payload []byte) {
			network.deliverPacket(&testPacket{
				source: netip.MustParseAddrPort("127.9.9.9:9"), destination: receiver.links[0].endpoint, payload: payload,
			})
		}
		deliverVariant(packet.payload)
		for bit := range 8 * len(packet.payload) {
			corrupted := bytes.Clone(packet.payload)
			corrupted[bit/8] ^= 1 << (bit % 8)
			deliverVariant(corrupted)
			deliverVariant(packet.payload[:bit/8])
		}
	}
	network.runFor(time.Second)
	if len(receiver.received) != 0 || len(receiver.restarts) != 0 || receiver.peers.Get(branchA).current != initialSession {
		t.Errorf("%d messages and %d restarts were reported, expected none and an unchanged session",
			len(receiver.received), len(receiver.restarts))
	}
	if elapsed := network.measureEcho(branchB, pathToBranchA); elapsed != roundTrip {
		t.Errorf("echo took %v, expected %v", elapsed, roundTrip)
	}
}

func TestPacketIsValidOnlyOnItsOwnPath(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	for name, path := range map[string]mesh.Path{
		"other uplinks": {Site: branchB, Local: 1, Remote: 1},
		"relayed":       {Site: branchB, Relay: relayA},
		"signalled":     getSignalPath(pathToBranchB),
	} {
		payload := sender.sealMessage(nil, sender.peers.Get(branchB).current, path, mesh.Routine, []byte{oneWay})
		network.deliverPacket(&testPacket{source: sender.links[0].endpoint, destination: receiver.links[0].endpoint, payload: payload})
		if len(receiver.received) != 0 {
			t.Fatalf("%s: packet was accepted on %+v", name, receiver.received[0].path)
		}
	}
}

func TestAnswersToUnknownSessionsAreBounded(t *testing.T) {
	network := newTestNetwork(t)
	receiver := network.getNode(branchB)
	header := wire.AppendSessionHeader(nil, wire.SessionHeader{PacketHeader: wire.PacketHeader{Type: wire.PacketControl, Sender: branchA}})
	for port := range uint16(2 * recoveryBurst) {
		source := netip.AddrPortFrom(netip.MustParseAddr("127.9.9.9"), port+1)
		network.deliverPacket(&testPacket{
			source: source, destination: receiver.links[0].endpoint, payload: slices.Concat(header, make([]byte, 32)),
		})
	}
	if count := receiver.Counters().SentPackets; count != recoveryBurst || receiver.lastHandshakeID.Sequence != 1 {
		t.Errorf("sent %d copies of %d initiations, expected %d of 1", count, receiver.lastHandshakeID.Sequence, recoveryBurst)
	}
}

func TestInitiationIsNotRepeatedEarlyWhileHandshakesAreSlow(t *testing.T) {
	for name, testCase := range map[string]struct {
		idleTime      time.Duration
		expectedCount int
	}{
		"after a slow handshake":     {idleTime: time.Second, expectedCount: 1},
		"once its duration is stale": {idleTime: handshakeDurationLifetime, expectedCount: 2},
	} {
		network := newTestNetwork(t)
		network.getNode(branchA).links[0].delay = 200 * time.Millisecond
		network.measureEcho(branchA, mesh.Path{Site: relayA})
		network.runFor(testCase.idleTime)
		packets := network.recordPackets()
		network.measureEcho(branchA, mesh.Path{Site: branchB})
		initiations := slices.DeleteFunc(*packets, func(packet *testPacket) bool {
			header, _ := wire.ParsePacketHeader(packet.payload)
			return header.Type != wire.PacketInitiation
		})
		if len(initiations) != testCase.expectedCount {
			t.Errorf("%s: %d initiations, expected %d", name, len(initiations), testCase.expectedCount)
		}
	}
}
