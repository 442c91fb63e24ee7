package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	clusterFlowCount      = 24
	clusterStreamInterval = 10 * time.Millisecond
)

// clusterMemberIDs are the gateways of the data center in startCluster. The sites that follow them are further branches.
var clusterMemberIDs = []mesh.SiteID{7, 8, 9}

// startCluster returns the data center of the guide with three members, once the router spreads its flows over them.
func startCluster(tb testing.TB, options meshOptions, prepare func(d *dataCenter)) *dataCenter {
	requireDataCenterPrograms(tb)
	editInventory := options.editInventory
	options.extraSiteCount += len(clusterMemberIDs)
	options.editInventory = func(inventory *config.InventorySpec) {
		for _, id := range clusterMemberIDs[1:] {
			site := &inventory.Sites[id-1]
			site.GatewayOf, site.Region, site.Prefixes = "site-7", "", nil
		}
		inventory.Sites[clusterMemberIDs[0]-1].Prefixes = []netip.Prefix{netip.MustParsePrefix("10.50.0.0/24"), netip.MustParsePrefix("10.51.0.0/24")}
		if editInventory != nil {
			editInventory(inventory)
		}
	}
	d := newDataCenter(tb, options, clusterMemberIDs...)
	if prepare != nil {
		prepare(d)
	}
	d.startDaemons()
	d.startRouting()
	d.waitForNextHops(len(d.members))
	d.routedHost.serveEcho(voicePort)
	d.routedHost.serveEcho(bulkEchoPort)
	serveHTTP(d.routedHost, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "ok") })
	d.waitForPing(d.client.host, routedHostIPv4)
	return d
}

// waitForNextHops waits until the router has count members for the client's prefix, and each of those has the router's prefix.
func (d *dataCenter) waitForNextHops(count int) {
	waitUntil(d.tb, fmt.Sprint(count, " next hops at the router"), func() bool {
		nextHops := d.router.runScript("ip route show 10.0.%d.0/24", clientSite)
		lacksRoute := func(member *testSite) bool {
			return strings.Contains(nextHops, fmt.Sprintf("10.50.0.%d ", d.getLANNumber(member))) &&
				member.gateway.runScript("ip route show 10.51.0.0/24") == ""
		}
		return strings.Count(nextHops, "via") == count && !slices.ContainsFunc(d.members, lacksRoute)
	})
}

// clusterTraffic is TCP connections and UDP streams of both policies, from the client's host to the routed one.
type clusterTraffic struct {
	*dataCenter
	connections []net.Conn
	streams     []*echoStream
}

func (d *dataCenter) startClusterTraffic() *clusterTraffic {
	traffic := &clusterTraffic{dataCenter: d}
	for range clusterFlowCount / 2 {
		added := startDataCenterTraffic(d.client.host, routedHostIPv4)
		traffic.connections = append(traffic.connections, added.connection)
		traffic.streams = append(traffic.streams, added.streams["voice"], added.streams["default"])
	}
	traffic.checkConnections()
	time.Sleep(dataCenterSettleTime)
	return traffic
}

func (c *clusterTraffic) checkConnections() {
	for index, connection := range c.connections {
		if answer := callService(connection); answer != "ok" {
			c.tb.Errorf("connection %d got %q, expected ok", index, answer)
		}
	}
}

// finishStreams returns the longest time for which a stream lost its packets, and the longest for which it got no reply.
func (c *clusterTraffic) finishStreams() (outage, stall time.Duration) {
	for _, stream := range c.streams {
		stream.stopSending()
	}
	time.Sleep(maxDataCenterOutage) // for the last replies
	for _, stream := range c.streams {
		outage = max(outage, time.Duration(stream.sentCount-stream.countReplies())*clusterStreamInterval)
		stall = max(stall, stream.getLongestGap())
	}
	c.tb.Logf("longest outage %v, longest stall %v", outage, stall)
	return outage, stall
}

func cutMemberPower(site *testSite) {
	site.gateway.runScript("ip link set dev lan down; ip link set dev mpls down; ip link set dev isp down")
	_ = site.daemon.stopWithSignal(os.Kill)
}

// It runs alone for the same reason as TestDataCenterSurvivesLossOfGatewayOrItsPort.
// The second loss comes within the dwell time of the flows that the first has moved.
func TestClusterSurvivesTheLossOfTwoMembers(t *testing.T) {
	d := startCluster(t, meshOptions{}, nil)
	traffic := d.startClusterTraffic()
	for _, member := range d.members {
		if member.sumMetrics("forwarder_packets_total") < clusterFlowCount*10 {
			t.Errorf("%s has forwarded %d packets, expected a share of the flows", member.getName(), member.sumMetrics("forwarder_packets_total"))
		}
	}
	cutMemberPower(d.members[0])
	traffic.checkConnections()
	time.Sleep(dataCenterSettleTime)
	_ = d.members[1].daemon.stopWithSignal(os.Kill)
	traffic.checkConnections()
	time.Sleep(dataCenterSettleTime)
	if outage, _ := traffic.finishStreams(); outage >= maxDataCenterOutage {
		t.Errorf("outage is %v, expected less than %v", outage, maxDataCenterOutage)
	}
}

func TestDrainedMemberLeavesAndReturnsWithoutLoss(t *testing.T) {
	d := startCluster(t, meshOptions{}, nil)
	traffic, member := d.startClusterTraffic(), d.members[1]
	for command := range strings.SplitSeq(d.extractBlock("pathmesh uplink drain"), "&&") {
		d.runCommand(member, strings.NewReplacer("pathmesh", "", "--wait", "").Replace(command))
	}
	d.waitForNextHops(2)
	traffic.checkConnections()
	d.runCommand(member, "uplink undrain mpls")
	d.waitForNextHops(3)
	traffic.checkConnections()
	if outage, _ := traffic.finishStreams(); outage > 0 {
		t.Errorf("outage is %v, expected no lost packet", outage)
	}
}

func TestClusterWithOneLineForEachMemberSurvivesEitherLine(t *testing.T) {
	keepOneUplink := func(inventory *config.InventorySpec) {
		for index, id := range clusterMemberIDs {
			inventory.Sites[id-1].Uplinks = inventory.Sites[id-1].Uplinks[index%2:][:1]
		}
	}
	d := startCluster(t, meshOptions{editInventory: keepOneUplink}, nil)
	traffic := d.startClusterTraffic()
	d.failUplink(clusterMemberIDs[1], "isp", "")
	traffic.checkConnections()
	time.Sleep(dataCenterSettleTime)
	if outage, _ := traffic.finishStreams(); outage >= mesh.MaxFailoverTime {
		t.Errorf("outage is %v, expected less than %v", outage, mesh.MaxFailoverTime)
	}
}
