package datapath

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const expedited policy.DSCP = 46

func (m *testMesh) sealClass(path mesh.Path, dscp policy.DSCP) []byte {
	m.dscp = dscp
	return bytes.Clone(m.sealPayload(source, Route{Path: path}, testPayload))
}

func (m *testMesh) expectLostCount(path mesh.Path, expected uint32) {
	m.tb.Helper()
	if counters := m.codecs[target].ReadCounters(path.Reverse(source)); counters.Expected-counters.Received != expected {
		m.tb.Errorf("counters of %+v are %+v, expected %d lost packets", path, counters, expected)
	}
}

func TestOvertakingClassIsNeitherLossNorReplay(t *testing.T) {
	for _, path := range []mesh.Path{directPath, relayedPath} {
		m := newTestMesh(t)
		var queued [][]byte
		for range 10_000 {
			queued = append(queued, m.sealClass(path, 0))
		}
		m.dscp = expedited
		m.transferPayload(path)
		m.expectLostCount(path, 0)
		m.dscp = 0
		for index, datagram := range queued {
			if !m.deliverDatagram(path, datagram) {
				t.Fatalf("datagram %d on %+v was rejected", index, path)
			}
		}
	}
}

func TestClassWithoutCriticalPacketsIsCountedApart(t *testing.T) {
	m := newTestMesh(t)
	for index := range 10 {
		m.clocks[source] = mesh.Time(time.Duration(index) * 100 * time.Millisecond)
		m.clocks[target], m.dscp, m.isCritical = m.clocks[source].Add(time.Millisecond), expedited, true
		m.transferPayload(directPath)
		m.clocks[target], m.isCritical = m.clocks[source].Add(60*time.Millisecond), false
		m.sealClass(directPath, 0) // lost
		m.transferPayload(directPath)
	}
	m.expectLostCount(directPath, 10)
	counters, expected := m.codecs[target].ReadCounters(directPath.Reverse(source)), mesh.ClassCounters{Received: 10, Expected: 10}
	expected.DelayCount, expected.DelaySum = 10, 10_000
	if counters.GetStrictestClasses() != expected || counters.JitterSum != 0 {
		t.Errorf("counters %+v, expected no jitter, and %+v in the strictest classes", counters, expected)
	}
	if delay, loss, _ := counters.CompareClassesSince(new(mesh.DataCounters)); delay != 59*time.Millisecond || loss != 0.4 {
		t.Errorf("the other class has %v more delay and %v more loss, expected 59 ms and 0.4", delay, loss)
	}
}

func TestResumingClassRevealsNoOldLoss(t *testing.T) {
	m := newTestMesh(t)
	for range 20 {
		m.clocks[target] += mesh.Time(time.Second)
		m.sealClass(directPath, expedited) // lost
		m.deliverDatagram(directPath, m.sealClass(directPath, 0))
	}
	m.dscp = expedited
	m.transferPayload(directPath)
	m.expectLostCount(directPath, 0)
}

func TestKeyLimitCoversAllStreams(t *testing.T) {
	m := newTestMesh(t)
	usage := &m.codecs[source].getSendSession(target).keyUsage
	for _, limit := range []uint64{rekeyUsage, maxKeyUsage} {
		usage.Store(limit - 3)
		for dscp, path := range []mesh.Path{directPath, directPath, relayedPath} {
			m.dscp = policy.DSCP(dscp)
			m.transferPayload(path)
		}
		if sites := m.codecs[source].TakeRekeyRequests(); slices.Equal(sites, []mesh.SiteID{target}) != (limit == rekeyUsage) {
			t.Errorf("rekey requests %v after %d packets, expected one after %d", sites, limit, rekeyUsage)
		}
	}
	if datagram := m.sealClass(directPath, expedited); len(datagram) != 0 {
		t.Errorf("a packet was sealed after %d others", maxKeyUsage)
	}
}

func TestRestartOfTheNumberingIsNoLoss(t *testing.T) {
	m := newTestMesh(t)
	m.codecs[source].getSendStream(directPath, wire.PacketData, mesh.Urgent).numbering.sentCount.Store(1<<classCounterBits - 1)
	m.transferPayload(directPath)
	local, remote := datapathtest.NewSession(1)
	m.codecs[source].SetPeerState(target, datapathtest.NewPeerState(endpoints, local))
	m.codecs[target].SetPeerState(source, datapathtest.NewPeerState(endpoints, remote))
	m.transferPayload(directPath)
	m.sealClass(directPath, 0) // lost
	m.transferPayload(directPath)
	m.expectLostCount(directPath, 1)
}
