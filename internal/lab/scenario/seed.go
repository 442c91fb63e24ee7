package scenario

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// DeriveSeed returns 32 bytes that depend only on the scenario's seed, purpose and index.
// Each use of randomness has its own purpose, so that adding an event or a traffic
// class to a file changes no other draw.
func (s *Scenario) DeriveSeed(purpose string, index int) [32]byte {
	input := binary.BigEndian.AppendUint64(nil, s.Seed)
	input = binary.BigEndian.AppendUint64(input, uint64(index))
	return sha256.Sum256(append(input, purpose...))
}

// NewRandom returns a generator seeded by DeriveSeed(purpose, index).
func (s *Scenario) NewRandom(purpose string, index int) *rand.Rand {
	seed := s.DeriveSeed(purpose, index)
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
}

// drawZipfWeights returns the weights 1/rank^exponent in random order, normalized to a mean of 1.
func drawZipfWeights(random *rand.Rand, count int, exponent float64) []float64 {
	weights := make([]float64, count)
	sum := 0.0
	for index, rank := range random.Perm(count) {
		weights[index] = math.Pow(float64(rank+1), -exponent)
		sum += weights[index]
	}
	for index := range weights {
		weights[index] *= float64(count) / sum
	}
	return weights
}

// drawInteger returns a uniform integer from low to high, both included.
func drawInteger(random *rand.Rand, low, high int) int { return low + random.IntN(high-low+1) }
