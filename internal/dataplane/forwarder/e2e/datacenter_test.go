package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

const (
	maxDataCenterOutage = time.Second
	// dataCenterSettleTime passes before a fault, so that flows are established and peers know the drain, and again after it.
	dataCenterSettleTime = 3 * time.Second
	bulkEchoPort         = 7
)

// dataCenterTraffic is a TCP connection and UDP streams, of a critical policy and of the default one, between two hosts.
type dataCenterTraffic struct {
	connection net.Conn
	streams    map[string]*echoStream
}

func startDataCenterTraffic(source *namespace, address string) dataCenterTraffic {
	bulk := newVoiceOptions(address)
	bulk.port = bulkEchoPort
	traffic := dataCenterTraffic{
		streams: map[string]*echoStream{"voice": source.startStream(newVoiceOptions(address)), "default": source.startStream(bulk)},
	}
	source.runInside(func() (err error) {
		traffic.connection, err = net.DialTimeout("tcp", address+":80", time.Minute)
		return err
	})
	source.tb.Cleanup(func() { _ = traffic.connection.Close() })
	return traffic
}

// checkFault applies a fault under new flows in both directions, and checks what it costs each.
func (d *dataCenter) checkFault(description string, applyFault func()) {
	time.Sleep(time.Second) // for the peers to learn the states of the service
	trafficByName := map[string]dataCenterTraffic{
		"branch to LAN host":    startDataCenterTraffic(d.client.host, lanHostIPv4),
		"branch to routed host": startDataCenterTraffic(d.client.host, routedHostIPv4),
		"routed host to branch": startDataCenterTraffic(d.routedHost, d.server.getHostAddress()),
	}
	checkConnections := func() {
		for name, traffic := range trafficByName {
			if answer := callService(traffic.connection); answer != "ok" {
				d.tb.Errorf("%s: the connection from %s got %q, expected ok", description, name, answer)
			}
		}
	}
	checkConnections()
	time.Sleep(dataCenterSettleTime)
	applyFault()
	checkConnections()
	time.Sleep(dataCenterSettleTime)
	for _, traffic := range trafficByName {
		for _, stream := range traffic.streams {
			stream.stopSending()
		}
	}
	time.Sleep(maxDataCenterOutage) // for the last replies
	for name, traffic := range trafficByName {
		for policyName, stream := range traffic.streams {
			outage := time.Duration(stream.sentCount-stream.countReplies()) * newVoiceOptions("").interval
			d.tb.Logf("%s: %s, policy %s: outage %v", description, name, policyName, outage)
			if outage >= maxDataCenterOutage {
				d.tb.Errorf("%s: %s, policy %s: expected an outage below %v", description, name, policyName, maxDataCenterOutage)
			}
		}
	}
}

// It does not run beside other meshes: a failover changes interfaces and addresses, and would wait for their hold on the kernel's lock.
func TestDataCenterSurvivesLossOfGatewayOrItsPort(t *testing.T) {
	unplugLAN := func(d *dataCenter, site *testSite) { d.lanSwitch.runScript("ip link set dev port%d down", 1+site.id) }
	crashProcess := func(_ *dataCenter, site *testSite) { _ = site.daemon.stopWithSignal(os.Kill) }
	cutPower := func(d *dataCenter, site *testSite) {
		site.gateway.runScript("ip link set dev lan down; ip link set dev mpls down; ip link set dev isp down")
		crashProcess(d, site)
	}
	for name, testCase := range map[string]struct {
		applyFault func(d *dataCenter, site *testSite)
		hitsBackup bool
	}{
		"master's LAN port": {unplugLAN, false}, "master's process": {crashProcess, false}, "master's power": {cutPower, false},
		"backup's power": {cutPower, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDataCenter(t)
			for _, host := range []*namespace{d.lanHost, d.routedHost, d.server.host} {
				host.serveEcho(voicePort)
				host.serveEcho(bulkEchoPort)
				serveHTTP(host, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "ok") })
			}
			victim, backup := d.findMaster()
			if testCase.hitsBackup {
				victim = backup
			}
			d.checkFault(name, func() { testCase.applyFault(d, victim) })
		})
	}
}

func TestServiceFollowsItsVirtualAddress(t *testing.T) {
	t.Parallel()
	d := startGatewayPair(t, true)
	site := d.sites[1]
	site.gateway.runScript("ip route add 10.51.0.0/24 via 10.50.0.4")
	const add, remove = "ip address add " + virtualIPv4 + "/24 dev lan;", "ip address delete " + virtualIPv4 + "/24 dev lan;"
	waitForState := func(state string) {
		t.Helper()
		waitUntil(t, "the state "+state, func() bool { return d.hasServiceState(site, state) })
	}
	waitForState("draining +no interface has the virtual address " + virtualIPv4)
	site.gateway.runScript(add + remove + add)
	waitForState("available")
	site.gateway.runScript(remove + add + remove)
	waitForState("draining")

	_ = site.daemon.stopWithSignal(os.Kill)
	site.gateway.runScript(add)
	d.startDaemon(site)
	waitForState("available")
	d.runCommand(site, "service drain dc")
	waitForState("draining +drained by an operator")
}

func TestMasterWithoutARouteIsNotReadyWhileTheBackupHasIt(t *testing.T) {
	t.Parallel()
	d := startGatewayPair(t, true)
	master, backup := d.sites[1], d.sites[2]
	master.gateway.runScript("ip address add %s/24 dev lan", virtualIPv4)
	backup.gateway.runScript("ip route add 10.51.0.0/24 via 10.50.0.4")
	d.waitForStatus(master, "site-2 should take the virtual address")
	backup.gateway.runScript("ip route delete 10.51.0.0/24")
	waitUntil(t, "a ready master", func() bool {
		return master.gateway.tryScript("curl --silent --fail --noproxy '*' http://127.0.0.1:7471/readyz")
	})
}
