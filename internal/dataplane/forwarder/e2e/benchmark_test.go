package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// BenchmarkThroughput measures one TCP stream between two hosts, alternately through
// the forwarder and through wireguard-go on the same gateways and uplinks.
func BenchmarkThroughput(b *testing.B) {
	// With a lower capacity, each transfer would start with the shaper's search.
	m := newMesh(b, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		for _, site := range inventory.Sites {
			for index := range site.Uplinks {
				site.Uplinks[index].Capacity = 100_000 * units.Mbit
			}
		}
	}})
	m.startDaemons()
	m.startWireGuard(clientSite, serverSite)
	m.startWireGuard(serverSite, clientSite)
	changeWireGuardRoutes := func(verb string) {
		m.client.gateway.runScript("ip route %s 10.0.%d.0/24 dev wg%d", verb, serverSite, clientSite)
		m.server.gateway.runScript("ip route %s 10.0.%d.0/24 dev wg%d", verb, clientSite, serverSite)
	}
	measureRate := func() float64 { return m.finishTransfer(m.startTransfer("--time 5")).BitRate / 1e9 }
	var rates, wireGuardRates []float64
	for b.Loop() {
		rates = append(rates, measureRate())
		changeWireGuardRoutes("add")
		wireGuardRates = append(wireGuardRates, measureRate())
		changeWireGuardRoutes("delete")
	}
	reportMedian(b, rates, "pathmesh-Gbit/s")
	reportMedian(b, wireGuardRates, "wireguard-Gbit/s")
}

func reportMedian(b *testing.B, samples []float64, unit string) {
	slices.Sort(samples)
	b.Logf("%s: %.4g", unit, samples)
	b.ReportMetric(samples[len(samples)/2], unit)
}

// startWireGuard runs the wireguard-go version of go.mod, with its default MTU.
func (m *testMesh) startWireGuard(site, peer mesh.SiteID) {
	program := buildProgram(m.tb, "golang.zx2c4.com/wireguard", "-ldflags=-X golang.zx2c4.com/wireguard/ipc.socketDirectory="+buildDirectory)
	gateway := m.sites[site].gateway
	gateway.startScript("exec %q --foreground wg%d", program, site)
	address := &net.UnixAddr{Name: filepath.Join(buildDirectory, fmt.Sprintf("wg%d.sock", site))}
	var connection *net.UnixConn
	waitUntil(m.tb, "wireguard-go", func() bool {
		connection, _ = net.DialUnix("unix", nil, address)
		return connection != nil
	})
	defer connection.Close()
	fmt.Fprintf(connection, "set=1\nprivate_key=%x\nlisten_port=51820\npublic_key=%x\nendpoint=198.18.%[3]d.2:51820\nallowed_ip=10.0.%[3]d.0/24\n\n",
		configtest.SiteKey(site).ExchangeKey(), configtest.SiteKey(peer).Public().Exchange, peer)
	_ = connection.CloseWrite()
	if reply, err := io.ReadAll(connection); !strings.HasPrefix(string(reply), "errno=0") {
		m.tb.Fatalf("configure wireguard-go: reply %q, error %v", reply, err)
	}
	gateway.runScript("ip link set dev wg%d up", site)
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
