package e2e

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

var counterPattern = regexp.MustCompile(`counter packets \d+ bytes (\d+)`)

// countWireBytes returns the sum of the underlay's counters, which include IP headers.
func (m *testMesh) countWireBytes() (total int) {
	for _, match := range counterPattern.FindAllStringSubmatch(m.underlay.runScript("nft list chain inet faults transit"), -1) {
		byteCount, _ := strconv.Atoi(match[1])
		total += byteCount
	}
	return total
}

// startMeteredMesh returns a mesh in which the client's copies take its metered "mpls" uplink, whose bytes the underlay counts.
func startMeteredMesh(t *testing.T, bytesPerDay string) *testMesh {
	always := newPortPolicy("always", 1, businessPort)
	always.Redundancy = new(policy.RedundancyAlways)
	// A flow that starts before its site is measured takes the default path. On mpls, its packets would count as copies.
	always.DefaultPath = []policy.Transport{policy.TransportBroadband}
	m := newMesh(t, meshOptions{editInventory: meterPrivateUplinks, policies: []policy.Spec{always}})
	m.disableSegmentationOffload()
	m.client.settings["metered_copies_per_day"] = bytesPerDay
	m.underlay.runScript(`nft 'add rule inet faults transit iifname mpls%[1]d counter
		add rule inet faults transit oifname mpls%[1]d counter'`, clientSite)
	m.server.host.serveEcho(businessPort)
	m.client.host.serveEcho(businessPort)
	m.startDaemons()
	return m
}

func newVideoOptions(target *testSite) streamOptions {
	return streamOptions{address: target.getHostAddress(), port: businessPort, size: 200, interval: 4 * time.Millisecond}
}

func TestDailyBudgetHoldsOnTheWire(t *testing.T) {
	t.Parallel()
	const bytesPerDay = 2_000_000
	for name, testCase := range map[string]struct{ isInbound, isRestarted bool }{
		"outbound flows": {}, "inbound flows": {isInbound: true}, "crashes": {isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMeteredMesh(t, strconv.Itoa(bytesPerDay)+"B")
			source, target := m.client, m.server
			if testCase.isInbound {
				source, target = target, source
			}
			// A copy is larger than its payload, so these flows ask for over twice the budget.
			for options, payloadBytes := newVideoOptions(target), 0; payloadBytes < 3*bytesPerDay/2; {
				result := source.host.measureStream(options, 5*time.Second)
				payloadBytes += 2 * options.size * result.SentCount
				if testCase.isRestarted {
					_ = m.client.daemon.command.Process.Kill()
					_ = m.client.daemon.wait()
					m.startDaemon(m.client)
					m.waitForPing(m.client.host, serverIPv4)
				}
			}
			share := float64(m.countWireBytes()) / bytesPerDay
			t.Logf("the uplink carried %.3f times its budget", share)
			if share < 0.95 || share > 1.05 {
				t.Error("expected 0.95 to 1.05")
			}
		})
	}
}

func TestBudgetOfZeroAppliesToPoliciesThatAlwaysHaveCopies(t *testing.T) {
	t.Parallel()
	m := startMeteredMesh(t, "0")
	m.server.host.startStream(newVideoOptions(m.client))
	result := m.client.host.measureStream(newVideoOptions(m.server), 5*time.Second)
	if byteCount := m.countWireBytes(); byteCount > 100_000 || result.LostCount > result.SentCount/2 {
		t.Errorf("%d bytes on the metered uplink and %v, expected only probes and a working flow", byteCount, result)
	}
}
