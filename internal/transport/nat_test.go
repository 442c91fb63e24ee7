package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// measureRecovery sends an echo request on path at every interval, and returns the time until the first reply.
// background, if not nil, runs once a second.
func (n *testNetwork) measureRecovery(site mesh.SiteID, path mesh.Path, interval time.Duration, background func()) time.Duration {
	n.tb.Helper()
	node, startTime := n.getNode(site), n.now
	node.received = nil
	n.runPeriodically(5*time.Second, interval, func() {
		node.requestEcho(path)
		if background != nil && n.now.Sub(startTime)%time.Second == 0 {
			background()
		}
	})
	for _, reply := range node.received {
		if reply.path == path {
			return reply.time.Sub(startTime)
		}
	}
	n.tb.Fatalf("site %d has no echo reply on %+v after 5 s", site, path)
	return 0
}

func TestSilenceRepairsReboundTunnel(t *testing.T) {
	for name, testCase := range map[string]struct {
		source       mesh.SiteID
		path         mesh.Path
		reboundSites []mesh.SiteID
	}{
		"remote end":             {branchA, mesh.Path{Site: officeA, Local: 1}, []mesh.SiteID{officeA}},
		"local end":              {officeA, mesh.Path{Site: branchA, Remote: 1}, []mesh.SiteID{officeA}},
		"remote end of two NATs": {officeA, mesh.Path{Site: officeB}, []mesh.SiteID{officeB}},
		"local end of two NATs":  {officeA, mesh.Path{Site: officeB}, []mesh.SiteID{officeA}},
		"both ends":              {officeA, mesh.Path{Site: officeB}, []mesh.SiteID{officeA, officeB}},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			network.connectHomeRelays()
			network.measureEcho(testCase.source, testCase.path)
			network.connectHomeRelays()
			for _, site := range testCase.reboundSites {
				network.getNode(site).links[0].rebindNAT()
			}
			// The worst case: the rebound sites send nothing of their own for a second.
			rebindTime := network.now
			elapsed := network.measureRecovery(testCase.source, testCase.path, 100*time.Millisecond, func() {
				if network.now > rebindTime {
					network.probeHomeRelays()
				}
			})
			if elapsed > 1500*time.Millisecond {
				t.Errorf("tunnel delivered again after %v, expected at most 1.5s", elapsed)
			}
		})
	}
}

func TestOneReportOfRebindRepairsAllTunnels(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	paths := map[mesh.SiteID]mesh.Path{branchA: {Site: officeA, Local: 1}, officeB: {Site: officeA}}
	network.measureEcho(branchA, paths[branchA])
	network.measureEcho(officeB, paths[officeB])
	network.runFor(time.Second)
	network.getNode(officeA).links[0].rebindNAT()
	network.measureEcho(officeA, mesh.Path{Site: relayA, Remote: 1})
	network.runFor(2 * roundTrip)
	for _, source := range []mesh.SiteID{officeB, branchA} {
		if elapsed := network.measureEcho(source, paths[source]); elapsed != roundTrip {
			t.Errorf("echo of site %d took %v, expected %v", source, elapsed, roundTrip)
		}
	}
}

func TestDelayedPacketDoesNotRestoreOldEndpoint(t *testing.T) {
	network := newTestNetwork(t)
	office, path := network.getNode(officeA), mesh.Path{Site: branchA, Remote: 1}
	network.measureEcho(officeA, path)
	office.links[0].delay = time.Second
	office.Send(network.now, path, mesh.Routine, []byte{oneWay})
	office.links[0].delay = uplinkDelay
	office.links[0].rebindNAT()
	network.measureEcho(officeA, path)
	network.runFor(2 * time.Second)
	branch := network.getNode(branchA)
	if endpoint := branch.GetEndpoint(path.Reverse(officeA)); endpoint != office.links[0].endpoint || len(branch.received) != 1 {
		t.Errorf("endpoint %v after %d delayed messages, expected %v after 1", endpoint, len(branch.received), office.links[0].endpoint)
	}
}

func TestExpiredMappingIsPunchedOverAnotherTunnel(t *testing.T) {
	network := newTestNetwork(t)
	network.getNode(relayA).Transport, network.getNode(relayB).Transport = nil, nil
	cellularPath := mesh.Path{Site: branchB, Local: 1, Remote: 2}
	network.measureEcho(branchA, mesh.Path{Site: branchB})
	for range 2 {
		if network.getNode(branchA).Send(network.now, cellularPath, mesh.Routine, []byte{oneWay}) {
			t.Error("Send on a tunnel with no NAT mapping returned true")
		}
		if elapsed := network.measureEcho(branchA, cellularPath); elapsed > 2*roundTrip {
			t.Errorf("echo took %v, expected at most %v", elapsed, 2*roundTrip)
		}
		network.runFor(natTimeout)
	}
}

func TestThirdRelayCarriesSignals(t *testing.T) {
	network := newTestNetwork(t)
	network.applyOperation(config.ActionUpdate, branchA, "relay=true")
	homeRelays := network.config.HomeRelays(officeB)
	for _, relay := range network.config.Relays() {
		if slices.Contains(homeRelays, relay) {
			network.getNode(relay).Transport = nil
			continue
		}
		network.measureEcho(officeB, mesh.Path{Site: relay, Remote: 1})
		network.measureEcho(officeA, mesh.Path{Site: officeB, Relay: relay, RelayIn: 1, RelayOut: 1})
	}
	if elapsed := network.measureEcho(officeA, mesh.Path{Site: officeB}); elapsed > 3*roundTrip {
		t.Errorf("echo took %v, expected at most %v", elapsed, 3*roundTrip)
	}
}

func TestSignalsBackOff(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	branch, path := network.getNode(branchA), mesh.Path{Site: officeA, Local: 1}
	network.measureEcho(branchA, path)
	countSignals := func(interval time.Duration) uint64 {
		initialCount := branch.Counters().Signals
		network.runPeriodically(16*time.Second, interval, func() { branch.requestEcho(path) })
		return branch.Counters().Signals - initialCount
	}
	if count := countSignals(20 * time.Millisecond); count != 0 {
		t.Errorf("sent %d signals for a working tunnel, expected 0", count)
	}
	network.getNode(officeA).links[0].isDown = true
	for _, step := range []struct {
		interval      time.Duration
		hasFlows      bool
		expectedCount uint64
	}{{20 * time.Millisecond, false, 13}, {time.Second, false, 7}, {20 * time.Millisecond, true, 41}, {time.Second, true, 40}} {
		branch.hasFlows = step.hasFlows
		if count := countSignals(step.interval); count != step.expectedCount {
			t.Errorf("sent %d signals in 16 s for a failed tunnel with a Send every %v (flows: %t), expected %d",
				count, step.interval, step.hasFlows, step.expectedCount)
		}
	}
}

func TestRelayKeepsSignallingFailedSecondLeg(t *testing.T) {
	network := newTestNetwork(t)
	network.connectHomeRelays()
	relay, path := network.getNode(relayA), mesh.Path{Site: officeA, Relay: relayA, RelayOut: 1}
	requestEcho := func() { network.getNode(privateOnly).requestEcho(path) }
	network.measureEcho(privateOnly, path)
	network.getNode(officeA).links[0].isDown = true
	network.runPeriodically(5*time.Second, time.Second, requestEcho)
	initialCount := relay.Counters().Signals
	network.runPeriodically(10*time.Second, time.Second, requestEcho)
	if count := relay.Counters().Signals - initialCount; count != 25 {
		t.Errorf("the relay sent %d signals in 10 s, expected 25", count)
	}
}

func TestIsolatedSiteRejoins(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Minute, idleTimeout + time.Minute} {
		network := newTestNetwork(t)
		network.connectHomeRelays()
		office, path := network.getNode(officeA), mesh.Path{Site: officeB, Local: 1}
		network.measureEcho(officeA, path)
		office.links[0].isDown, office.links[1].isDown = true, true
		network.runPeriodically(outage, 10*time.Second, network.probeHomeRelays)
		network.runPeriodically(10*time.Second, time.Second, func() {
			network.probeHomeRelays()
			office.requestEcho(path)
		})
		office.links[1].isDown = false
		office.links[1].rebindNAT()
		if elapsed := network.measureRecovery(officeA, path, time.Second, network.probeHomeRelays); elapsed > 3*time.Second {
			t.Errorf("rejoined %v after an outage of %v, expected at most 3s", elapsed, outage)
		}
	}
}

func TestCopyFromAnotherAddressRedirectsTunnelOnlyUntilNextPacket(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.getNode(officeA), network.getNode(branchA)
	path, otherEndpoint := mesh.Path{Site: branchA, Remote: 1}, netip.MustParseAddrPort("127.9.9.9:9")
	network.measureEcho(officeA, path)
	packets := network.recordPackets()
	sender.Send(network.now, path, mesh.Routine, []byte{oneWay})
	network.deliverPacket(&testPacket{source: otherEndpoint, destination: receiver.links[1].endpoint, payload: (*packets)[0].payload})
	if endpoint := receiver.GetEndpoint(path.Reverse(officeA)); endpoint != otherEndpoint {
		t.Fatalf("endpoint %v after the copy, expected %v", endpoint, otherEndpoint)
	}
	if elapsed := network.measureEcho(officeA, path); elapsed != roundTrip || len(receiver.received) != 1 {
		t.Errorf("the next echo took %v and the message arrived %d times, expected %v and once", elapsed, len(receiver.received), roundTrip)
	}
}
