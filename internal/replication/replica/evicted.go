package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// A filter has up to 256 blocks, so 1 MiB. It matches 1 in 200,000 other IDs after 100,000 evictions, and 1 in 50 after a million.
	filterBlockSize = 4096
	filterHashCount = 4
)

// newEvictedReply makes the outcome unknown.
func newEvictedReply() wire.ReplicaReply {
	const reason = "the replicas no longer keep the outcome of an edit with this ID, and will not apply it again; " +
		"check the configuration, and make a new edit if necessary"
	return wire.ReplicaReply{Code: wire.ReplyUnavailable, Reason: reason}
}

// idFilter is a Bloom filter of the edit IDs whose outcomes were dropped, in blocks that the ID's hash selects.
// The map and its blocks are replaced, never modified.
type idFilter map[uint8]*[filterBlockSize]byte

func locateID(id config.EditID) (blockIndex uint8, bitIndexes [filterHashCount]uint16) {
	digest := sha256.Sum256([]byte(id))
	for index := range bitIndexes {
		bitIndexes[index] = binary.BigEndian.Uint16(digest[1+2*index:]) % (8 * filterBlockSize)
	}
	return digest[0], bitIndexes
}

func (f idFilter) withID(id config.EditID) idFilter {
	blockIndex, bitIndexes := locateID(id)
	var block [filterBlockSize]byte
	if f[blockIndex] != nil {
		block = *f[blockIndex]
	}
	for _, bitIndex := range bitIndexes {
		block[bitIndex/8] |= 1 << (bitIndex % 8)
	}
	next := make(idFilter, len(f)+1)
	maps.Copy(next, f)
	next[blockIndex] = &block
	return next
}

func (f idFilter) mayContain(id config.EditID) bool {
	blockIndex, bitIndexes := locateID(id)
	for _, bitIndex := range bitIndexes {
		if f[blockIndex] == nil || f[blockIndex][bitIndex/8]&(1<<(bitIndex%8)) == 0 {
			return false
		}
	}
	return id != "" // which no edit has, and which a read of the newest version looks up
}
