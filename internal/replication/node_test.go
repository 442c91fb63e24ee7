package replication_test

import (
	"cmp"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	tickInterval           = 50 * time.Millisecond
	probeInterval          = time.Second
	peerTimeout            = 2500 * time.Millisecond
	retransmissionInterval = 100 * time.Millisecond
	maxTransmissionCount   = 30
)

// node is one machine of a cluster.
type node struct {
	*process // nil while the gateway is not running

	cluster        *cluster
	site           mesh.SiteID
	key            config.PrivateKey
	genesis        *config.Config
	disk           *store.Memory
	diskError      error   // fails every write to the data directory
	writeCount     int     // of the data directory
	trafficPeers   []*node // probed in addition to relays and replicas
	appliedVersion uint64  // the highest on which any process of the node routed

	maxFeatureLevel config.FeatureLevel // that peers see, or 0 for this release's
	hasStarted      bool
}

// process is one run of a gateway. It implements the plane's network, peers, executor and storage.
type process struct {
	*store.Memory
	node       *node
	plane      *replication.Plane
	resumeTime mesh.Time
	diskTime   mesh.Time // when the last submitted job completes
	probeTimes map[mesh.SiteID]mesh.Time
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		checkError(n.cluster.tb, n.startProcess(), "")
	}
}

func (n *node) startProcess() (err error) {
	c := n.cluster
	p := &process{Memory: n.disk, node: n, probeTimes: map[mesh.SiteID]mesh.Time{}}
	p.plane, err = replication.New(c.now, replication.Options{
		Site: n.site, Key: n.key, Genesis: n.genesis, Storage: p, Executor: p, Network: p, Peers: p,
		ReadWallClock: c.readWallClock,
		Random:        rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: n.newLogger(),
		OnApply:       func(mesh.Time, *config.Config) { n.checkVersionOrder() },
		OnStateChange: func(mesh.Time, replication.State) { n.checkVersionOrder() },
	})
	if err != nil {
		return err
	}
	if c.isNewMesh && !n.hasStarted {
		_, _ = p.plane.FoundGroup(c.now) // A branch refuses it.
	}
	n.process, n.hasStarted = p, true
	n.checkVersionOrder()
	p.runPeriodically(tickInterval, func() {})
	p.runPeriodically(probeInterval, p.sendProbes)
	return nil
}

func (n *node) newLogger() *slog.Logger {
	if !*isLogEnabled {
		return nil
	}
	setVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(time.Duration(n.cluster.now))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(n.cluster.tb.Output(),
		&slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: setVirtualTime})).With("site", n.site)
}

// killNodes keeps the runtime directory, as SIGKILL does.
func killNodes(nodes ...*node) {
	for _, n := range nodes {
		n.process = nil
	}
}

func rebootNodes(nodes ...*node) {
	for _, n := range nodes {
		n.rebootWithDisk(n.disk)
	}
}

func wipeNodes(nodes ...*node) {
	for _, n := range nodes {
		n.rebootWithDisk(store.NewMemory())
	}
}

func (n *node) rebootWithDisk(disk *store.Memory) {
	n.disk = disk.CloneDevice()
	n.disk.ClearRuntime()
	startNodes(n)
}

func (n *node) getVersion() uint64 { return n.plane.Config().Version }

func (n *node) checkVersionOrder() {
	c, active := n.cluster, n.plane.Config()
	if digest, ok := c.digests[active.Version]; ok && digest != active.Digest() {
		c.tb.Fatalf("site %d: version %d has two contents", n.site, active.Version)
	}
	c.digests[active.Version] = active.Digest()
	if n.plane.State() == replication.StateCatchingUp {
		return
	}
	if active.Version < n.appliedVersion {
		c.tb.Fatalf("site %d moved back from version %d to %d", n.site, n.appliedVersion, active.Version)
	}
	n.appliedVersion = active.Version
}

// wake runs call and then Advance, once the process is not paused, unless it has been killed.
func (p *process) wake(call func(now mesh.Time)) {
	c := p.node.cluster
	if p.node.process != p {
		return
	}
	switch {
	case c.now < p.resumeTime:
		c.schedule(p.resumeTime.Sub(c.now), func() { p.wake(call) })
	default:
		call(c.now)
		p.plane.Advance(c.now)
		if p.plane.NextDeadline() <= c.now {
			c.tb.Fatalf("site %d: NextDeadline is not in the future after Advance", p.node.site)
		}
	}
}

func (p *process) pauseFor(duration time.Duration) {
	if now := p.node.cluster.now; now > p.resumeTime {
		p.resumeTime = now.Add(duration)
	}
}

func (p *process) runPeriodically(interval time.Duration, run func()) {
	c := p.node.cluster
	var runAndReschedule func()
	runAndReschedule = func() {
		p.wake(func(mesh.Time) {
			run()
			c.schedule(interval, runAndReschedule)
		})
	}
	c.schedule(time.Duration(c.random.Int64N(int64(interval))), runAndReschedule)
}

// Submit runs job half-way to its completion, so that a kill can fall between the two.
func (p *process) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	c := p.node.cluster
	p.diskTime = max(p.diskTime, c.now).Add(c.diskDelay)
	var err error
	c.schedule(p.diskTime.Sub(c.now)-c.diskDelay/2, func() {
		if p.node.process == p {
			err = job()
		}
	})
	c.schedule(p.diskTime.Sub(c.now), func() { p.wake(func(now mesh.Time) { onDone(now, err) }) })
}

func (p *process) ReplaceFile(name string, data []byte) error {
	p.node.writeCount++
	if p.node.diskError != nil {
		return p.node.diskError
	}
	return p.Memory.ReplaceFile(name, data)
}

func (p *process) WriteBoundFile(name string, data []byte) error {
	p.node.writeCount++
	if p.node.diskError != nil {
		return p.node.diskError
	}
	return p.Memory.WriteBoundFile(name, data)
}

// AppendFile leaves the data in the file even if it fails, as a failed fsync does.
func (p *process) AppendFile(name string, offset int, data []byte) error {
	p.node.writeCount++
	return errors.Join(p.Memory.AppendFile(name, offset, data), p.node.diskError)
}

func (n *node) isProbing(peer *node) bool {
	genesis := n.cluster.genesis
	return genesis.IsReplica(n.site) && genesis.IsReplica(peer.site) ||
		slices.Contains(genesis.HomeRelays(n.site), peer.site) || slices.Contains(n.trafficPeers, peer)
}

func (p *process) sendProbes() {
	from, version := p.node, p.plane.Config().Version
	for _, to := range from.cluster.nodes {
		if to != from && (from.isProbing(to) || to.isProbing(from)) {
			from.transmitPacket(to, nil, func(now mesh.Time, receiver *process) {
				receiver.probeTimes[from.site] = now
				receiver.plane.ObservePeerVersion(now, from.site, version)
			})
		}
	}
}

func (p *process) AppendLivePeers(now mesh.Time, sites []mesh.SiteID) []mesh.SiteID {
	for _, peer := range p.node.cluster.nodes {
		if now.Sub(p.probeTimes[peer.site]) < peerTimeout {
			sites = append(sites, peer.site)
		}
	}
	return sites
}

func (p *process) SelectControlPath(now mesh.Time, site mesh.SiteID, _ int) (mesh.Path, time.Duration, bool) {
	c := p.node.cluster
	hasRoundTrip := now.Sub(p.probeTimes[site]) < peerTimeout && !c.blocked[[2]*node{p.node, c.nodes[site-1]}]
	return mesh.Path{Site: site}, 2*c.delay + c.addedDelays[p.node] + c.addedDelays[c.nodes[site-1]], hasRoundTrip
}

func (p *process) GetMaxFeatureLevel(site mesh.SiteID) config.FeatureLevel {
	return cmp.Or(p.node.cluster.nodes[site-1].maxFeatureLevel, config.MaxFeatureLevel)
}

// ListHeardTunnels yields the tunnel between the first uplinks, which carries all packets.
func (p *process) ListHeardTunnels(site mesh.SiteID, startTime mesh.Time) iter.Seq2[mesh.Path, netip.AddrPort] {
	return func(yield func(mesh.Path, netip.AddrPort) bool) {
		if p.probeTimes[site] > startTime {
			yield(mesh.Path{Site: site}, p.plane.Config().Site(site).Uplinks[0].Endpoint)
		}
	}
}

// hasKeyOf reports whether n's version has the key that peer uses, without which the transport has no session.
func (n *node) hasKeyOf(peer *node) bool {
	return n.plane.Config().Site(peer.site).PublicKey == peer.genesis.Site(peer.site).PublicKey
}

func (n *node) transmitPacket(to *node, data []byte, onArrival func(now mesh.Time, receiver *process)) {
	c, receiver := n.cluster, to.process
	if receiver == nil || c.blocked[[2]*node{n, to}] || !n.hasKeyOf(to) || !to.hasKeyOf(n) || c.random.Float64() < c.lossRate {
		return
	}
	if c.filter != nil {
		if message, _ := wire.ParseConfigMessage(data); !c.filter(n, to, message) {
			return
		}
	}
	c.schedule(c.delay+c.addedDelays[n]+time.Duration(c.random.ExpFloat64()*float64(c.jitter)), func() {
		receiver.wake(func(now mesh.Time) { onArrival(now, receiver) })
	})
}

func (p *process) receiveMessage(now mesh.Time, from *node, data []byte) {
	p.plane.HandleMessage(now, mesh.Path{Site: from.site}, data)
}

func (p *process) SendToSite(_ mesh.Time, site mesh.SiteID, _ mesh.Urgency, message []byte) {
	from, data := p.node, slices.Clone(message)
	if len(data) > wire.MaxSinglePacketMessageSize {
		from.cluster.tb.Fatalf("unreliable message of %d bytes, expected one packet", len(data))
	}
	from.transmitPacket(from.cluster.nodes[site-1], data, func(now mesh.Time, receiver *process) {
		receiver.receiveMessage(now, from, data)
	})
}

func (p *process) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {
	p.SendBulk(now, site, &mesh.BulkTransfer{Message: message})
}

// SendBulk delivers the message again to a restarted process if the acknowledgement was lost.
func (p *process) SendBulk(_ mesh.Time, site mesh.SiteID, bulk *mesh.BulkTransfer) {
	from, to, message := p.node, p.node.cluster.nodes[site-1], bulk.Message
	var lastReceiver *process
	remainingCount := maxTransmissionCount
	var transmit func()
	transmit = func() {
		if remainingCount == 0 || from.process != p || bulk.Status() != mesh.TransferPending {
			bulk.Finish(mesh.TransferAbandoned)
			return
		}
		remainingCount--
		from.cluster.schedule(retransmissionInterval+2*from.cluster.delay, transmit)
		from.transmitPacket(to, message, func(now mesh.Time, receiver *process) {
			to.transmitPacket(from, nil, func(mesh.Time, *process) { bulk.Finish(mesh.TransferDelivered) })
			if receiver != lastReceiver {
				lastReceiver = receiver
				receiver.receiveMessage(now, from, message)
			}
		})
	}
	transmit()
}

func (*process) ServesFlows(mesh.Path) bool { return false }

func (*process) IsDown(mesh.Path) bool { return false }

func (*process) FindUnknownSender(mesh.Time) mesh.UnknownSender { return mesh.UnknownSender{} }
