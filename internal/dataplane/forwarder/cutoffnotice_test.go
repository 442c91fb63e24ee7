package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var pairTuple = ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:7000", "172.16.0.2:7000")

// openFlowToPair opens pairTuple through the hub, and returns the other site of its service and a version that denies it.
func (m *testMesh) openFlowToPair() (backup *testSite, denial *config.Config) {
	backup = m.addSite(2)
	m.advanceTime(time.Minute)
	m.client.decision.Path, backup.decision = mesh.Path{Site: 1}, m.server.decision
	m.client.openConnection(m.hub, pairTuple)
	return backup, configtest.ApplyText(m.t, m.config, "create policy guests action=deny match.src_prefixes=10.0.3.0/24")
}

func (s *testSite) hasCutOff(tuple policy.FiveTuple) bool {
	e := s.cache.findEntry(tuple)
	return e != nil && e.control.isCutOff
}

func TestOwnerCutsOffAFlowThatItsPeerDeniedFirst(t *testing.T) {
	m := newTestMesh(t)
	backup, denial := m.openFlowToPair()
	m.activateVersion(denial, m.hub)
	m.advanceTime(2 * sweepInterval)
	m.activateVersion(denial, m.client, backup)
	m.client.expectDenial(m.hub, newPacket(pairTuple, 0))
	m.advanceTime(3 * sweepInterval)
	backup.expectDenial(m.client, newPacket(pairTuple.Reverse(), 0))
}

func TestGatewaysThatMissedACutOffLearnIt(t *testing.T) {
	m := newTestMesh(t)
	backup, denial := m.openFlowToPair()
	m.hub.options.SelectPath = func(_ mesh.Time, site mesh.SiteID) (mesh.Path, bool) { return mesh.Path{Site: site}, true }
	m.client.deleteEntry(m.now, m.client.table, m.client.cache.findEntry(pairTuple)) // as a restart does
	m.activateVersion(denial, m.hub, m.client, backup)
	m.advanceTime(2 * sweepInterval)
	m.hub.expectDenial(m.client, newPacket(pairTuple.Reverse(), 0))
	m.advanceTime(2 * sweepInterval)
	m.waitUntil("the notices", func() bool { return m.client.hasCutOff(pairTuple) && backup.hasCutOff(pairTuple.Reverse()) })
	backup.expectDenial(m.client, newPacket(pairTuple.Reverse(), 0))

	m.advanceTime(2 * idleTimeout)
	backup.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
}

func TestCutOffNoticeEndsNoAllowedFlowAndNoneOfAnotherSite(t *testing.T) {
	m := newTestMesh(t)
	m.activateVersion(configtest.ApplyText(t, m.config, "create policy guests action=deny match.src_prefixes=10.0.3.0/24"), m.client)
	key := flow.NewTupleKey(pairTuple.Reverse())
	for _, notice := range []cutOffNotice{{cutOffRecord{key, 1}, 1}, {cutOffRecord{key, 3}, 4}, {cutOffRecord{}, 1}} {
		if m.client.applyCutOffNotice(m.now, m.client.table, notice); m.client.cache.countEntries() != 0 {
			t.Fatalf("the notice %+v created an entry, expected none", notice)
		}
	}
}

func FuzzCutOffNotice(f *testing.F) {
	f.Add(encodeCutOffNotice(cutOffRecord{Key: flow.NewTupleKey(pairTuple), Initiator: 3}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if record, ok := parseCutOffNotice(payload); ok {
			if parsed, _ := parseCutOffNotice(encodeCutOffNotice(record)); parsed != record {
				t.Errorf("the record %+v is %+v after encoding", record, parsed)
			}
			record.Key.FiveTuple()
		}
	})
}
