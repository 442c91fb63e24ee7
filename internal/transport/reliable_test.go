package transport

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// impairPacket is a filter that loses 5% of packets, duplicates 5% and reorders them all.
func (n *testNetwork) impairPacket(packet *testPacket) bool {
	if n.random.IntN(20) == 0 {
		n.enqueuePacket(new(*packet))
	}
	packet.arrivalTime = packet.arrivalTime.Add(time.Duration(n.random.IntN(20)) * time.Millisecond)
	return n.random.IntN(20) != 0
}

func (node *testNode) countCopies(message []byte) (count int) {
	for _, received := range node.received {
		if bytes.Equal(received.message, message) {
			count++
		}
	}
	return count
}

func TestReliableMessagesArriveOnceOnImpairedNetwork(t *testing.T) {
	for seed := range uint64(3) {
		network := newSizedTestNetwork(t, int(officeB), seed)
		network.connectHomeRelays()
		network.filter = network.impairPacket
		messages := map[mesh.SiteID][][]byte{}
		for _, pair := range [][2]mesh.SiteID{{branchA, branchB}, {branchB, branchA}, {officeA, officeB}, {privateOnly, officeA}} {
			for _, size := range []int{8, wire.FragmentSize, wire.FragmentSize + 1, 2 * wire.FragmentSize, (maxWindow + 50) * wire.FragmentSize} {
				message := network.newMessage(size)
				messages[pair[1]] = append(messages[pair[1]], message)
				network.getNode(pair[0]).SendReliable(network.now, pair[1], message)
			}
		}
		network.runFor(15 * time.Second)
		for _, node := range network.nodes {
			for _, message := range messages[node.site] {
				if count := node.countCopies(message); count != 1 {
					t.Errorf("seed %d: site %d received %d copies of a %d-byte message, expected 1", seed, node.site, count, len(message))
				}
			}
			if node.NextDeadline() != mesh.Never || node.reliable.reassemblySize != 0 {
				t.Errorf("seed %d: site %d still has state %+v", seed, node.site, node.reliable)
			}
		}
	}
}

func TestSameSeedSendsSamePackets(t *testing.T) {
	hashTraffic := func() []byte {
		network, hash := newSizedTestNetwork(t, 10, 7), sha256.New()
		network.filter = func(packet *testPacket) bool {
			fmt.Fprintln(hash, network.now, packet.destination, len(packet.payload), string(packet.payload[:4])) // the rest depends on the keys
			return network.impairPacket(packet)
		}
		network.runPeriodically(4*time.Second, time.Second, func() {
			network.probeHomeRelays()
			network.getNode(officeA).links[0].rebindNAT()
			for _, node := range network.nodes {
				node.SendReliable(network.now, officeA, network.newMessage(3000))
			}
		})
		return hash.Sum(nil)
	}
	if first, second := hashTraffic(), hashTraffic(); !bytes.Equal(first, second) {
		t.Errorf("traffic hashes %x and %x differ", first, second)
	}
}

func TestMessagesFindTheSurvivingRoute(t *testing.T) {
	for name, injectFault := range map[string]func(n *testNetwork, sender, receiver *testNode){
		"private line failed": func(_ *testNetwork, sender, _ *testNode) { sender.links[0].isDown = true },
		"no shared network": func(_ *testNetwork, sender, receiver *testNode) {
			sender.links[0].isDown, receiver.links[1].isDown, receiver.links[2].isDown = true, true, true
		},
		"only cellular": func(_ *testNetwork, sender, receiver *testNode) {
			for _, link := range slices.Concat(sender.links[:2], receiver.links[:2]) {
				link.isDown = true
			}
		},
		"direct paths fail in one direction": func(n *testNetwork, sender, receiver *testNode) {
			n.filter = func(packet *testPacket) bool {
				return packet.sender.node != sender || n.uplinks[packet.destination].node != receiver
			}
		},
	} {
		for _, hasSession := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/session=%t", name, hasSession), func(t *testing.T) {
				network := newTestNetwork(t)
				network.connectHomeRelays()
				if hasSession {
					network.measureEcho(branchA, pathToBranchB)
				}
				sender, receiver := network.getNode(branchA), network.getNode(branchB)
				network.getNode(relayA).Transport = nil
				injectFault(network, sender, receiver)
				reliable, unreliable := network.newMessage(5000), network.newMessage(100)
				sender.SendReliable(network.now, branchB, reliable)
				network.runPeriodically(2*time.Second, time.Second, network.probeHomeRelays)
				sender.SendToSite(network.now, branchB, mesh.Routine, unreliable)
				network.runFor(roundTrip)
				if receiver.countCopies(reliable) != 1 || receiver.countCopies(unreliable) != 1 {
					t.Errorf("received %d reliable and %d unreliable messages, expected 1 of each",
						receiver.countCopies(reliable), receiver.countCopies(unreliable))
				}
			})
		}
	}
}

func TestSendToSiteLeavesFailedRoute(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	sender := network.getNode(branchA)
	sender.links[0].isDown = true
	network.runPeriodically(time.Second, 100*time.Millisecond, func() {
		sender.SendToSite(network.now, branchB, mesh.Routine, []byte{oneWay})
	})
	if count := len(network.getNode(branchB).received); count < 5 {
		t.Errorf("received %d of 10 messages, expected at least 5", count)
	}
}

func TestFirstMessageAvoidsMeteredUplinks(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	packets, message := network.recordPackets(), network.newMessage(100)
	network.getNode(branchA).SendToSite(network.now, branchB, mesh.Routine, message)
	network.getNode(officeA).SendReliable(network.now, officeB, message)
	network.runFor(5 * time.Second)
	for _, site := range []mesh.SiteID{branchB, officeB} {
		if count := network.getNode(site).countCopies(message); count != 1 {
			t.Errorf("site %d received %d copies, expected 1", site, count)
		}
	}
	for _, packet := range *packets {
		for _, link := range []*testUplink{packet.sender, network.uplinks[packet.destination]} {
			if network.config.Site(link.node.site).Uplink(link.index).Metered {
				t.Fatalf("a packet used metered uplink %d of site %d", link.index, link.node.site)
			}
		}
	}
}

func TestRetransmissionUsesRoutersNextPath(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	sender, receiver, secondPath := network.getNode(branchA), network.getNode(branchB), mesh.Path{Site: branchB, Local: 2, Remote: 1}
	sender.routes[branchB], sender.links[0].isDown = []mesh.Path{pathToBranchB, secondPath}, true
	sender.SendReliable(network.now, branchB, []byte{oneWay})
	network.runFor(3 * roundTrip)
	if len(receiver.received) != 1 || receiver.received[0].path != secondPath.Reverse(branchA) {
		t.Errorf("received %+v, expected one message on the reverse of %+v", receiver.received, secondPath)
	}
}

func TestTransferSurvivesRestartOfReceiver(t *testing.T) {
	network := newTestNetwork(t)
	receiver, message := network.getNode(branchB), network.newMessage(1<<20)
	network.getNode(branchA).SendReliable(network.now, branchB, message)
	network.runFor(4 * roundTrip)
	if receiver.reliable.reassemblySize == 0 {
		t.Fatal("no transfer is in progress")
	}
	receiver.startProcess()
	network.runFor(3 * time.Second)
	if count := receiver.countCopies(message); count != 1 {
		t.Errorf("received %d copies, expected 1", count)
	}
}

func TestPartitionLeavesNoBacklog(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	sender.SendReliable(network.now, branchB, network.newMessage(1<<20))
	network.runFor(2 * roundTrip)
	network.filter = func(*testPacket) bool { return false }
	const messageCount = 2 * maxMessageIDSpan
	for range messageCount - 1 {
		sender.SendReliable(network.now, branchB, []byte{oneWay})
	}
	network.runFor(reassemblyTimeout + expiryInterval)
	network.filter = nil
	network.measureEcho(branchA, pathToBranchB)
	if count := sender.Counters().AbandonedMessages; count != messageCount || len(receiver.received) != 0 ||
		receiver.reliable.reassemblySize != 0 {
		t.Errorf("%d messages abandoned, %d delivered, %d bytes in reassembly; expected %d, 0, 0",
			count, len(receiver.received), receiver.reliable.reassemblySize, messageCount)
	}
}

func TestReassemblyMemoryIsBounded(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	for id, size := range []uint64{MaxReliableMessageSize + 1, MaxReliableMessageSize, MaxReliableMessageSize} {
		fragment := wire.Fragment{MessageID: uint64(id), MessageSize: size, Index: 50000, Data: make([]byte, wire.FragmentSize)}
		network.getNode(branchA).Send(network.now, pathToBranchB, mesh.Urgent, wire.AppendFragment(nil, fragment))
	}
	network.runFor(roundTrip)
	if inbound := network.getNode(branchB).peers.Get(branchA).transfers.inbound; len(inbound) != 1 || cap(inbound[0].data) != 0 {
		t.Errorf("receiver has %d reassemblies, expected one with no buffer", len(inbound))
	}
}

func TestOneLossOnBestPathCostsOneTimeout(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(branchA, pathToBranchB)
	sender, deadPath := network.getNode(branchA), mesh.Path{Site: branchB, Local: 2, Remote: 1}
	sender.routes[branchB], sender.links[2].isDown = []mesh.Path{pathToBranchB, deadPath, deadPath, deadPath}, true
	network.dropPacket(0)
	sender.SendReliable(network.now, branchB, []byte{oneWay})
	network.runFor(3 * roundTrip)
	if count := network.getNode(branchB).countCopies([]byte{oneWay}); count != 1 {
		t.Errorf("received %d copies, expected 1", count)
	}
}

func TestBulkTransferOutlastsLaterMessages(t *testing.T) {
	network := newTestNetwork(t)
	sender, bulk := network.getNode(branchA), &mesh.BulkTransfer{Message: network.newMessage(8 << 20)}
	cancelled := &mesh.BulkTransfer{Message: network.newMessage(1 << 20)}
	sender.SendBulk(network.now, branchB, bulk)
	sender.SendBulk(network.now, branchB, cancelled)
	cancelled.Finish(mesh.TransferAbandoned)
	network.runPeriodically(10*roundTrip, roundTrip, func() {
		for range replayWindowSize / 5 {
			sender.SendReliable(network.now, branchB, []byte{oneWay})
		}
	})
	if status := bulk.Status(); status != mesh.TransferPending {
		t.Fatalf("status %d after 10 round trips, expected pending", status)
	}
	network.runFor(10 * time.Second)
	receiver := network.getNode(branchB)
	count, cancelledCount := receiver.countCopies(bulk.Message), receiver.countCopies(cancelled.Message)
	if count != 1 || cancelledCount != 0 || bulk.Status() != mesh.TransferDelivered {
		t.Errorf("%d copies with status %d, and %d of the cancelled message; expected 1, delivered and 0", count, bulk.Status(), cancelledCount)
	}
}

func TestLongMessageMayWaitForCriticalDataOnAnyPath(t *testing.T) {
	const fragmentCount = 20
	for name, target := range map[string]mesh.SiteID{"direct": branchA, "relayed": officeA} {
		network := newTestNetwork(t)
		network.connectHomeRelays()
		source := network.getNode(privateOnly)
		source.SendReliable(network.now, target, network.newMessage(fragmentCount*wire.FragmentSize))
		network.runFor(5 * time.Second)
		if count := source.links[0].transferPacketCount; count < fragmentCount {
			t.Errorf("%s: %d datagrams have a TransferTunnel, expected at least %d", name, count, fragmentCount)
		}
	}
}

func TestLearnedRouteLeavesAMeteredUplinkAfterARepair(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	exchangeMessages := func() mesh.Path {
		for range 5 {
			network.probeHomeRelays()
			sender.SendToSite(network.now, branchB, mesh.Routine, []byte{oneWay})
			network.runFor(500 * time.Millisecond)
			receiver.SendToSite(network.now, branchA, mesh.Routine, []byte{oneWay})
			network.runFor(500 * time.Millisecond)
		}
		return sender.peers.Get(branchB).route.path
	}
	for _, isDown := range []bool{true, false} {
		sender.links[0].isDown, sender.links[1].isDown = isDown, isDown
		if path := exchangeMessages(); (path.Local == 2) != isDown {
			t.Fatalf("route is %+v, expected the metered uplink 2: %t", path, isDown)
		}
	}
}
