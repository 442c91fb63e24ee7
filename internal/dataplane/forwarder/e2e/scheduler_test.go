package e2e

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

const slowCapacity = 10 * units.Mbit

// setInternetCapacity returns an inventory edit that gives the "isp" uplinks of sites slowCapacity.
func setInternetCapacity(sites ...int) func(*config.InventorySpec) {
	return func(inventory *config.InventorySpec) {
		for _, site := range sites {
			uplinks := inventory.Sites[site-1].Uplinks
			uplinks[len(uplinks)-1].Capacity = slowCapacity
		}
	}
}

// Site 4 has only "isp" and site 5 only "mpls", so everything from 5 to 4 leaves a relay by its "isp" uplink.
func TestVoiceOvertakesAFloodBeforeASlowModem(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		source, target int
		slowSites      []int
	}{
		"sender": {internetOnlySite, serverSite, []int{internetOnlySite}},
		"relay":  {privateOnlySite, internetOnlySite, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{editInventory: setInternetCapacity(testCase.slowSites...)})
			// The queue is in the underlay, where the sender's kernel does not see it.
			for _, site := range []int{1, 2, serverSite, internetOnlySite} {
				m.underlay.runScript("tc qdisc add dev isp%d root tbf rate %d burst 5000 latency 1500ms", site, slowCapacity)
			}
			m.startDaemons()
			source, target := m.sites[testCase.source], m.sites[testCase.target]
			target.host.listenUDP(bulkPort)
			target.host.serveEcho(voicePort)
			m.waitForPing(source.host, target.getHostAddress())
			const floodRate, floodSeconds, datagramSize = 4000, 3, 1200 // four times slowCapacity
			stream := source.host.startStream(newVoiceOptions(target.getHostAddress()))
			source.host.sendDatagrams(target.getHostAddress(), datagramSize, floodSeconds*floodRate, floodRate)()
			result := stream.finishStream()
			receivedSize := target.sumMetrics(`forwarder_bytes_total{direction="received"}`)
			t.Logf("voice: %v; %d bytes received", result, receivedSize)
			if result.LostCount > result.SentCount/100 || result.MedianRoundTrip > maxRoundTrip/4 {
				t.Errorf("expected at most 1%% voice loss and %v", maxRoundTrip/4)
			}
			if minSize := floodSeconds * int(slowCapacity) / 8 / 2; receivedSize < minSize {
				t.Errorf("expected at least %d bytes", minSize)
			}
		})
	}
}

func TestLowCapacityInTheInventoryDoesNotCapTheUplink(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{editInventory: setInternetCapacity(internetOnlySite)})
	m.startDaemons()
	source := m.sites[internetOnlySite]
	m.server.host.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
	m.waitForPing(source.host, serverIPv4)
	source.host.startScript("exec iperf3 --client %s --time 60 --bitrate 60M", serverIPv4)
	waitUntil(t, "a shaper rate of four times the capacity", func() bool {
		return 8*source.sumMetrics("forwarder_shaper_bytes_per_second") > 4*int(slowCapacity)
	})
}

func TestOuterHeaderCarriesDSCPAndECN(t *testing.T) {
	t.Parallel()
	ping := policy.Spec{Name: "ping", Priority: new(2), Match: &policy.MatchSpec{Protocols: []policy.Protocol{policy.ProtocolICMP}}}
	m := newMesh(t, meshOptions{policies: []policy.Spec{ping}})
	for _, relay := range m.sites[1:3] {
		relay.settings["forwarder"] = `{enabled: true, dscp: [{carrier: isp, priorities: [0, 1], value: cs7},
  {carrier: ISP, priorities: [2], value: af31}, {carrier: mpls, value: cs1}]}`
	}
	m.startDaemons()
	source, target := m.sites[privateOnlySite], m.sites[internetOnlySite]
	m.waitForPing(source.host, target.getHostAddress())
	// The first leg has the inner DSCP, and meets congestion. The second has the relay's DSCP for the flow's priority.
	m.underlay.runScript(`nft 'add rule inet faults transit iifname mpls%d ip dscp ef ip ecn set ce
		add rule inet faults transit oifname isp%d ip dscp af31 ip ecn ce counter'`, source.id, target.id)
	target.host.runScript(`nft 'add table ip marks; add chain ip marks input { type filter hook input priority 0; }
		add rule ip marks input ip dscp ef ip ecn ce counter'`)
	source.host.runScript("ping -n -c 1 -W 10 -Q %d %s", classEF|classECT0, target.getHostAddress())
	for _, n := range []*namespace{m.underlay, target.host} {
		if rules := n.runScript("nft list ruleset"); !strings.Contains(rules, "counter packets 1 ") {
			t.Errorf("expected one packet with the DSCP and CE:\n%s", rules)
		}
	}
}
