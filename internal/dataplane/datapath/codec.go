// Package datapath encrypts, decrypts and relays data packets outside the routing
// core, with the sessions and endpoints that the transport publishes.
//
//	direct:  session header (9), send time (4), encrypted payload, tag (16)
//	relayed: session header (9), relay leg (4), direct packet, tag (16)
//
// The outer tag of a relayed packet authenticates one leg. It encrypts nothing, because the inner packet is already encrypted.
// The upper four bits of the relay leg's last byte are the packet's priority plus 1, or 0 for the default priority.
// For a copy, whose priority is at least 2, they are its priority plus 7.
// The send time is the sender's mesh.Time in microseconds modulo 2^32. A relay leaves it unchanged.
package datapath

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	timestampSize    = 4
	directHeaderSize = wire.SessionHeaderSize + timestampSize
	directOverhead   = directHeaderSize + wire.TagSize
	legOverhead      = wire.SessionHeaderSize + wire.RelayLegSize + wire.TagSize

	legPriorityShift = 4
	legCopyOffset    = 7
)

// Codec holds the data plane's view of all sessions. It is safe for concurrent use.
type Codec struct {
	site mesh.SiteID
	// generation counts the calls of SetPeerState, which invalidate what an Opener has looked up.
	generation atomic.Uint64
	_          cpu.CacheLinePad

	mutex      sync.RWMutex // guards the fields below, and every peer and session
	peers      map[mesh.SiteID]*peer
	rekeySites []mesh.SiteID
	// sequences outlast the sessions with a site, because its duplicate.Filter may.
	sequences map[mesh.SiteID]*atomic.Uint32
	// lastProcesses holds that of the last session for sending to each site. The site may
	// keep its counters when the local sessions expire, and would not count packets that are numbered from 0 again.
	lastProcesses map[mesh.SiteID]*peerProcess
	// inheritedCounters holds those of the previous process until their sessions are published.
	inheritedCounters map[mesh.SiteID]*SessionCounters
}

type peer struct {
	state    *transport.PeerState
	sessions []*session
}

// session holds the streams of one set of keys for as long as the transport publishes those keys, so no nonce is used twice.
type session struct {
	keys    *transport.SessionKeys
	streams map[streamKey]*stream
	*peerProcess

	keyUsage         atomic.Uint64 // of the key for sending, in keyUsageUnit
	isRekeyRequested atomic.Bool
}

// peerProcess is shared by the sessions with one process of the peer.
type peerProcess struct {
	bootNonce  uint64
	paths      map[mesh.Path]*pathState
	duplicates duplicate.Filter
}

// pathState is what outlasts a key rotation.
type pathState struct {
	counters pathCounters
	mtu      pmtu.Path
	marks    marking.Validator
	ecn      marking.ECNMonitor
	relayed  pathCounters // of the packets that the remote site relays on this tunnel; only their classes are read
}

// NewCodec returns a Codec for the local site, with no sessions.
func NewCodec(site mesh.SiteID) *Codec {
	return &Codec{
		site: site, peers: make(map[mesh.SiteID]*peer), sequences: make(map[mesh.SiteID]*atomic.Uint32),
		lastProcesses: make(map[mesh.SiteID]*peerProcess),
	}
}

// SetPeerState is a transport.PeerObserver.
func (c *Codec) SetPeerState(site mesh.SiteID, state *transport.PeerState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation.Add(1)
	if len(state.Sessions) == 0 {
		delete(c.peers, site)
		return
	}
	p := c.peers[site]
	if p == nil {
		p = new(peer)
		c.peers[site] = p
	}
	if c.sequences[site] == nil {
		c.sequences[site] = new(atomic.Uint32)
	}
	p.state = state
	sessions := make([]*session, len(state.Sessions))
	for index, keys := range state.Sessions {
		s := p.findSession(keys.ReceiveKeyID)
		if s == nil || s.keys != keys {
			s = &session{keys: keys, streams: make(map[streamKey]*stream)}
			s.peerProcess = selectProcess(slices.Concat(p.sessions, sessions[:index]), c.lastProcesses[site], keys.PeerBootNonce)
			if keys.IsInherited {
				c.restoreCountersLocked(site, s)
			}
		}
		sessions[index] = s
	}
	p.sessions = sessions
	if state.Current != nil && !state.Current.IsInherited { // The peer counts from 0 for this process.
		c.lastProcesses[site] = p.findSession(state.Current.ReceiveKeyID).peerProcess
	}
}

// selectProcess returns the shared state for a new session. Its counters start from 0 if the peer has restarted, as its own do.
func selectProcess(sessions []*session, last *peerProcess, bootNonce uint64) *peerProcess {
	for _, s := range sessions {
		if s.keys.PeerBootNonce == bootNonce {
			return s.peerProcess
		}
	}
	if last != nil && last.bootNonce == bootNonce {
		return last
	}
	return &peerProcess{bootNonce: bootNonce, paths: make(map[mesh.Path]*pathState)}
}

// TakeSequence numbers a packet that is sent twice to site, and returns the Route.PeerBootNonce for both. That is 0 without a session.
func (c *Codec) TakeSequence(site mesh.SiteID) (sequence duplicate.Sequence, peerBootNonce uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if counter := c.sequences[site]; counter != nil {
		sequence = duplicate.Sequence(counter.Add(1))
	}
	if p := c.peers[site]; p != nil && p.state.Current != nil {
		peerBootNonce = p.state.Current.PeerBootNonce
	}
	return sequence, peerBootNonce
}

// ReadCounters returns the packet counts and delay sums of path. They exclude packets that the local site relays.
func (c *Codec) ReadCounters(path mesh.Path) mesh.DataCounters {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if process := c.lastProcesses[path.Site]; process != nil {
		if state := process.paths[path]; state != nil {
			return state.counters.readCounters()
		}
	}
	return mesh.DataCounters{}
}

// GetPathMTU returns the discovery state of path, or nil if there is no session with its site.
func (c *Codec) GetPathMTU(path mesh.Path) *pmtu.Path {
	if found := c.getSendStream(path, wire.PacketData, mesh.Routine); found != nil {
		return &found.state.mtu
	}
	return nil
}

// getSendStream returns a stream of the session for sending, or nil if there is none.
func (c *Codec) getSendStream(path mesh.Path, packetType wire.PacketType, urgency mesh.Urgency) *stream {
	current := c.getSendSession(path.Site)
	if current == nil {
		return nil
	}
	return c.ensureStream(current, streamKey{path: path, packetType: packetType, urgency: urgency})
}

func (c *Codec) getSendSession(site mesh.SiteID) *session {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if p := c.peers[site]; p != nil && p.state.Current != nil {
		return p.findSession(p.state.Current.ReceiveKeyID)
	}
	return nil
}

// TakeRekeyRequests returns, once, the sites whose sessions have used half of their key's limit or of a stream's counters.
func (c *Codec) TakeRekeyRequests() []mesh.SiteID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sites := c.rekeySites
	c.rekeySites = nil
	return sites
}

func (c *Codec) requestRekey(site mesh.SiteID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rekeySites = append(c.rekeySites, site)
}

// getPeerState returns nil if there is no session with site.
func (c *Codec) getPeerState(site mesh.SiteID) *transport.PeerState {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if p := c.peers[site]; p != nil {
		return p.state
	}
	return nil
}

// findSession returns the session that receives with keyID, or nil. p may be nil.
func (p *peer) findSession(keyID uint8) *session {
	if p != nil {
		for _, s := range p.sessions {
			if s.keys.ReceiveKeyID == keyID {
				return s
			}
		}
	}
	return nil
}

// findReceiveStream returns the session of a packet on path, the key of its stream, and that stream. Each is nil if it does not exist.
func (c *Codec) findReceiveStream(path mesh.Path, header wire.SessionHeader) (*session, streamKey, *stream) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	s := c.peers[path.Site].findSession(header.KeyID)
	if s == nil {
		return nil, streamKey{}, nil
	}
	key := newReceiveKey(path, header)
	return s, key, s.streams[key]
}

func (c *Codec) ensureStream(s *session, key streamKey) *stream {
	c.mutex.RLock()
	found := s.streams[key]
	c.mutex.RUnlock()
	if found != nil {
		return found
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.streams[key] == nil {
		s.streams[key] = s.newStream(key)
	}
	return s.streams[key]
}

func (s *session) ensurePath(path mesh.Path) *pathState {
	if s.paths[path] == nil {
		s.paths[path] = new(pathState)
	}
	return s.paths[path]
}
