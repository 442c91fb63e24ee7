package udp

import (
	"net/netip"
	"sync"
)

// maxSourceCount bounds one generation of a sourceTable. It exceeds the number of
// endpoints that reach one uplink of a hub with 10,000 peers.
const maxSourceCount = 1 << 16

// sourceTable maps each remote endpoint to the local address that it last sent to.
// Datagrams are recorded before they are authenticated, so the size is bounded:
// a full generation replaces the previous one. It is safe for concurrent use.
type sourceTable struct {
	mutex             sync.RWMutex
	current, previous map[netip.AddrPort]netip.Addr
	override          netip.Addr // if valid, the source for every remote endpoint of its family
}

func newSourceTable() *sourceTable {
	return &sourceTable{current: map[netip.AddrPort]netip.Addr{}}
}

// SetSource makes the sockets of a group with a sticky source send from source, wherever a remote endpoint
// reached them. An invalid source ends that. In both cases the group forgets the recorded addresses.
func (s *Socket) SetSource(source netip.Addr) {
	if t := s.sources; t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.current, t.previous, t.override = map[netip.AddrPort]netip.Addr{}, nil, source
	}
}

func (t *sourceTable) recordSources(messages []Message) {
	for index := range messages {
		if message := &messages[index]; t.lookupSource(message.Remote) != message.Local {
			t.setSource(message.Remote, message.Local)
		}
	}
}

// lookupSource returns the zero Addr if remote is unknown.
func (t *sourceTable) lookupSource(remote netip.AddrPort) netip.Addr {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.override.IsValid() && t.override.Is4() == remote.Addr().Is4() {
		return t.override
	}
	if local, ok := t.current[remote]; ok {
		return local
	}
	return t.previous[remote]
}

func (t *sourceTable) setSource(remote netip.AddrPort, local netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current) >= maxSourceCount {
		t.previous, t.current = t.current, map[netip.AddrPort]netip.Addr{}
	}
	t.current[remote] = local
}

func (t *sourceTable) deleteSource(remote netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.current, remote)
	delete(t.previous, remote)
}
