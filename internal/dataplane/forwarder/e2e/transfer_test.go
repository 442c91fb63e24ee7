package e2e

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

func TestRemoteListingDoesNotDelayACall(t *testing.T) {
	t.Parallel()
	const lineRate, flowCount, firstPort = 2 * units.Mbit, 3000, 20000
	m := newLineMesh(t, meshOptions{}, 2, func(_ int, uplink *config.UplinkSpec) { uplink.Capacity = lineRate })
	listed, other := m.sites[clientSite], m.sites[clientSite+1]
	for _, branch := range m.sites[clientSite:] {
		m.insertLine(branch, lineRates{lineRate, lineRate, lineBuffer}, lineConditions{roundTrip: lineRoundTrip})
	}
	m.server.host.serveEcho(voicePort)
	m.startBranches()
	socket := listed.host.listenUDP(0)
	for index := range uint16(flowCount) {
		_, _ = socket.WriteToUDPAddrPort(nil, netip.AddrPortFrom(netip.MustParseAddr(serverIPv4), firstPort+index))
		time.Sleep(time.Millisecond)
	}
	call, reference := listed.host.startStream(newVoiceOptions(serverIPv4)), other.host.startStream(newVoiceOptions(serverIPv4))
	waitUntil(t, "a reply of the call", func() bool { return call.countReplies() > 0 })
	startTime := time.Now()
	for range 3 {
		output := m.runCommand(m.server, fmt.Sprintf("flows --limit 0 --gateway %s --key %q/operator.key", listed.getName(), m.directory))
		if lineCount := strings.Count(output, "\n"); lineCount < flowCount/2 {
			t.Fatalf("the listing has %d lines, expected about %d", lineCount, flowCount)
		}
	}
	t.Logf("the listings took %v", time.Since(startTime))
	result := call.finishStream()
	reference.finishStream()
	roundTrip, referenceRoundTrip := call.getRoundTripPercentile(95), reference.getRoundTripPercentile(95)
	t.Logf("%v; p95 %v, and %v at a branch without listings", result, roundTrip, referenceRoundTrip)
	if maxAddedDelay := lineBuffer / 5; result.LostCount > 0 || roundTrip > referenceRoundTrip+maxAddedDelay {
		t.Errorf("expected no loss and at most %v more", maxAddedDelay)
	}
}

func (s *echoStream) getRoundTripPercentile(percent int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(slices.Values(s.roundTrips))[len(s.roundTrips)*percent/100]
}
