package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// serviceIPv4 is in the prefix of "service-1", which sites 1 and 2 serve.
const serviceIPv4 = "172.16.0.2"

// serviceMesh has a server for serviceIPv4 at both sites. It answers with the site's name, and /healthz with a settable status.
type serviceMesh struct {
	*testMesh
	isUnhealthy [3]atomic.Bool // by site ID
}

// startServiceMesh gives both sites healthCheck, unless that is empty.
func startServiceMesh(t *testing.T, healthCheck string) *serviceMesh {
	m := &serviceMesh{testMesh: newMesh(t, meshOptions{})}
	for _, site := range m.sites[1:3] {
		site.host.runScript("ip address add %s/32 dev lo", serviceIPv4)
		site.gateway.runScript("ip route add 172.16.0.0/24 via 10.0.%d.2", site.id)
		serveHTTP(site.host, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" && m.isUnhealthy[site.id].Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(writer, "site-", site.id)
		})
		if healthCheck != "" {
			site.settings["services"] = fmt.Sprintf("[{name: service-1, health_check: %q, interval: 300ms}]", healthCheck)
		}
	}
	m.startDaemons()
	m.waitForPing(m.client.host, serviceIPv4)
	return m
}

// callService sends a request on connection and returns the name of the site that answered, or the error.
func callService(connection net.Conn) string {
	_ = connection.SetDeadline(time.Now().Add(5 * time.Second))
	fmt.Fprint(connection, "GET / HTTP/1.1\r\nHost: service\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// connectService returns a new connection from the client's host and the site that it reached, or nil and the error.
func (m *serviceMesh) connectService() (connection net.Conn, site string) {
	var err error
	m.client.host.runInside(func() error {
		connection, err = net.DialTimeout("tcp", serviceIPv4+":80", 2*time.Second)
		return nil
	})
	if err != nil {
		return nil, err.Error()
	}
	m.tb.Cleanup(func() { _ = connection.Close() })
	return connection, callService(connection)
}

// checkCalls waits for peers to learn a state. Every new connection must then reach a site whose name starts with expected.
func (m *serviceMesh) checkCalls(situation, expected string) {
	m.tb.Helper()
	time.Sleep(3 * time.Second)
	for index := range 20 {
		if _, site := m.connectService(); !strings.HasPrefix(site, expected) {
			m.tb.Fatalf("%s: call %d got %q, expected %s", situation, index, site, expected)
		}
		time.Sleep(150 * time.Millisecond) // A gateway can prefer one site for seconds, so a burst could pass by chance.
	}
}

// connectToAnySite returns an established connection, the site that it reached and the name of the other site.
func (m *serviceMesh) connectToAnySite() (connection net.Conn, site *testSite, otherName string) {
	connection, name := m.connectService()
	if name == "site-1" {
		return connection, m.sites[1], "site-2"
	} else if name != "site-2" {
		m.tb.Fatalf("the first call got %q", name)
	}
	return connection, m.sites[2], "site-1"
}

func TestSiteWithoutARouteLeavesItsService(t *testing.T) {
	t.Parallel()
	m := startServiceMesh(t, "")
	_, site, otherName := m.connectToAnySite()
	site.host.runScript("ip link set dev lan down") // The gateway loses the carrier, and keeps the route.
	m.checkCalls("without a carrier", otherName)

	site.host.runScript("ip link set dev lan up; ip route add default via 10.0.%d.1", site.id)
	m.sites[3-site.id].gateway.runScript("ip route delete 172.16.0.0/24")
	m.checkCalls("with the carrier back, and no route at the other site", fmt.Sprint("site-", site.id))
	m.waitForStatus(m.sites[3-site.id], "unroutable  no working route to 172.16.0.0/24")

	site.gateway.runScript("echo 0 > /proc/sys/net/ipv4/ip_forward")
	m.waitForStatus(site, "unroutable  forwarding to 172.16.0.0/24 is off")
}

func TestSiteWithAFailedHealthCheckLeavesItsService(t *testing.T) {
	t.Parallel()
	m := startServiceMesh(t, "http://"+serviceIPv4+"/healthz")
	_, site, otherName := m.connectToAnySite()
	m.isUnhealthy[site.id].Store(true)
	m.waitForStatus(site, "unhealthy  health check failed: HTTP status 503")
	m.checkCalls("with one site unhealthy", otherName)

	other := m.sites[3-site.id]
	m.isUnhealthy[other.id].Store(true)
	m.waitForStatus(other, "unhealthy")
	m.checkCalls("with both sites unhealthy", "site-")

	m.isUnhealthy[site.id].Store(false)
	m.waitForStatus(site, "available")
	m.checkCalls("after one site's recovery", fmt.Sprint("site-", site.id))
}

func TestDrainSparesEstablishedFlowsAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	m := startServiceMesh(t, "")
	connection, site, otherName := m.connectToAnySite()
	m.runCommand(site, "service drain service-1")
	m.checkCalls("after the drain", otherName)
	if answer, expected := callService(connection), fmt.Sprint("site-", site.id); answer != expected {
		t.Errorf("the established connection got %q, expected %s", answer, expected)
	}
	_ = site.daemon.stopWithSignal(os.Kill)
	m.startDaemon(site)
	m.waitUntilReady(site)
	m.checkCalls("after a restart", otherName)

	m.runCommand(site, "service undrain service-1")
	m.runCommand(m.sites[3-site.id], "service drain SERVICE-1")
	m.checkCalls("after draining the other site instead", fmt.Sprint("site-", site.id))
}
