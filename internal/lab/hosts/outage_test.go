package hosts

import (
	"slices"
	"testing"
	"time"
)

// silenceGroup blocks all writes of group, as a silent network does, until the returned function is called.
func silenceGroup(t *testing.T, group *Group) (restore func()) {
	for _, p := range group.peers {
		if p != nil {
			p.outbox.mutex.Lock()
		}
	}
	isRestored := false
	restore = func() {
		for _, p := range group.peers {
			if p != nil && !isRestored {
				p.outbox.mutex.Unlock()
			}
		}
		isRestored = true
	}
	t.Cleanup(restore)
	return restore
}

func beginRun(t *testing.T, groups []*Group, handleFrame func(*Group, Kind, []byte)) {
	t.Helper()
	joinGroups(t, groups, handleFrame)
	runOnEach(groups, (*Group).BeginRun)
}

func TestBarrierContinuesWithoutLostHost(t *testing.T) {
	for name, loseHost := range map[string]func(*testing.T, *Group){
		"disconnected": func(_ *testing.T, group *Group) { group.Close() },
		"silent":       func(t *testing.T, group *Group) { silenceGroup(t, group) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			groups := newGroups(t, 3, Options{})
			beginRun(t, groups, nil)
			loseHost(t, groups[2])
			lossTime := groups[0].Now()
			waitUntil(t, "host 1 knows of the outage", func() bool { return groups[1].IsInOutage(2) })
			runOnEach(groups[:2], func(group *Group) {
				value, err := group.ReduceMax("test", int64(group.Index()))
				// On an overloaded machine host 1 may have an outage too, and the barrier then rightly omits it.
				hadOutage := slices.ContainsFunc(groups[0].ListOutages(), func(outage Outage) bool { return outage.Host == 1 })
				if value != 1 && !hadOutage || err != nil {
					t.Errorf("host %d: barrier value %d (error %v), expected 1", group.Index(), value, err)
				}
			})
			outages := groups[0].ListOutages()
			index := slices.IndexFunc(outages, func(outage Outage) bool { return outage.Host == 2 })
			if index < 0 || outages[index].End != 0 || outages[index].NoticeTime < outages[index].Start || outages[index].Start > lossTime+time.Second {
				t.Errorf("outages %+v, expected an open one of host 2 from about %v", outages, lossTime)
			}
		})
	}
}

func TestHostThatReturnsDeliversEachFrameOnceAndGetsMissedResults(t *testing.T) {
	t.Parallel()
	const frameCount = 200
	groups := newGroups(t, 3, Options{})
	received := make(chan byte, 2*frameCount)
	beginRun(t, groups, func(_ *Group, _ Kind, payload []byte) { received <- payload[0] })
	root, host := groups[0], groups[2]
	for index := range frameCount {
		host.QueueForRoot(KindRecords, []byte{byte(index)})
		host.FlushToRoot()
		if index == frameCount/2 {
			root.peers[2].outbox.closeConnection()
		}
	}
	waitUntil(t, "an outage has ended", func() bool {
		return slices.ContainsFunc(root.ListOutages(), func(outage Outage) bool { return outage.Host == 2 && outage.End != 0 && outage.RestartCount == 0 })
	})
	waitUntil(t, "all frames have arrived", func() bool { return len(received) >= frameCount })
	for expected := range frameCount {
		if index := <-received; int(index) != expected {
			t.Fatalf("frame %d, expected %d", index, expected)
		}
	}

	restore := silenceGroup(t, host)
	waitUntil(t, "the second outage has begun", func() bool { return root.IsInOutage(2) })
	runOnEach(groups[:2], func(group *Group) { _, _ = group.ReduceMax("missed", 7) })
	restore()
	if value, err := host.ReduceMax("missed", 9); value != 7 || err != nil {
		t.Errorf("barrier value %d (error %v), expected the 7 that the others got", value, err)
	}
}

func TestRestartedHostJoinsTheRunningGroup(t *testing.T) {
	t.Parallel()
	groups := newGroups(t, 3, Options{})
	joinGroups(t, groups, nil)
	runOnEach(groups, func(group *Group) { _, _ = group.ReduceMax("origin", 5) })
	runOnEach(groups, (*Group).BeginRun)
	groups[1].Close()
	restarted, err := NewGroup(t.Context(), groups[1].options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(restarted.Close)
	joinGroups(t, []*Group{restarted}, nil)
	if value, err := restarted.ReduceMax("origin", 0); value != 5 || err != nil || restarted.RestartCount() != 1 || !groups[0].IsInOutage(1) {
		t.Errorf("barrier value %d (error %v) and restart count %d, expected 5 and 1 during an outage", value, err, restarted.RestartCount())
	}
	restarted.BeginRun()
	if err := restarted.WaitForAdmission(); err != nil {
		t.Fatal(err)
	}
	if outages := groups[0].ListOutages(); !slices.ContainsFunc(outages, func(outage Outage) bool {
		return outage.Host == 1 && outage.RestartCount == 1 && outage.End > outage.NoticeTime
	}) {
		t.Errorf("outages %+v, expected one of host 1 that a restart ended", outages)
	}
}

func TestFramesAndBroadcastsAvoidALostHost(t *testing.T) {
	groups := newGroups(t, gridHostCount, Options{})
	arrivals := make(chan [2]int, 1<<16)
	beginRun(t, groups, func(group *Group, kind Kind, payload []byte) {
		if kind == KindLinkStates {
			group.SendToChildren(kind, payload)
		}
		if kind != KindDroppedPacket {
			arrivals <- [2]int{int(payload[0]), group.Index()}
		}
	})
	// The first host of the last row forwards for that row, which has no other hop to most columns, and is its parent in the tree.
	lostIndex := gridHostCount - gridHostCount%groups[0].grid.columnCount
	groups[lostIndex].Close()
	missing := map[[2]int]bool{}
	for destination := range gridHostCount {
		for _, source := range []int{rootIndex, 4, lostIndex + 1} {
			if destination != lostIndex && destination != source {
				missing[[2]int{source, destination}] = true
			}
		}
	}
	waitUntil(t, "each host has the frames of all sources", func() bool {
		for len(arrivals) > 0 {
			delete(missing, <-arrivals)
		}
		groups[rootIndex].SendToChildren(KindLinkStates, []byte{rootIndex})
		for pair := range missing {
			if pair[0] != rootIndex {
				groups[pair[0]].QueueFrame(pair[1], KindPacket, []byte{byte(pair[0])}, 0)
			}
		}
		runOnEach(groups, (*Group).WriteDueBatches)
		return len(missing) == 0
	})
}

func TestBrokenConnectionBetweenLiveHostsReportsItsPackets(t *testing.T) {
	t.Parallel()
	groups := newGroups(t, 3, Options{})
	dropped := make(chan string, 1)
	beginRun(t, groups, func(_ *Group, kind Kind, payload []byte) {
		if kind == KindDroppedPacket {
			dropped <- string(payload)
		}
	})
	waitUntil(t, "the packet is reported", func() bool {
		if len(dropped) == 0 && groups[1].queueFrame(groups[1].peers[2], addressedFrame{destination: 2, kind: KindPacket, payload: []byte("lost")}) {
			groups[1].peers[2].outbox.closeConnection()
			time.Sleep(2*outageTicks*tickInterval + time.Second)
		}
		return len(dropped) > 0
	})
	if payload := <-dropped; payload != "lost" {
		t.Errorf("dropped packet %q, expected %q", payload, "lost")
	}
}

func TestHostIsCutOffOnlyIfNeighborsFallSilentWithTheRoot(t *testing.T) {
	for name, testCase := range map[string]struct {
		silentHosts []int
		isExpected  bool
	}{
		"stalled root":         {[]int{0}, false},
		"root and a lost host": {[]int{0, 11}, false},
		"lost neighbors":       {[]int{5, 6, 7, 8, 9, 10, 11}, false},
		"side of four hosts":   {[]int{0, 5, 6, 7, 8, 9, 10, 11}, true},
	} {
		group := newGroups(t, 12, Options{})[1]
		for _, p := range group.neighbors {
			if p.isConnected.Store(true); slices.Contains(testCase.silentHosts, p.index) {
				p.silentTicks.Store(outageTicks)
			}
		}
		if isCutOff := group.isCutOffFromRoot(); isCutOff != testCase.isExpected {
			t.Errorf("%s: cut off is %t, expected %t", name, isCutOff, testCase.isExpected)
		}
	}
}

// The groups do not join. Each hop is chosen as the host that holds the frame would, with every connection still open.
func TestRoutesAvoidHostsInOutage(t *testing.T) {
	const hostCount = 500 // The last row has 17 of 23 hosts, so some pairs have a single nearest hop.
	for _, lostHosts := range [][]int{{150, 151, 152}, {3, 300, 301, 302}, {497, 498, 499}} {
		groups := make([]*Group, hostCount)
		for index := range groups {
			groups[index], _ = NewGroup(t.Context(), Options{Hosts: make([]Host, hostCount), Index: index})
			for _, p := range groups[index].neighbors {
				p.isConnected.Store(true)
			}
			for _, lost := range lostHosts {
				groups[index].outages.isActive[lost].Store(true)
			}
		}
		for pair := range hostCount * hostCount {
			source, destination := pair/hostCount, pair%hostCount
			if source == destination || slices.Contains(lostHosts, source) || slices.Contains(lostHosts, destination) {
				continue
			}
			route := []int{groups[source].selectFirstHop(destination).index}
			for len(route) < 3 && route[len(route)-1] != destination {
				route = append(route, groups[route[len(route)-1]].selectLiveHop(destination).index)
			}
			if route[len(route)-1] != destination || slices.ContainsFunc(route, func(hop int) bool { return slices.Contains(lostHosts, hop) }) {
				t.Fatalf("route %v from %d to %d, expected at most 3 hops that avoid %v", route, source, destination, lostHosts)
			}
		}
	}
}
