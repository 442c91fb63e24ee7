// Package pathgrouptest runs path group tables in virtual time, over a network that loses, delays and reorders messages.
package pathgrouptest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// Tick is the interval at which each node advances its table.
	Tick = 20 * time.Millisecond
	// UplinkCount is the number of paths between two sites. Each joins the two uplinks with one index.
	UplinkCount = 3
)

// Network joins the sites 1 to 4 of configtest.New. Sites 1 and 2 are those of service 1.
type Network struct {
	Now    mesh.Time
	Config *config.Config
	Random *rand.Rand
	// Each datagram takes Delay and up to Jitter more, and is lost with the probability LossRate. Probes are exempt from the last two.
	Delay, Jitter time.Duration
	LossRate      float64
	// IsDropped is optional, and sees the records of each message that is sent.
	IsDropped func(sender mesh.SiteID, header wire.GroupMessage, records []wire.GroupRecord) bool
	// AfterStep is optional, and runs after each step of any node.
	AfterStep func()

	tb           testing.TB
	nodes        []*Node
	steps        []step // in order of time
	failureTimes map[link]mesh.Time
}

type step struct {
	time mesh.Time
	run  func()
}

type link struct {
	lowerSite, higherSite mesh.SiteID
	uplink                mesh.UplinkIndex
}

// NewNetwork returns a network without running nodes, whose random choices follow from seed.
func NewNetwork(tb testing.TB, seed uint64) *Network {
	return &Network{
		tb: tb, Now: mesh.Time(time.Hour), Config: configtest.New(tb, 5), Random: rand.New(rand.NewPCG(seed, 0)),
		Delay: 20 * time.Millisecond, failureTimes: make(map[link]mesh.Time),
	}
}

// NewPath returns the path to site by the uplinks with one index.
func NewPath(site mesh.SiteID, uplink mesh.UplinkIndex) mesh.Path {
	return mesh.Path{Site: site, Local: uplink, Remote: uplink}
}

// Schedule runs a function after delay.
func (n *Network) Schedule(delay time.Duration, run func()) {
	added := step{n.Now.Add(delay), run}
	n.steps = slices.Insert(n.steps, sort.Search(len(n.steps), func(index int) bool { return n.steps[index].time > added.time }), added)
}

// Run advances the time by duration.
func (n *Network) Run(duration time.Duration) {
	endTime := n.Now.Add(duration)
	for len(n.steps) > 0 && n.steps[0].time <= endTime {
		next := n.steps[0]
		n.steps, n.Now = n.steps[1:], next.time
		if next.run(); n.AfterStep != nil {
			n.AfterStep()
		}
	}
	n.Now = endTime
}

// SetConfig activates next at every node.
func (n *Network) SetConfig(next *config.Config) {
	n.Config = next
	for _, node := range n.nodes {
		if node.Table != nil {
			node.Table.SetConfig(n.Now, next)
		}
	}
}

func newLink(site mesh.SiteID, path mesh.Path) link {
	return link{min(site, path.Site), max(site, path.Site), path.Local}
}

// SetPathDown makes a path of site deliver nothing in either direction, or ends that.
func (n *Network) SetPathDown(site mesh.SiteID, path mesh.Path, isDown bool) {
	if key := newLink(site, path); !isDown {
		delete(n.failureTimes, key)
	} else if n.failureTimes[key] == 0 {
		n.failureTimes[key] = n.Now
	}
}

// GetOutage returns for how long a path of site has been down, and whether it is.
func (n *Network) GetOutage(site mesh.SiteID, path mesh.Path) (_ time.Duration, isDown bool) {
	failureTime, isDown := n.failureTimes[newLink(site, path)]
	if !isDown {
		return 0, false
	}
	return n.Now.Sub(failureTime), true
}

// Node is one gateway.
type Node struct {
	Site  mesh.SiteID
	Table *pathgroup.Table // nil while the node is stopped
	// Events holds those of all of its processes.
	Events []pathgroup.Event
	// SentBytes and SentCount count its messages.
	SentBytes, SentCount int
	// Backlog is how long each message waits before its table reads it. Probes do not wait, as at a hub whose core is busy.
	Backlog time.Duration
	// RoutineBacklog is the wait of routine updates alone, as at a hub with shards.
	RoutineBacklog time.Duration
	// Configure is optional, and may change the options of each new table.
	Configure func(*pathgroup.Options)
	// OnStart is optional, and runs between pathgroup.NewTable and Start.
	OnStart func()
	// OnEvent and OnTick are optional.
	OnEvent func(pathgroup.Event)
	OnTick  func()
	Memory  *mesh.HeapMemory

	network  *Network
	process  int                 // counts the starts and stops
	sessions map[mesh.SiteID]int // the process of each site with which it has a session
	monitors map[mesh.Path]*monitor
}

// AddNode returns a stopped node.
func (n *Network) AddNode(site mesh.SiteID) *Node {
	node := &Node{Site: site, network: n, Memory: new(mesh.HeapMemory)}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *Network) findNode(site mesh.SiteID) *Node {
	for _, node := range n.nodes {
		if node.Site == site {
			return node
		}
	}
	return nil
}

// Stop ends the process of node. A reboot also clears its memory.
func (node *Node) Stop(isReboot bool) {
	node.Table, node.process = nil, node.process+1
	if isReboot {
		node.Memory = new(mesh.HeapMemory)
	}
}

// Start runs a new process.
func (node *Node) Start() {
	n := node.network
	node.process, node.sessions, node.monitors = node.process+1, make(map[mesh.SiteID]int), make(map[mesh.Path]*monitor)
	options := pathgroup.Options{
		Site: node.Site, Config: n.Config, Random: rand.NewPCG(n.Random.Uint64(), 0), Prober: node, Sender: node, Memory: node.Memory,
		IsServiceSite: func(id mesh.ServiceID, site mesh.SiteID) bool {
			return n.Config.Service(id) != nil && slices.Contains(n.Config.Service(id).Sites, site)
		},
		OnEvent: func(event pathgroup.Event) {
			if node.Events = append(node.Events, event); node.OnEvent != nil {
				node.OnEvent(event)
			}
		},
	}
	if node.Configure != nil {
		node.Configure(&options)
	}
	if node.Table = pathgroup.NewTable(n.Now, options); node.OnStart != nil {
		node.OnStart()
	}
	node.Table.Start(n.Now, false)
	node.Schedule(0, node.runTick)
}

// Schedule runs a function after delay unless the present process has ended by then, and then advances its table.
func (node *Node) Schedule(delay time.Duration, run func()) {
	process := node.process
	node.network.Schedule(delay, func() {
		if node.process == process {
			run()
			node.Table.Advance(node.network.Now)
		}
	})
}

func (node *Node) runTick() {
	for _, other := range node.network.nodes {
		if other != node {
			node.probeSite(other.Site)
		}
	}
	if node.OnTick != nil {
		node.OnTick()
	}
	node.Schedule(Tick, node.runTick)
}

// HasSession reports whether the present processes of node and site can exchange datagrams.
func (node *Node) HasSession(site mesh.SiteID) bool {
	other := node.network.findNode(site)
	return node.Table != nil && other != nil && other.Table != nil && node.sessions[site] == other.process
}

// openSession stands for a handshake.
func (node *Node) openSession(other *Node) {
	for _, ends := range [][2]*Node{{node, other}, {other, node}} {
		local, remote := ends[0], ends[1]
		isRestart := local.sessions[remote.Site] != 0
		if local.sessions[remote.Site] = remote.process; isRestart {
			local.Table.HandlePeerRestart(node.network.Now, remote.Site)
		}
		local.Table.HandlePeerReady(node.network.Now, remote.Site)
	}
}

// SendDatagram calls deliver at the other end of path, with the path as that end sees it, unless the datagram is lost.
// It is also lost if either end has a new session by then.
func (node *Node) SendDatagram(path mesh.Path, deliver func(receiver *Node, arrival mesh.Path)) {
	n, process := node.network, node.process
	if _, isDown := n.GetOutage(node.Site, path); isDown || !node.HasSession(path.Site) || n.Random.Float64() < n.LossRate {
		return
	}
	receiver := n.findNode(path.Site)
	receiver.Schedule(n.Delay+receiver.Backlog+time.Duration(n.Random.Float64()*float64(n.Jitter)), func() {
		if receiver.sessions[node.Site] == process {
			deliver(receiver, path.Reverse(node.Site))
		}
	})
}

// Send implements pathgroup.Sender.
func (node *Node) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, message []byte) bool {
	n := node.network
	header, records, err := wire.ParseGroupMessage(message, node.Site, nil)
	if err != nil || len(message) > wire.MaxMessageSize {
		n.tb.Fatalf("site %d sent %d bytes with the error %v, expected a valid message of at most %d", node.Site, len(message), err, wire.MaxMessageSize)
	}
	node.SentBytes, node.SentCount, message = node.SentBytes+len(message), node.SentCount+1, bytes.Clone(message)
	if n.IsDropped == nil || !n.IsDropped(node.Site, header, records) {
		node.SendDatagram(path, func(receiver *Node, arrival mesh.Path) {
			if backlog := receiver.RoutineBacklog; backlog > 0 && wire.IsRoutineGroupUpdate(message) {
				receiver.Schedule(backlog, func() { receiver.Table.HandleQueuedMessage(n.Now, backlog, arrival, message) })
			} else {
				receiver.Table.HandleQueuedMessage(n.Now, receiver.Backlog, arrival, message)
			}
		})
	}
	return true
}
