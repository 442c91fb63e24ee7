package hosts

import "math"

const (
	// maxDirectHostCount hosts form a single row. With more, a connection carries too few frames to batch them.
	maxDirectHostCount = 64
	// treeFanout keeps the writes of a host with one core few, and a row of 32 within two hops of its first host.
	treeFanout = 6
)

// grid arranges the hosts in rows, in order of index. A host is connected to its row and its column, so that 1,000 hosts
// have 62 neighbors each and are at most two hops apart. The last row may be incomplete.
type grid struct {
	hostCount, columnCount int
}

func newGrid(hostCount int) grid {
	if hostCount <= maxDirectHostCount {
		return grid{hostCount: hostCount, columnCount: hostCount}
	}
	return grid{hostCount: hostCount, columnCount: int(math.Ceil(math.Sqrt(float64(hostCount))))}
}

func (g grid) areNeighbors(a, b int) bool {
	return a != b && (a/g.columnCount == b/g.columnCount || a%g.columnCount == b%g.columnCount)
}

// selectNextHop returns destination if it is a neighbor of source, and otherwise a neighbor of both. Both directions
// take the same route, so that frames carry TCP's acknowledgments. The first row, which has the hubs, forwards nothing.
func (g grid) selectNextHop(source, destination int) int {
	if g.areNeighbors(source, destination) {
		return destination
	}
	lower, higher := min(source, destination), max(source, destination)
	columnDistance := higher%g.columnCount - lower%g.columnCount
	inLowerRow, inHigherRow := lower+columnDistance, higher-columnDistance
	if inHigherRow < g.hostCount && (lower < g.columnCount || (lower+higher)%2 == 0) {
		return inHigherRow
	}
	return inLowerRow
}

// selectOtherHop returns the neighbor of both source and destination that selectNextHop does not, or else the same result.
func (g grid) selectOtherHop(source, destination int) int {
	nextHop := g.selectNextHop(source, destination)
	if otherHop := source + destination - nextHop; nextHop != destination && otherHop < g.hostCount {
		return otherHop
	}
	return nextHop
}

// getParent returns the neighbor above a host other than the root, in a tree whose root is host 0.
func (g grid) getParent(index int) int {
	if g.areNeighbors(index, rootIndex) {
		return rootIndex
	}
	// A row's inner nodes are its last hosts, because its first ones forward the hubs' packets.
	first := index - index%g.columnCount
	end := min(first+g.columnCount, g.hostCount)
	if position := (end - index - 1) / treeFanout; position > 0 {
		return end - position
	}
	return first
}
