package datamodel

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxBlockShift limits a block to 8 packets. The gaps within a block of that size are nearly exponential.
	maxBlockShift = 3
	// patternBits selects one of the patterns, and offsetSteps is their resolution.
	patternBits = 8
	offsetSteps = 256
	// elasticBurstPeriod is about the round trip in which TCP sends a window of packets.
	elasticBurstPeriod = 100 * time.Millisecond
)

// Spacing places packets unevenly, as independent flows do. Positions are in packet intervals. Consecutive packets form blocks,
// each of which spans as many positions as it has packets, and places them uniformly at random within that span.
// The result depends only on the fields, so a sender and a receiver agree on it without exchanging packets.
type Spacing struct {
	Seed       uint32
	BlockShift uint8 // the base 2 logarithm of a block's packet count, at most maxBlockShift
}

// pattern holds the ascending offsets of one block's packets, in units of its span divided by offsetSteps.
type pattern [1 << maxBlockShift]uint8

// patterns is indexed by Spacing.BlockShift and by a hash of the block.
var patterns = drawPatterns()

func drawPatterns() (result [maxBlockShift + 1][1 << patternBits]pattern) {
	random := rand.New(rand.NewPCG(1, 1))
	for shift := range result {
		for index := range result[shift] {
			offsets := result[shift][index][:1<<shift]
			for offsetIndex := range offsets {
				offsets[offsetIndex] = uint8(random.IntN(offsetSteps))
			}
			slices.Sort(offsets)
		}
	}
	return result
}

// selectBlockShift gives a block about one packet of each flow. With an elastic flow, it spans up to elasticBurstPeriod.
func selectBlockShift(offered demand, packetRate float64) uint8 {
	packetCount := offered.flowCount
	if offered.elasticFlowCount > 0 {
		packetCount = max(packetCount, int64(packetRate*elasticBurstPeriod.Seconds()))
	}
	return uint8(min(bits.Len64(uint64(packetCount)>>1), maxBlockShift))
}

// getOffsets returns the pattern of the block with the given index.
func (s Spacing) getOffsets(blockIndex int64) []uint8 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (uint64(blockIndex)<<32 | uint64(s.Seed)) * multiplier
	hash = (hash ^ hash>>32) * multiplier
	return patterns[s.BlockShift][hash>>(64-patternBits)][:1<<s.BlockShift]
}

func (s Spacing) getPosition(blockIndex int64, offset uint8) float64 {
	return (float64(blockIndex) + (float64(offset)+0.5)/offsetSteps) * float64(int(1)<<s.BlockShift)
}

// getPacketPosition returns the position of the packet with the given number, counted from 0.
func (s Spacing) getPacketPosition(packetNumber int64) float64 {
	blockIndex := packetNumber >> s.BlockShift
	return s.getPosition(blockIndex, s.getOffsets(blockIndex)[packetNumber-blockIndex<<s.BlockShift])
}

// countPackets returns the number of packets before position.
func (s Spacing) countPackets(position float64) int64 {
	blockIndex := int64(math.Floor(position)) >> s.BlockShift
	count := blockIndex << s.BlockShift
	for _, offset := range s.getOffsets(blockIndex) {
		if s.getPosition(blockIndex, offset) < position {
			count++
		}
	}
	return count
}

// IsValid reports whether s is within the limits of its fields.
func (s Spacing) IsValid() bool { return s.BlockShift <= maxBlockShift }
