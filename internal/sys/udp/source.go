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
}

func newSourceTable() *sourceTable {
	return &sourceTable{current: map[netip.AddrPort]netip.Addr{}}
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
