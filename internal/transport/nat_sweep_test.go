package transport

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// newNetworkWithoutRelays returns siteCount sites, and a function that runs officeA, which has just started.
// branchB is the last in its sweep with a public uplink.
func newNetworkWithoutRelays(t *testing.T, siteCount int) (network *testNetwork, runOffice func(time.Duration)) {
	t.Helper()
	network = newSizedTestNetwork(t, siteCount, 1)
	network.getNode(relayA).Transport, network.getNode(relayB).Transport = nil, nil
	return network, func(duration time.Duration) {
		network.runPeriodically(duration, tickInterval, func() { network.getNode(officeA).MaintainReachability(network.now) })
	}
}

func (n *testNetwork) checkOfficeIsKnown() error {
	if n.getNode(branchB).GetSessionCreationTime(officeA) == 0 {
		return fmt.Errorf("site %d has no session with site %d", branchB, officeA)
	}
	return nil
}

func TestSiteWithoutRelaysContactsEverySiteOnce(t *testing.T) {
	for _, siteCount := range []int{300, 1000} {
		network, runOffice := newNetworkWithoutRelays(t, siteCount)
		runOffice(time.Duration(siteCount) * time.Second / 30)
		if err := network.checkOfficeIsKnown(); err != nil {
			t.Fatal(err)
		}
		uplink := network.getNode(branchB).links[1]
		packetCount := uplink.packetCount
		if runOffice(30 * time.Second); uplink.packetCount != packetCount {
			t.Errorf("%d sites: %d more packets after the first answer, expected none", siteCount, uplink.packetCount-packetCount)
		}
	}
}

func TestLastOfSeveralHundredSitesIsContactedInTimeForAFailover(t *testing.T) {
	network, runOffice := newNetworkWithoutRelays(t, maxSweepBatchSize)
	runOffice(mesh.MaxFailoverTime - 750*time.Millisecond) // The rest is for the test and the move.
	if err := network.checkOfficeIsKnown(); err != nil {
		t.Error(err)
	}
}

func TestLastSiteOfALargeMeshIsExpectedToBeContactedLate(t *testing.T) {
	network, runOffice := newNetworkWithoutRelays(t, 3000)
	runOffice(mesh.MaxFailoverTime)
	knownbug.ExpectFailure(t, 79, network.checkOfficeIsKnown())
}

func TestOnlyTheFirstRoundOfASweepIsLarge(t *testing.T) {
	const roundCount = 10
	network, runOffice := newNetworkWithoutRelays(t, maxSweepBatchSize)
	office := network.getNode(officeA)
	network.filter = func(*testPacket) bool { return false }
	runOffice(mesh.MaxFailoverTime)
	for range roundCount {
		if siteCount := len(office.listSitesToOpen(network.now)); siteCount > maxOpenedSiteCount {
			t.Fatalf("%d sites in a later round, expected at most %d", siteCount, maxOpenedSiteCount)
		}
	}
}

// The signals for the closed tunnels of the office's broadband uplink spend its whole budget for the silent relays.
func TestSignalsDoNotKeepACellularNATClosedToSilentRelays(t *testing.T) {
	const siteCount, roundCount = 12, 5
	network := newSizedTestNetwork(t, siteCount, 1)
	network.connectHomeRelays()
	office := network.getNode(officeA)
	office.hasFlows = true
	run := func(duration time.Duration) {
		network.runPeriodically(duration, tickInterval, func() {
			for site := officeB; site <= siteCount; site++ {
				office.requestEcho(mesh.Path{Site: site})
			}
			office.MaintainReachability(network.now)
		})
	}
	run(time.Second)
	pingCount, relayEndpoint := 0, network.getNode(relayA).links[1].endpoint
	network.filter = func(packet *testPacket) bool {
		if packet.sender == office.links[1] && packet.destination == relayEndpoint {
			pingCount++
		}
		return packet.sender.node == office
	}
	run(mappingRefreshInterval + maxRelaySilence)
	pingCount = 0
	if run(roundCount * homeCheckInterval); pingCount < roundCount {
		t.Errorf("%d packets from the cellular uplink to the relay in %d rounds, expected one in each", pingCount, roundCount)
	}
}
