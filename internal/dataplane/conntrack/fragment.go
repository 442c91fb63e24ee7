package conntrack

import (
	"bytes"
	"cmp"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// fragmentCacheSize is the number of other fragmented datagrams that may begin between two fragments of one.
	fragmentCacheSize = 4096
	// fragmentTimeout bounds the wait for a first fragment. The fragments of a datagram leave their host back to back.
	fragmentTimeout = time.Second
	// maxHeldFragmentSize limits the fragments that wait, with heldFragmentOverhead added for each. Hosts share it as they do connections.
	maxHeldFragmentSize  = 2 << 20
	heldFragmentOverhead = 256
)

// datagramKey is what the fragments of one datagram have in common.
type datagramKey struct {
	source, destination netip.Addr
	id                  uint32
	segment             mesh.SegmentID
	protocol            policy.Protocol // 0 for IPv6, whose later fragments need not name it
}

// firstFragment expires, because a host soon uses an ID again for another socket.
type firstFragment struct {
	tuple      policy.FiveTuple
	expiryTime mesh.Time
}

type heldDatagram struct {
	key        datagramKey
	fragments  [][]byte
	size       int
	expiryTime mesh.Time
}

// FragmentTracker gives each fragment from the LAN the tuple of its datagram, whatever their order. Only the first fragment has the
// ports, so a later one that precedes it waits. The zero value is empty. It is not safe for concurrent use, and must see all fragments of a datagram.
type FragmentTracker struct {
	// The tuples of recent first fragments. When the first map is full, it replaces the second.
	tuples, olderTuples map[datagramKey]firstFragment

	heldByKey  map[datagramKey]*heldDatagram
	heldQueue  []*heldDatagram // in order of expiryTime; a released one has no fragments
	heldSize   int
	sizeByHost map[netip.Addr]int
}

// FragmentResult is the outcome of FragmentTracker.ResolveFragment.
type FragmentResult struct {
	// IsResolved means that the header has the datagram's tuple. Otherwise the tracker has taken or dropped the fragment.
	IsResolved bool
	// Released holds the fragments that have waited for this first one. The caller processes them after it, like any others.
	Released [][]byte
	// DropCount is the number of fragments that this call has dropped, because their first one did not come or their host has too many.
	DropCount int
}

// ResolveFragment takes a packet with header.IsFragment. It copies a packet that has to wait.
func (f *FragmentTracker) ResolveFragment(now mesh.Time, segment mesh.SegmentID, header *ippacket.Header, packet []byte) (result FragmentResult) {
	result.DropCount = f.expireFragments(now)
	key := datagramKey{source: header.Tuple.Source.Addr(), destination: header.Tuple.Destination.Addr(), id: header.FragmentID, segment: segment}
	if key.source.Is4() {
		key.protocol = header.Tuple.Protocol
	}
	if !header.IsLaterFragment {
		if f.tuples == nil || len(f.tuples) == fragmentCacheSize {
			f.tuples, f.olderTuples = make(map[datagramKey]firstFragment), f.tuples
		}
		f.tuples[key] = firstFragment{header.Tuple, now.Add(fragmentTimeout)}
		result.IsResolved, result.Released = true, f.releaseDatagram(f.heldByKey[key])
	} else if first := cmp.Or(f.tuples[key], f.olderTuples[key]); now < first.expiryTime {
		header.Tuple, result.IsResolved = first.tuple, true
	} else if !f.holdFragment(now, key, packet) {
		result.DropCount++
	}
	return result
}

func (f *FragmentTracker) holdFragment(now mesh.Time, key datagramKey, packet []byte) bool {
	if f.sizeByHost[key.source] >= hostShareFactor*(maxHeldFragmentSize-f.heldSize) {
		return false
	}
	if f.heldByKey == nil {
		f.heldByKey, f.sizeByHost = make(map[datagramKey]*heldDatagram), make(map[netip.Addr]int)
	}
	held := f.heldByKey[key]
	if held == nil {
		held = &heldDatagram{key: key, expiryTime: now.Add(fragmentTimeout)}
		f.heldByKey[key], f.heldQueue = held, append(f.heldQueue, held)
	}
	size := len(packet) + heldFragmentOverhead
	held.fragments, held.size = append(held.fragments, bytes.Clone(packet)), held.size+size
	f.heldSize += size
	f.sizeByHost[key.source] += size
	return true
}

// releaseDatagram returns the fragments of held, which may be nil.
func (f *FragmentTracker) releaseDatagram(held *heldDatagram) (fragments [][]byte) {
	if held == nil || held.fragments == nil {
		return nil
	}
	delete(f.heldByKey, held.key)
	f.heldSize -= held.size
	if f.sizeByHost[held.key.source] -= held.size; f.sizeByHost[held.key.source] == 0 {
		delete(f.sizeByHost, held.key.source)
	}
	fragments, held.fragments = held.fragments, nil
	return fragments
}

func (f *FragmentTracker) expireFragments(now mesh.Time) (dropCount int) {
	for ; len(f.heldQueue) > 0 && (f.heldQueue[0].fragments == nil || now >= f.heldQueue[0].expiryTime); f.heldQueue = f.heldQueue[1:] {
		dropCount += len(f.releaseDatagram(f.heldQueue[0]))
		f.heldQueue[0] = nil
	}
	return dropCount
}
