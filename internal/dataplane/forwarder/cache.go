package forwarder

import (
	"cmp"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// flowCache maps tuples, with the local address as source, to paths. It is safe for concurrent use.
type flowCache struct {
	mutex  sync.Mutex           // guards hosts, and serializes the writers of shards
	hosts  map[netip.Addr]*host // those with entries
	quotas quotas
	shards [cacheShardCount]cacheShard
}

// cacheShardCount spreads the look-ups of all cores, each of which writes to a lock, over many cache lines.
const cacheShardCount = 256

type cacheShard struct {
	mutex   sync.RWMutex
	entries map[flow.TupleKey]*entry
	_       cpu.CacheLinePad
}

// entry is the data plane's state of one flow.
type entry struct {
	key   flow.TupleKey
	owner *host // sent the first packet
	firstPacket
	isSuccessor bool // its first packet replaced the entry of an earlier flow with key

	mutex sync.Mutex
	forwardingState
	// otherSender is a site other than that of path from which a packet came since the last visit, or 0.
	otherSender    mesh.SiteID
	queriedSite    mesh.SiteID // may answer a query for the flow's origin
	policyID       policy.ID   // of the flow that it follows
	heldPackets    [][]byte    // while not empty, later packets queue behind them
	activity       activity
	copies         *flowCopies  // nil until a packet is duplicated
	announcedCount atomic.Int32 // see maxAnnouncedCount

	control entryControl // used only by the core's goroutine
}

func (e *entry) isTCP() bool { return policy.Protocol(e.key.Protocol) == policy.ProtocolTCP }

// forwardingState determines how the packets of a flow are sent. Only the core's goroutine changes it.
type forwardingState struct {
	forwardingPaths
	label     flowLabel
	isRefused bool
	isDenied  bool // by a policy; it overrides path
	// needsReset marks a connection that is denied because neither gateway knows its initiator. Its host would otherwise wait for minutes.
	needsReset bool
}

// forwardingPaths is the flow table's decision or, until a remote site's binding arrives, what its first packet showed of it.
type forwardingPaths struct {
	path     mesh.Path // zero while a decision is pending and after a refusal
	copyPath mesh.Path // the second path; zero if there is none or it is paused
}

// firstPacket is what the classifier needs of a flow's first packet, and its verdict.
// The core's goroutine may correct initiator, isOriginKnown and doubt, under the mutex of the entry.
type firstPacket struct {
	initiator     mesh.SiteID // opened the flow if isOriginKnown, and is otherwise the best guess
	tcpSequence   uint32
	isOriginKnown bool
	doubt         originDoubt // doubtNone if isOriginKnown
	isOpening     bool        // see ippacket.Header
	dscp          policy.DSCP
	isMidstream   bool // it was TCP, and not the first SYN
	isCritical    bool
	priority      int
	wasDenied     bool
}

// activity summarizes the packets of a flow.
type activity struct {
	sentBytes, receivedBytes uint64
	isClosing                bool // a TCP FIN or RST followed the last SYN
	local, remote            tcpEndpoint
}

// tcpEndpoint summarizes the segments of one host.
type tcpEndpoint struct {
	flags                        ippacket.TCPFlags // of all of them
	nextSequence, acknowledgment uint32            // of the last
}

// hasEnded reports whether a TCP connection was reset, or closed in both directions.
func (a *activity) hasEnded() bool {
	return (a.local.flags|a.remote.flags)&ippacket.FlagRST != 0 && a.isClosing || a.local.flags&a.remote.flags&ippacket.FlagFIN != 0
}

// isEstablished applies to a TCP connection.
func (a *activity) isEstablished() bool { return a.receivedBytes > 0 && !a.isClosing }

// classify returns the activity of a flow that has had no packet for silence.
func (a *activity) classify(silence time.Duration) flow.Activity {
	const minSilence = 5 * time.Second // exceeds the pauses of a call, and TCP's first retransmission timeouts
	switch {
	case a.isClosing && silence > 0:
		return flow.ActivityFinished
	case silence >= minSilence:
		return flow.ActivitySilent
	}
	return flow.ActivitySending
}

// recordSegmentLocked notes the TCP header of a packet that sender describes, and reports whether it completes the handshake.
func (e *entry) recordSegmentLocked(header *ippacket.Header, sender, receiver *tcpEndpoint) (isHandshake bool) {
	flags := header.TCPFlags
	isUnacknowledged := e.isOpening && (sender.flags|receiver.flags)&ippacket.FlagACK == 0
	if flags&ippacket.FlagRST == 0 {
		sender.nextSequence = header.TCPNextSequence
		if flags&ippacket.FlagACK != 0 {
			sender.acknowledgment = header.TCPAcknowledgment
		}
	} else if !isUnacknowledged && !isResetInSequence(header.TCPSequence, sender, receiver) {
		return false
	}
	sender.flags |= flags
	if flags&(ippacket.FlagSYN|ippacket.FlagFIN|ippacket.FlagRST) != 0 {
		e.activity.isClosing = flags&ippacket.FlagSYN == 0
	}
	return isUnacknowledged && flags&(ippacket.FlagACK|ippacket.FlagRST) == ippacket.FlagACK
}

// isResetInSequence reports whether the receiver would accept a RST with sequence. It ignores or challenges any other (RFC 5961).
func isResetInSequence(sequence uint32, sender, receiver *tcpEndpoint) bool {
	return sender.flags != 0 && sequence == sender.nextSequence || receiver.flags&ippacket.FlagACK != 0 && sequence == receiver.acknowledgment
}

func newFlowCache(maxEntryCount int) *flowCache {
	cache := &flowCache{hosts: make(map[netip.Addr]*host)}
	for index := range cache.shards {
		cache.shards[index].entries = make(map[flow.TupleKey]*entry)
	}
	cache.quotas.limits = [resourceCount]int64{
		resourceEntries: int64(maxEntryCount), resourceNewEntries: maxNewEntryCount, resourceHeldBytes: maxHeldSize,
	}
	return cache
}

func (c *flowCache) findEntry(tuple policy.FiveTuple) *entry {
	return c.findKey(flow.NewTupleKey(tuple))
}

func (c *flowCache) findKey(key flow.TupleKey) *entry {
	shard := c.selectShard(&key)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	return shard.entries[key]
}

// selectShard needs no good hash: flows that share a shard are only slower to find.
func (c *flowCache) selectShard(key *flow.TupleKey) *cacheShard {
	return &c.shards[(key.SourcePort+key.DestinationPort+uint16(key.Source[15])+61*uint16(key.Destination[14]))%cacheShardCount]
}

// storeLocked sets the entry for key, or removes it if e is nil.
func (c *flowCache) storeLocked(key flow.TupleKey, e *entry) {
	shard := c.selectShard(&key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e == nil {
		delete(shard.entries, key)
	} else {
		shard.entries[key] = e
	}
}

// checkAdmissionLocked returns why the host at address may not open a flow now, if it may not.
func (c *flowCache) checkAdmissionLocked(address netip.Addr, isCritical bool) (cause DropCause, isAdmitted bool) {
	owner := c.hosts[address]
	if !c.quotas.hasRoom(resourceEntries, owner, isCritical) {
		return DropTableFull, false
	}
	return DropQueueFull, c.quotas.hasRoom(resourceNewEntries, owner, isCritical)
}

// addEntry returns the entry with key, and creates it if there is none but replaced, which may be nil, and the host at address is
// within its quotas. Otherwise it returns nil and the cause, and allocates nothing, so a flood is cheap to refuse.
func (c *flowCache) addEntry(
	key flow.TupleKey, address netip.Addr, first firstPacket, paths forwardingPaths, replaced *entry,
) (e *entry, isNew bool, cause DropCause) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.findKey(key); existing != nil && existing != replaced {
		return existing, false, 0
	}
	if cause, isAdmitted := c.checkAdmissionLocked(address, first.isCritical); !isAdmitted {
		return nil, false, cause
	}
	if c.hosts[address] == nil {
		c.hosts[address] = &host{address: address}
	}
	e = &entry{key: key, owner: c.hosts[address], firstPacket: first, isSuccessor: replaced != nil}
	e.forwardingState = forwardingState{forwardingPaths: paths, label: newFlowLabel(key.FiveTuple(), first.priority), isDenied: first.wasDenied}
	c.storeLocked(key, e)
	c.quotas.addUsage(resourceEntries, e.owner, 1)
	c.quotas.addUsage(resourceNewEntries, e.owner, 1)
	return e, true, 0
}

func (c *flowCache) deleteEntry(e *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isReplaced(e) {
		c.storeLocked(e.key, nil)
	}
	c.quotas.addUsage(resourceEntries, e.owner, -1)
	if e.owner.usage[resourceEntries].Load() == 0 {
		delete(c.hosts, e.owner.address)
	}
}

// isReplaced is also true for a deleted entry.
func (c *flowCache) isReplaced(e *entry) bool { return c.findKey(e.key) != e }

func (c *flowCache) countEntries() int { return int(c.quotas.usage[resourceEntries].Load()) }

// ensureEntry returns the entry for tuple. A new entry starts with path and is passed to Advance.
// If the sender of the packet with header may not open one, it counts a drop and returns nil.
func (f *Forwarder) ensureEntry(active *rib.Table, tuple policy.FiveTuple, header *ippacket.Header, paths forwardingPaths) *entry {
	key, sender := flow.NewTupleKey(tuple), cmp.Or(paths.path.Site, f.options.Site)
	existing, isNewFlow := f.cache.findKey(key), true
	if existing != nil {
		if !header.IsOpening {
			return existing
		}
		var isRepetition bool
		if isRepetition, isNewFlow = f.matchOpening(existing, header, sender); isRepetition {
			return existing
		}
	}
	first := f.classifyPacket(active, key, header, sender)
	if existing != nil && first.wasDenied { // An opening packet must not pass as a reply.
		f.countDrop(DropDenied)
		return nil
	} else if !isNewFlow {
		return existing
	}
	e, isNew, cause := f.cache.addEntry(key, header.Tuple.Source.Addr(), first, paths, existing)
	if e == nil {
		f.countDrop(cause)
	}
	if isNew && f.newEntries.pushHostItem(e, e.owner, e.isCritical) {
		f.options.Wake()
	}
	return e
}

// classifyPacket judges the flow with key by a packet with header from sender.
func (f *Forwarder) classifyPacket(active *rib.Table, key flow.TupleKey, header *ippacket.Header, sender mesh.SiteID) firstPacket {
	first := firstPacket{
		initiator: sender, isOriginKnown: header.IsOpening, isOpening: header.IsOpening, tcpSequence: header.TCPSequence,
		dscp: header.DSCP, isMidstream: header.Tuple.Protocol == policy.ProtocolTCP && !header.IsOpening,
	}
	if first.isMidstream {
		if initiator := f.connections.findInitiator(key); initiator != 0 {
			first.initiator, first.isOriginKnown = initiator, true
		}
	}
	tuple := f.orientTuple(key, first.initiator)
	first.wasDenied = first.isDeniedBy(active, tuple)
	selected := first.selectPolicy(active, tuple)
	first.priority, first.isCritical = selected.Priority, !first.wasDenied && selected.IsCritical()
	return first
}

// orientTuple returns the tuple of key with its source at initiator.
func (f *Forwarder) orientTuple(key flow.TupleKey, initiator mesh.SiteID) policy.FiveTuple {
	if initiator == f.options.Site {
		return key.FiveTuple()
	}
	return key.FiveTuple().Reverse()
}

// matchOpening compares e with an opening packet from sender that has its tuple. If neither result is true, both hosts have opened the flow.
func (f *Forwarder) matchOpening(e *entry, header *ippacket.Header, sender mesh.SiteID) (isRepetition, isNewFlow bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isSameHost := (e.initiator == f.options.Site) == (sender == f.options.Site)
	if isSameHost && (!e.isTCP() || e.isOpening && e.tcpSequence == header.TCPSequence) {
		return true, false
	}
	return false, e.isDenied || e.isTCP() && (isSameHost || e.activity.isClosing || !e.isOpening)
}

// selectPolicy classifies tuple. The server of an unknown connection may send first, so then the reverse tuple is tried too.
func (p firstPacket) selectPolicy(active *rib.Table, tuple policy.FiveTuple) *policy.Policy {
	selected := active.Classify(p.initiator, tuple, p.dscp)
	if p.isOriginInDoubt() && selected == active.Policies.Default() {
		responder, _ := active.LookupDestination(tuple.Destination.Addr())
		if reverse := active.Classify(responder.Site, tuple.Reverse(), p.dscp); !reverse.Denies {
			return reverse
		}
	}
	return selected
}
