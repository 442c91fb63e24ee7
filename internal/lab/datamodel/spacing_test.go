package datamodel

import (
	"math"
	"testing"
	"time"
)

func TestGapsVaryLikeThoseOfIndependentFlows(t *testing.T) {
	const packetCount = 80_000
	for shift := range maxBlockShift + 1 {
		// By the spacings of uniform order statistics. It grows from 0.41 towards the exponential distribution's 1.
		size := float64(int(1) << shift)
		expectedStddev := math.Sqrt(2*size/(size+2) + 2*size/(size+1)/(size+1) - 1)
		spacing, squareSum := Spacing{Seed: 7, BlockShift: uint8(shift)}, 0.0
		for number := range int64(packetCount) {
			position := spacing.getPacketPosition(number)
			gap := spacing.getPacketPosition(number+1) - position
			if before, after := spacing.countPackets(position), spacing.countPackets(position+1e-6); gap < 0 || before > number || after <= number {
				t.Fatalf("shift %d, packet %d: gap %v, and counts %d and %d around it", shift, number, gap, before, after)
			}
			squareSum += (gap - 1) * (gap - 1)
		}
		if stddev := math.Sqrt(squareSum / packetCount); math.Abs(stddev/expectedStddev-1) > 0.07 {
			t.Errorf("shift %d: the gaps have a standard deviation of %.3f intervals, expected %.3f", shift, stddev, expectedStddev)
		}
	}
}

func TestChangesOfTheFlowCountNeitherLoseNorAddPackets(t *testing.T) {
	f := newFixture(t)
	const flowCount, period = 12, 70 * time.Millisecond
	var previousSent uint32
	for step := range 2 * flowCount {
		if step < flowCount {
			f.sendFromEast(uint32(step), Traffic{Rate: voiceRate})
		} else {
			f.sendFromEast(uint32(step-flowCount), Traffic{})
		}
		f.advance(period)
		sender, _ := f.readCounters(privatePath)
		if sender.Sent < previousSent {
			t.Fatalf("the sent count fell from %d to %d", previousSent, sender.Sent)
		}
		previousSent = sender.Sent
	}
	f.advance(time.Second)
	sender, receiver := f.readCounters(privatePath)
	expectedCount := flowCount * flowCount * period.Seconds() * 50
	if receiver.Received != sender.Sent || math.Abs(float64(sender.Sent)-expectedCount) > 1<<maxBlockShift {
		t.Errorf("%d packets sent and %d received, expected %v within one block", sender.Sent, receiver.Received, expectedCount)
	}
}
