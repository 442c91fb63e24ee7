package conntrack

import (
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func newFragment(tuple policy.FiveTuple, id, offset uint16) []byte {
	return ippackettest.MarkFragment(ippackettest.NewPacket(tuple, 0, ippackettest.NewSegment(tuple, 0, make([]byte, 1004)...)), id, offset)
}

// resolveFragments returns the tuples of the fragments that packet lets pass, and the number of dropped ones.
func resolveFragments(tracker *FragmentTracker, now mesh.Time, packet []byte) (tuples []policy.FiveTuple, dropCount int) {
	var header ippacket.Header
	header.Parse(packet)
	result := tracker.ResolveFragment(now, mesh.DefaultSegment, &header, packet)
	if result.IsResolved {
		tuples = append(tuples, header.Tuple)
	}
	for _, released := range result.Released {
		more, _ := resolveFragments(tracker, now, released)
		tuples = append(tuples, more...)
	}
	return tuples, result.DropCount
}

func TestFragmentsGetTheTupleOfTheirDatagramInAnyOrder(t *testing.T) {
	const datagramCount, fragmentCount = 5, 4
	for seed := range uint64(50) {
		var tracker FragmentTracker
		countByTuple := make(map[policy.FiveTuple]int)
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(datagramCount * fragmentCount) {
			id := index / fragmentCount
			tuples, _ := resolveFragments(&tracker, 1, newFragment(newNumberedTuple(2, id), uint16(id), uint16(index%fragmentCount*1024)))
			for _, tuple := range tuples {
				countByTuple[tuple]++
			}
		}
		for id := range datagramCount {
			if count := countByTuple[newNumberedTuple(2, id)]; count != fragmentCount || tracker.heldSize != 0 {
				t.Fatalf("seed %d: datagram %d has %d fragments and %d bytes wait, expected %d and 0", seed, id, count, tracker.heldSize, fragmentCount)
			}
		}
	}
}

func TestEarlyFragmentDoesNotTakeTheTupleOfAnOldDatagram(t *testing.T) {
	var tracker FragmentTracker
	resolveFragments(&tracker, 1, newFragment(newNumberedTuple(2, 1), 7, 0))
	if tuples, _ := resolveFragments(&tracker, mesh.Time(1).Add(fragmentTimeout), newFragment(newNumberedTuple(2, 2), 7, 1024)); len(tuples) != 0 {
		t.Errorf("the fragment passed with %v, expected it to wait for its own first one", tuples)
	}
}

func TestFragmentsWithoutAFirstOneCostOnlyTheirHost(t *testing.T) {
	const floodCount = 5000
	var tracker FragmentTracker
	dropCount := 0
	for id := range uint16(floodCount) {
		_, count := resolveFragments(&tracker, 1, newFragment(newNumberedTuple(100, 0), id, 1024))
		dropCount += count
	}
	if dropCount == 0 || tracker.heldSize > maxHeldFragmentSize {
		t.Errorf("%d drops and %d bytes held, expected drops that keep the limit of %d", dropCount, tracker.heldSize, maxHeldFragmentSize)
	}
	resolveFragments(&tracker, 1, newFragment(udpTuple, 1, 1024))
	if tuples, _ := resolveFragments(&tracker, 1, newFragment(udpTuple, 1, 0)); len(tuples) != 2 {
		t.Errorf("%d fragments of another host passed, expected 2", len(tuples))
	}
	if _, count := resolveFragments(&tracker, mesh.Time(1).Add(fragmentTimeout), newFragment(udpTuple, 2, 0)); dropCount+count != floodCount {
		t.Errorf("%d fragments were dropped by the timeout, expected all %d", dropCount+count, floodCount)
	}
}
