package datapath

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// SessionCounters is what the next process needs to continue a session without repeating a nonce or accepting a packet again.
// Later releases decode it, so its fields keep their names and types.
type SessionCounters struct {
	KeyUsage     uint64
	SentSequence uint32
	// ReceivedSequence is the highest that the duplicate filter has accepted, if HasReceivedSequence.
	ReceivedSequence    duplicate.Sequence
	HasReceivedSequence bool
	Streams             []StreamCounters
}

// StreamCounters holds the lowest unused counter of a stream in each direction.
type StreamCounters struct {
	Path                   mesh.Path
	PacketType             wire.PacketType
	DSCP                   policy.DSCP
	Urgency                mesh.Urgency
	NextSent, NextReceived uint64
	// NextNonce follows from the other fields. If it does not, another release encodes them differently, and the session sends nothing.
	NextNonce wire.Nonce
}

func (c *StreamCounters) computeNextNonce() wire.Nonce {
	counter := uint32(c.DSCP)<<classCounterBits | uint32(min(c.NextSent, counterLimit-1))
	return newNonce(wire.SessionHeader{PacketHeader: wire.PacketHeader{Type: c.PacketType, Urgency: c.Urgency}, Counter: counter}, c.Path)
}

// ExportCounters returns the counters of each site's session for sending. No Sealer or Opener may be used meanwhile or afterwards.
func (c *Codec) ExportCounters() map[mesh.SiteID]*SessionCounters {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	countersBySite := make(map[mesh.SiteID]*SessionCounters, len(c.peers))
	for site, p := range c.peers {
		if p.state.Current == nil {
			continue
		}
		s := p.findSession(p.state.Current.ReceiveKeyID)
		counters := &SessionCounters{KeyUsage: s.keyUsage.Load(), SentSequence: c.sequences[site].Load()}
		counters.ReceivedSequence, counters.HasReceivedSequence = s.duplicates.GetHighest()
		for key, stream := range s.streams {
			exported := StreamCounters{
				Path: key.path, PacketType: key.packetType, DSCP: key.dscp, Urgency: key.urgency,
				NextSent: stream.numbering.sentCount.Load() - stream.sentBase, NextReceived: stream.nextReceived,
			}
			exported.NextNonce = exported.computeNextNonce()
			counters.Streams = append(counters.Streams, exported)
		}
		countersBySite[site] = counters
	}
	return countersBySite
}

// InheritCounters takes ownership of countersBySite. It must precede the SetPeerState of each inherited session.
func (c *Codec) InheritCounters(countersBySite map[mesh.SiteID]*SessionCounters) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inheritedCounters = countersBySite
}

// restoreCountersLocked continues the counters of s, which is inherited. Each set serves once, and a session without one sends nothing.
func (c *Codec) restoreCountersLocked(site mesh.SiteID, s *session) {
	counters := c.inheritedCounters[site]
	if counters == nil || counters.KeyUsage > 0 && len(counters.Streams) == 0 {
		s.keyUsage.Store(maxKeyUsage)
		return
	}
	delete(c.inheritedCounters, site)
	s.keyUsage.Store(counters.KeyUsage)
	c.sequences[site] = new(atomic.Uint32)
	c.sequences[site].Store(counters.SentSequence)
	if counters.HasReceivedSequence {
		s.duplicates.RefuseThrough(counters.ReceivedSequence)
	}
	for _, saved := range counters.Streams {
		key := streamKey{path: saved.Path, packetType: saved.PacketType, dscp: saved.DSCP, urgency: saved.Urgency}
		if s.streams[key] != nil || saved.computeNextNonce() != saved.NextNonce {
			s.keyUsage.Store(maxKeyUsage)
			continue
		}
		restored := s.newStream(key)
		restored.numbering.sentCount.Store(restored.sentBase + saved.NextSent)
		restored.minReceived, restored.nextReceived = saved.NextReceived, saved.NextReceived
		s.streams[key] = restored
	}
}
