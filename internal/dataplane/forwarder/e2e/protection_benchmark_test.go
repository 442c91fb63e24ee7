package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// BenchmarkLossProtection compares calls while every uplink of their branches loses outbound packets independently.
func BenchmarkLossProtection(b *testing.B) {
	const burstCount, burstInterval = 15, 2 * time.Second
	specs := []policy.Spec{newPortPolicy("none", 1, 7001), newPortPolicy("one-path", 1, 7002), newPortPolicy("two-paths", 1, 7003)}
	specs[0].Redundancy = new(policy.RedundancyNone)
	for index := range specs[:2] {
		specs[index].Transports, specs[index].AllowRelay = []policy.Transport{policy.TransportPrivate}, new(false)
	}
	faults := []string{"numgen random mod 100 < 1", "numgen random mod 100 < 5", "numgen random mod 100 < 20", "ip daddr @burst"}
	m := newMesh(b, meshOptions{policies: specs, extraSiteCount: len(specs)*len(faults) - 1})
	m.disableSegmentationOffload()
	m.startDaemons()
	branches := m.sites[clientSite:]
	rules := []string{"add set inet faults burst { type ipv4_addr; timeout 200ms; }"}
	for index, branch := range branches {
		m.waitForPing(branch.host, serverIPv4)
		prefix := fmt.Sprintf("add rule inet faults transit iifname { mpls%[1]d, isp%[1]d }", branch.id)
		rules = append(rules, "add counter inet faults "+branch.getName(),
			prefix+" @th,64,8 & 0x40 != 0 counter name "+branch.getName(), prefix+" "+faults[index/len(specs)]+" drop")
	}
	for _, spec := range specs {
		m.server.host.serveEcho(int(spec.Match.DestinationPorts[0].First))
	}
	m.underlay.runScript("nft '%s'", strings.Join(rules, "\n"))
	var streams []*echoStream
	for index, branch := range branches {
		options := newVoiceOptions(serverIPv4)
		options.port = int(specs[index%len(specs)].Match.DestinationPorts[0].First)
		streams = append(streams, branch.host.startStream(options))
	}
	for index, ticks := 0, time.Tick(burstInterval/2); index < 2*burstCount; index++ {
		<-ticks // The bursts alternate between the two carriers.
		m.underlay.runScript("nft 'add element inet faults burst { 198.%d.%d.2 }'", 18+index%2, serverSite)
	}
	time.Sleep(burstInterval / 4)
	for _, stream := range streams {
		stream.stopSending()
	}
	time.Sleep(replyTimeout)
	for index, stream := range streams {
		_, counter, _ := strings.Cut(m.underlay.runScript("nft list counter inet faults %s", branches[index].getName()), "bytes ")
		var byteCount int
		if _, err := fmt.Sscan(counter, &byteCount); err != nil {
			b.Fatal(err)
		}
		stream.mutex.Lock()
		delays, duplicateCount := slices.Sorted(slices.Values(stream.roundTrips)), stream.duplicateCount
		stream.mutex.Unlock()
		b.Logf("%s, %s: %d of %d lost, %d duplicated; round trip median %v, p99.5 %v; %d bytes a packet",
			faults[index/len(specs)], specs[index%len(specs)].Name, stream.sentCount-len(delays), stream.sentCount, duplicateCount,
			delays[len(delays)/2], delays[len(delays)*995/1000], byteCount/stream.sentCount)
	}
}
