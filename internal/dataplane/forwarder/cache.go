package forwarder

import (
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// flowCache maps tuples, with the local address as source, to paths. It is safe for concurrent use.
type flowCache struct {
	mutex    sync.RWMutex
	entries  map[flow.TupleKey]*entry
	heldSize atomic.Int64 // the bytes in all entries' heldPackets
}

// entry is the data plane's state of one flow.
type entry struct {
	key flow.TupleKey
	// What the classifier needs of the first packet.
	dscp        policy.DSCP
	isMidstream bool // it was TCP, and not a SYN

	mutex sync.Mutex
	// path is the flow table's decision. Until a remote site's binding arrives, it is the
	// path of that site's first packet. It is zero while a decision is pending and after a refusal.
	path        mesh.Path
	isRefused   bool
	heldPackets [][]byte // while not empty, later packets queue behind them
	activity    activity

	control entryControl // used only by the core's goroutine
}

// activity summarizes the packets of a flow.
type activity struct {
	sentBytes, receivedBytes uint64
	isClosing                bool // a TCP FIN or RST followed the last SYN
}

func (a *activity) recordFlags(flags ippacket.TCPFlags) {
	if flags&(ippacket.FlagSYN|ippacket.FlagFIN|ippacket.FlagRST) != 0 {
		a.isClosing = flags&ippacket.FlagSYN == 0
	}
}

func (c *flowCache) findEntry(tuple policy.FiveTuple) *entry {
	return c.findKey(flow.NewTupleKey(tuple))
}

func (c *flowCache) findKey(key flow.TupleKey) *entry {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.entries[key]
}

// addEntry returns the entry with the key of candidate. If there is none, that is candidate, or nil if the cache has maxCount entries.
func (c *flowCache) addEntry(candidate *entry, maxCount int) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.entries[candidate.key]; existing != nil || len(c.entries) >= maxCount {
		return existing
	}
	if c.entries == nil {
		c.entries = make(map[flow.TupleKey]*entry)
	}
	c.entries[candidate.key] = candidate
	return candidate
}

func (c *flowCache) deleteEntry(e *entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, e.key)
}

func (c *flowCache) countEntries() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.entries)
}

// ensureEntry returns the entry for tuple, or nil if the cache is full. A new entry starts with path and is passed to Advance.
func (f *Forwarder) ensureEntry(active *config.Config, tuple policy.FiveTuple, header *ippacket.Header, path mesh.Path) *entry {
	if existing := f.cache.findEntry(tuple); existing != nil {
		return existing
	}
	isMidstream := tuple.Protocol == policy.ProtocolTCP && header.TCPFlags&ippacket.FlagSYN == 0
	candidate := &entry{key: flow.NewTupleKey(tuple), dscp: header.DSCP, isMidstream: isMidstream, path: path}
	// The last eighth is reserved, so that a port scan cannot lock out critical flows.
	maxCount := f.options.MaxFlows
	if !candidate.selectPolicy(active, header.Tuple).IsCritical() {
		maxCount -= maxCount / 8
	}
	e := f.cache.addEntry(candidate, maxCount)
	if e == candidate && f.newEntries.pushEntry(e) {
		f.options.Wake()
	}
	return e
}

// selectPolicy classifies tuple. When an idle connection resumes, its server may send first, so then the reverse tuple is tried too.
func (e *entry) selectPolicy(active *config.Config, tuple policy.FiveTuple) *policy.Policy {
	selected := active.Policies.Classify(tuple, e.dscp)
	if e.isMidstream && selected == active.Policies.Default() {
		return active.Policies.Classify(tuple.Reverse(), e.dscp)
	}
	return selected
}

// entryQueue passes entries between goroutines without blocking the sender.
type entryQueue struct {
	mutex   sync.Mutex
	entries []*entry
}

// pushEntry reports whether the queue was empty, in which case the receiver must be woken.
func (q *entryQueue) pushEntry(e *entry) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, e)
	return len(q.entries) == 1
}

// takeEntries removes up to maxCount of the oldest entries. The receiver is not woken for those that remain.
func (q *entryQueue) takeEntries(maxCount int) (entries []*entry, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) > maxCount {
		entries, q.entries = q.entries[:maxCount], q.entries[maxCount:]
		return entries, true
	}
	entries, q.entries = q.entries, nil
	return entries, false
}
