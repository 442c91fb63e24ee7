package query

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/fleet"
)

const stepDuration = 10 * time.Millisecond

// testNetwork delivers each message between two running nodes of one side after stepDuration.
type testNetwork struct {
	now          mesh.Time
	nodes        []*testNode // by site ID, starting at 1
	queue        []testMessage
	messageCount int
}

type testMessage struct {
	sender, receiver *testNode
	data             []byte
}

// testNode implements Gateway. A relay hears every site, and every site hears the relays.
type testNode struct {
	*Service
	network      *testNetwork
	config       *config.Config
	side         int
	isStopped    bool
	isCatchingUp bool

	receivedByteCount, sentCount, reportCount int
}

func newTestNetwork(active *config.Config) *testNetwork {
	network := &testNetwork{now: mesh.Time(time.Hour), nodes: []*testNode{{isStopped: true}}}
	for site := range active.Sites() {
		node := &testNode{network: network, config: active}
		node.Service = New(site.ID, node, configtest.SiteKey(site.ID))
		network.nodes = append(network.nodes, node)
	}
	return network
}

func (n *testNode) Config() *config.Config { return n.config }

func (n *testNode) IsCatchingUp() bool { return n.isCatchingUp }

func (n *testNode) canReach(other *testNode) bool { return !other.isStopped && n.side == other.side }

func (n *testNode) SendReliable(_ mesh.Time, site mesh.SiteID, message []byte) {
	n.network.messageCount++
	n.sentCount++
	n.network.queue = append(n.network.queue, testMessage{n, n.network.nodes[site], message})
}

func (n *testNode) ListHeardSites(mesh.Time) (heard []HeardSite) {
	for _, other := range n.network.nodes {
		if other != n && n.canReach(other) && (n.config.Site(n.site).Relay || n.config.Site(other.site).Relay) {
			heard = append(heard, HeardSite{other.site, SiteState{other.config.Version, config.MaxFeatureLevel}})
		}
	}
	return heard
}

func (n *testNode) BuildReport(mesh.Time) fleet.Report {
	n.reportCount++
	observations := []fleet.Observation{{Remote: fleet.Group{Region: 1, Carrier: 1}}}
	uplink := fleet.UplinkReport{FlowCount: 1, Observations: observations}
	return fleet.Report{Software: fleet.Software{Version: n.config.Version}, Uplinks: []fleet.UplinkReport{uplink}}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		messages := n.queue
		n.now, n.queue = n.now.Add(stepDuration), nil
		for _, message := range messages {
			if message.sender.canReach(message.receiver) {
				message.receiver.receivedByteCount += len(message.data)
				message.receiver.HandleMessage(n.now, message.sender.site, message.data)
			}
		}
		for _, node := range n.nodes {
			if !node.isStopped {
				node.Advance(n.now)
			}
		}
	}
}

func (n *testNetwork) runUntil(tb testing.TB, timeout time.Duration, isDone func() bool) {
	tb.Helper()
	for deadline := n.now.Add(timeout); !isDone(); n.runFor(stepDuration) {
		if n.now >= deadline {
			tb.Fatalf("no result after %v", timeout)
		}
	}
}

func (n *testNetwork) collectFleet(tb testing.TB, timeout time.Duration) (result *Fleet) {
	tb.Helper()
	n.nodes[originSite].CollectFleet(n.now, func(collected *Fleet) { result = collected })
	n.runUntil(tb, timeout, func() bool { return result != nil })
	return result
}
