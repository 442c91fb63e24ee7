package e2e

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"
)

// These benchmarks measure each variant once. Use -benchtime 1x, and repeat the command so that the variants alternate.

var (
	releaseVariants = []variant{currentRelease, previousRelease}
	allVariants     = []variant{currentRelease, previousRelease, wireGuardTunnel, kernelForwarding}
)

// BenchmarkCompareStream measures one TCP stream.
func BenchmarkCompareStream(b *testing.B) {
	compareVariants(b, allVariants, nil, func(m *testMesh) figures {
		return figures{"Gbit/s": m.finishTransfer(m.startTransfer("--time 5")).BitRate / 1e9}
	})
}

// BenchmarkCompareNewFlows offers requests at fixed rates, each of a new flow.
func BenchmarkCompareNewFlows(b *testing.B) {
	for _, rate := range []int{40, 65_000, 130_000, 300_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			compareVariants(b, allVariants, nil, func(m *testMesh) figures {
				return newFlowLoad(m).measureRequests(rate, func(index int) int { return index })
			})
		})
	}
}

// BenchmarkCompareSmallPackets offers more requests of 64 bytes in 2,000 flows than a gateway can forward.
func BenchmarkCompareSmallPackets(b *testing.B) {
	const flowCount, rate = 2000, 300_000
	compareVariants(b, allVariants, nil, func(m *testMesh) figures {
		load := newFlowLoad(m)
		load.openFlows(flowCount)
		return load.measureRequests(rate, func(index int) int { return index % flowCount })
	})
}

// BenchmarkCompareManyFlows opens 100,000 flows, limits the branch's lines to 10 Mbit/s, and kills and starts its gateway.
// The outage lasts until the last of a uniform sample of the flows' requests that gets no reply.
func BenchmarkCompareManyFlows(b *testing.B) {
	const flowCount, sampleRate, sampleSeconds, stride = 100_000, 2000, 10, 7919
	compareVariants(b, releaseVariants, nil, func(m *testMesh) figures {
		load := newFlowLoad(m)
		initialMemorySize, initialWrittenSize := load.readUsage()
		load.openFlows(flowCount)
		memorySize, writtenSize := load.readUsage()
		for _, uplink := range uplinkNames {
			const limit = "tc qdisc replace dev %s root tbf rate 10mbit burst 70000 latency 50ms"
			m.client.gateway.runScript(limit, uplink)
			m.underlay.runScript(limit, fmt.Sprint(uplink, clientSite))
		}
		m.restartDaemon(m.client)
		roundTrips, _ := load.sendRequests(sampleRate*sampleSeconds, sampleRate, func(index int) int { return index * stride % flowCount })
		slices.Reverse(roundTrips)
		outage := 0.0
		if index := slices.Index(roundTrips, 0); index >= 0 {
			outage = float64(len(roundTrips)-index) / sampleRate
		}
		return figures{
			"memory-B/flow": (memorySize - initialMemorySize) / flowCount, "disk-B/flow": (writtenSize - initialWrittenSize) / flowCount,
			"outage-s": outage,
		}
	})
}

// BenchmarkCompareFailover fails each of the branch's uplinks silently for 5 s, one after the other. Their round trips are 20 and 30 ms.
// It reports the longest time without a reply for a call, and for a UDP and a TCP flow that match no policy. Each sends every 10 ms.
func BenchmarkCompareFailover(b *testing.B) {
	const sendInterval, phaseDuration = 10 * time.Millisecond, 5 * time.Second
	variants := append(slices.Clone(releaseVariants), newBFDVariant(300*time.Millisecond), newBFDVariant(50*time.Millisecond))
	insertLines := func(m *testMesh) {
		m.disableSegmentationOffload()
		for index, roundTrip := range []time.Duration{20 * time.Millisecond, 30 * time.Millisecond} {
			m.insertUplinkLine(m.client, index, lineRates{}, lineConditions{roundTrip: roundTrip})
		}
	}
	compareVariants(b, variants, insertLines, func(m *testMesh) figures {
		m.server.host.serveEcho(voicePort)
		m.server.host.serveEcho(echoPort)
		m.server.host.servePayments()
		takeStalls := map[string]func() time.Duration{}
		for unit, connection := range map[string]net.Conn{
			"call-ms": m.dialServer("udp", voicePort), "udp-ms": m.dialServer("udp", echoPort), "tcp-ms": m.dialServer("tcp", paymentPort),
		} {
			go writePeriodically(connection, 160, sendInterval)
			takeStalls[unit] = measureStalls(connection)
		}
		for _, uplink := range uplinkNames {
			time.Sleep(phaseDuration)
			m.failUplink(clientSite, uplink, "")
			time.Sleep(phaseDuration)
			m.underlay.runScript("nft flush chain inet faults transit")
		}
		time.Sleep(phaseDuration)
		result := figures{}
		for unit, takeStall := range takeStalls {
			result[unit] = float64(takeStall().Milliseconds())
		}
		return result
	})
}

// dialServer connects the client's host to a port of the server's.
func (m *testMesh) dialServer(network string, port int) (connection net.Conn) {
	m.client.host.runInside(func() (err error) {
		connection, err = net.Dial(network, fmt.Sprint(serverIPv4, ":", port))
		return err
	})
	m.tb.Cleanup(func() { _ = connection.Close() })
	return connection
}
