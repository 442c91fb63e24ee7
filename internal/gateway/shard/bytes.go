package shard

import "pathmesh.example/pathmesh/internal/mesh"

func (s *Shard) countBytes(datagram *mesh.Datagram) {
	s.controlBytes[datagram.Uplink] += int64(len(datagram.Payload) + mesh.GetHeadersSize(datagram.Remote))
}

// TakeControlBytes returns the bytes that each uplink has sent and received since the previous call, with IP headers.
func (s *Set) TakeControlBytes() (total [mesh.MaxUplinks]int64) {
	for shard := range s.lockEach {
		for index, byteCount := range shard.controlBytes {
			total[index] += byteCount
		}
		clear(shard.controlBytes[:])
	}
	return total
}
