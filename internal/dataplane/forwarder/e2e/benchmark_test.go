package e2e

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

// BenchmarkThroughput measures one TCP stream between two hosts, alternately through
// the forwarder and through wireguard-go on the same gateways and uplinks.
func BenchmarkThroughput(b *testing.B) {
	m := newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity)})
	m.startDaemons()
	m.startWireGuard(m.server, []*testSite{m.client}).compareTunnels(b, func() figures {
		return figures{"Gbit/s": m.finishTransfer(m.startTransfer("--time 5")).BitRate / 1e9}
	})
}

// ampleCapacity keeps the shapers on, but above the CPU's rate. Each transfer would otherwise start with their search.
const ampleCapacity = 100_000 * units.Mbit

func setCapacities(capacity units.Rate) func(*config.InventorySpec) {
	return func(inventory *config.InventorySpec) {
		for _, site := range inventory.Sites {
			for index := range site.Uplinks {
				site.Uplinks[index].Capacity = capacity
			}
		}
	}
}

func reportMedian(b *testing.B, samples []float64, unit string) {
	slices.Sort(samples)
	b.Logf("%s: %.4g", unit, samples)
	b.ReportMetric(samples[len(samples)/2], unit)
}

// BenchmarkFailover measures how much of a critical stream of 100 packets/s is lost, in either direction, when its uplink fails.
func BenchmarkFailover(b *testing.B) {
	for name, injectFault := range uplinkFaults {
		b.Run(name, func(b *testing.B) {
			var losses []float64
			for b.Loop() {
				m := newMesh(b, meshOptions{})
				m.disableRedundancy()
				m.startDaemons()
				losses = append(losses, float64(m.measureStreamLoss(injectFault).Milliseconds()))
				for _, site := range m.sites[1:] {
					_ = site.daemon.stopWithSignal(os.Kill)
				}
			}
			reportMedian(b, losses, "lost-ms")
		})
	}
}

func (m *testMesh) measureStreamLoss(injectFault func(m *testMesh, uplink string)) time.Duration {
	const packetInterval = 10 * time.Millisecond
	connection, replyCount := m.connectEchoServer()
	stop, sentCount := make(chan struct{}), int64(0)
	go func() {
		for ticks := time.Tick(packetInterval); ; sentCount++ {
			select {
			case <-ticks:
				_, _ = connection.Write(make([]byte, 160)) // an error counts as loss
			case <-stop:
				return
			}
		}
	}()
	time.Sleep(2 * time.Second)
	injectFault(m, m.captureDataUplink())
	time.Sleep(3 * time.Second)
	m.captureDataUplink()
	stop <- struct{}{}
	time.Sleep(10 * packetInterval)
	return time.Duration(sentCount-replyCount.Load()) * packetInterval
}

// connectEchoServer returns a UDP socket of the client's host whose packets the server's host returns, and the count of those replies.
func (m *testMesh) connectEchoServer() (client net.Conn, replyCount *atomic.Int64) {
	address := net.JoinHostPort(serverIPv4, fmt.Sprint(voicePort))
	var server net.PacketConn
	m.server.host.runInside(func() (err error) { server, err = net.ListenPacket("udp", address); return err })
	m.client.host.runInside(func() (err error) { client, err = net.Dial("udp", address); return err })
	m.tb.Cleanup(func() { _, _ = client.Close(), server.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			size, source, err := server.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = server.WriteTo(buffer[:size], source)
		}
	}()
	replyCount = new(atomic.Int64)
	go func() {
		for buffer := make([]byte, 1500); ; replyCount.Add(1) {
			if _, err := client.Read(buffer); err != nil {
				return
			}
		}
	}()
	return client, replyCount
}
