package uplink

import "pathmesh.example/pathmesh/internal/mesh"

// maxPrefetchCount exceeds the datagrams that a branch receives in a tick.
const maxPrefetchCount = 32

// SetPrefetcher makes ReceiveDatagrams pass the payloads of its first datagrams to prefetch before it handles any.
// prefetch must not retain them. SetPrefetcher must precede the first call of ReceiveDatagrams.
func (s *SocketSet) SetPrefetcher(prefetch func([]mesh.Datagram)) { s.prefetch = prefetch }

// prefetchPendingLocked releases receiveMutex during the call of the prefetcher, as ReceiveDatagrams does for its handler.
func (s *SocketSet) prefetchPendingLocked() {
	if s.prefetch == nil {
		return
	}
	datagrams := s.prefetched[:0]
	for _, queue := range s.queues {
		for index := range min(len(queue.pending), cap(datagrams)-len(datagrams)) {
			datagrams = append(datagrams, mesh.Datagram{Payload: queue.pending[index].Payload})
		}
	}
	if len(datagrams) > 0 {
		s.receiveMutex.Unlock()
		defer s.receiveMutex.Lock()
		s.prefetch(datagrams)
	}
}
