package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// FuzzRandomSchedule plays seeded operations and faults. The dwell time must hold throughout,
// the two ends must agree within P6's limit after the faults end, and no state may remain once all flows are closed.
func FuzzRandomSchedule(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		network, _, _, _ := newTestNetwork(t, seed)
		for range 300 {
			site := network.sites[network.random.IntN(len(network.sites))]
			if network.random.IntN(8) == 0 {
				site.injectRandomFault()
			} else if !site.isPaused {
				site.executeRandomOperation()
			}
			network.runFor(network.drawDuration(200 * time.Millisecond))
		}

		network.heal()
		for _, site := range network.sites {
			site.isPaused = false
		}
		network.runFor(symmetryTimeout)
		for _, site := range network.sites {
			site.checkBindings()
			site.checkDwellTime()
		}
		network.runFor(time.Minute)
		network.checkSymmetry()
		network.checkAllStateIsReleased()
	})
}

func (n *testNetwork) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(n.random.Int64N(int64(limit)))
}

func (s *testSite) injectRandomFault() {
	network := s.network
	switch choice := network.random.IntN(30); {
	case choice < 4:
		network.heal()
	case choice < 7:
		network.partition()
	case choice < 10:
		network.dropMessages(func(message testMessage) bool { return message.source == s })
	case choice < 19:
		network.getDelays = func(testMessage) (delays []time.Duration) {
			for _, limit := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 40 * time.Second} {
				if network.random.IntN(3) == 0 {
					delays = append(delays, network.drawDuration(limit))
				}
			}
			return delays
		}
	case choice < 22:
		s.checkDwellTime()
		if choice == 21 {
			s.storage = store.NewMemory()
		}
		s.restart(true)
	case choice < 26:
		s.isPaused = !s.isPaused && choice < 24
	case choice < 29:
		network.runFor(network.drawDuration(40 * time.Second))
	default:
		network.runFor(network.drawDuration(bindingTimeout + 2*time.Minute))
	}
}

func (s *testSite) executeRandomOperation() {
	random, flows := s.network.random, s.listFlows()
	choice := random.IntN(10)
	if choice < 3 || len(flows) == 0 {
		s.openRandomFlow()
		return
	}
	info := flows[random.IntN(len(flows))]
	path := newPath(info.Decision.Path.Site, mesh.UplinkIndex(random.IntN(uplinkCount)))
	if info.Inbound {
		return
	}
	switch {
	case choice < 5:
		s.closeID(info.ID)
	case choice < 6:
		expectNoError(s.network.tb, s.SetRate(s.network.now, info.ID, units.Rate(random.IntN(1e6))))
		expectNoError(s.network.tb, s.Renew(s.network.now, info.ID, Lease{}))
	case choice < 8:
		s.moveID(info.ID, path, mesh.ReasonSLABreach)
	default:
		if info.Service != 0 {
			path.Site = mesh.SiteID(1 + random.IntN(2))
		}
		s.moveID(info.ID, path, mesh.ReasonPathFailed)
	}
}

func (s *testSite) openRandomFlow() {
	network, random := s.network, s.network.random
	remote := network.sites[random.IntN(len(network.sites))]
	request := s.newRequest(remote)
	switch {
	case remote == s && s.id <= 2:
		return
	case remote == s:
		request.Destination = mesh.Destination{Service: testService}
	case random.IntN(2) == 0:
		request = s.newTupleRequest(remote, uint16(random.IntN(3)))
	}
	s.placementUplink = mesh.UplinkIndex(random.IntN(uplinkCount))
	s.openFlow(request)
}

// checkDwellTime checks the intervals between the path changes of owned flows and of inbound bindings.
func (s *testSite) checkDwellTime() {
	for _, event := range s.events {
		if event.Kind != EventMoved && event.Kind != EventRebound {
			continue
		}
		if interval := event.Time.Sub(s.changeTimes[event.ID]); interval < mesh.MinDwellTime && event.Decision.Reason != mesh.ReasonPathFailed {
			s.network.tb.Fatalf("site %d: event %+v follows the previous path change after %v", s.id, event, interval)
		}
		s.changeTimes[event.ID] = event.Time
	}
}

func (n *testNetwork) checkAllStateIsReleased() {
	for _, site := range n.sites {
		for _, info := range site.listFlows() {
			if !info.Inbound {
				site.closeID(info.ID)
			}
		}
	}
	n.runFor(bindingTimeout + 3*maintenanceInterval)
	for _, site := range n.sites {
		sizes := [...]int{
			len(site.listFlows()), len(site.owned), len(site.tuples.chains), len(site.groups), len(site.peers),
			len(site.peerBySite), len(site.activePeers), len(site.pendingQueueByKey), len(site.restoredIDs), len(site.serviceRestores),
			len(site.restoreByTuple), len(site.journal.entries), len(site.heldByID), len(site.offeringGroups),
		}
		expectEqual(n.tb, "size of each collection", sizes, [len(sizes)]int{})
	}
}

// FuzzHandleMessage checks that no message from an authenticated peer corrupts the table.
func FuzzHandleMessage(f *testing.F) {
	createNetwork := func(tb testing.TB, observeMessage func(testMessage)) (*testNetwork, *testSite) {
		network, site, remote, _ := newTestNetwork(tb, 1)
		network.dropMessages(func(message testMessage) bool {
			observeMessage(message)
			return false
		})
		remote.openFlow(remote.newTupleRequest(site, 2))
		site.restartAfterMove(remote)
		site.openFlow(site.newRequest(remote))
		network.runFor(oneWayDelay)
		return network, site
	}
	createNetwork(f, func(message testMessage) { f.Add(message.payload) })
	f.Fuzz(func(t *testing.T, message []byte) {
		network, site := createNetwork(t, func(testMessage) {})
		site.HandleMessage(network.now, newPath(2, 0), message[:min(len(message), wire.MaxMessageSize)])
		network.runFor(time.Second)
		site.checkAggregates()
	})
}
