package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
)

// restartWithoutData restarts the gateway of site with empty data and runtime directories.
func (m *testMesh) restartWithoutData(site *testSite) {
	_ = site.daemon.stopWithSignal(os.Kill)
	for _, name := range []string{"data", "run"} {
		if err := os.RemoveAll(filepath.Join(site.directory, name)); err != nil {
			m.tb.Fatal(err)
		}
	}
	m.startDaemon(site)
}

// isolateFromReplicas drops the packets between the sites with IDs from clientSite on and those before.
func (m *testMesh) isolateFromReplicas() {
	m.underlay.runScript(`nft 'add rule inet faults transit ip saddr & 0.0.255.0 >= 0.0.6.0 ip daddr & 0.0.255.0 < 0.0.6.0 drop
		add rule inet faults transit ip saddr & 0.0.255.0 < 0.0.6.0 ip daddr & 0.0.255.0 >= 0.0.6.0 drop'`)
}

func TestLostDiskDeliversNothingThatTheGatewayHadForbidden(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]string{
		"denial":     "policy add guests action=deny match.src_prefixes=10.0.7.0/24 --before voice",
		"revocation": "site revoke site-7 --allow removed-prefixes",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{extraSiteCount: 1})
			m.startDaemons()
			sender, receiver := m.sites[clientSite+1], m.client
			m.waitForPing(sender.host, receiver.getHostAddress())

			// The sender misses the edit, and no site that it reaches afterwards has it.
			m.underlay.runScript("ip link set dev mpls7 down; ip link set dev isp7 down")
			m.submitEdit(receiver, edit)
			waitUntil(t, "version 2 at the receiver", func() bool { return receiver.sumMetrics("config_version") == 2 })
			m.isolateFromReplicas()
			m.restartWithoutData(receiver)
			m.waitForStatus(receiver, "waiting for a quorum")
			m.underlay.runScript("ip link set dev mpls7 up; ip link set dev isp7 up")

			stream := sender.host.startStream(newVoiceOptions(receiver.getHostAddress()))
			const receivedMetric = `forwarder_packets_total{direction="received"}`
			waitUntil(t, "packets at the receiver", func() bool {
				return receiver.sumMetrics(`forwarder_drops_total{cause="catching_up"}`) >= 50 || receiver.sumMetrics(receivedMetric) > 0
			})
			stream.stopSending()
			if count := receiver.sumMetrics(receivedMetric); count != 0 {
				t.Errorf("%d packets reached the receiver's LAN, expected 0", count)
			}
		})
	}
}

func TestLostDiskWithdrawsFromItsService(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{extraSiteCount: 2, editInventory: func(inventory *config.InventorySpec) {
		inventory.Services[0].Sites = []string{"site-7", "site-8"}
	}})
	for _, site := range m.sites[clientSite+1:] {
		site.host.runScript("ip address add %s/32 dev lo", serviceIPv4)
		site.gateway.runScript("ip route add 172.16.0.0/24 via %s", site.getHostAddress())
	}
	m.startDaemons()
	for _, site := range m.sites[clientSite+1:] {
		m.waitForPing(m.client.host, site.getHostAddress())
	}
	m.waitForPing(m.client.host, serviceIPv4)
	m.isolateFromReplicas()
	stream := m.client.host.startStream(newVoiceOptions(serviceIPv4))
	waitUntil(t, "the flow", func() bool { return len(m.client.listFlows("voice")) == 1 })
	lost := m.sites[clientSite+1]
	if m.client.listFlows("voice")[0].GetDecision().GetPath().GetSite() != lost.getName() {
		lost = m.sites[clientSite+2]
	}
	m.restartWithoutData(lost)
	m.waitForStatus(lost, "unroutable")
	waitUntil(t, "the flow at the other site", func() bool {
		return m.client.listFlows("voice")[0].GetDecision().GetPath().GetSite() != lost.getName()
	})
	stream.stopSending()
	for range 10 {
		if !m.client.host.tryPing(serviceIPv4) {
			t.Fatal("a new flow to the service got no reply")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
