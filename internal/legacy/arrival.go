package legacy

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A packet can overtake its binding. Its replies then take its own paths, in a mirror that all such connections of the site share.
// Nobody moves that mirror, so it lasts only a few periods, and later packets have another label.
//
//	1 (1 bit) | number of the period (2) | hash of the paths (29)
const (
	arrivalLabelFlag = 1 << 31
	periodShift      = 29
	periodMask       = 3
	// arrivalPeriod is the least time for which a connection waits for its binding.
	arrivalPeriod = 5 * time.Second
)

func getPeriodNumber(now mesh.Time) uint32 {
	return uint32(time.Duration(now)/arrivalPeriod) & periodMask
}

// computeArrivalLabel returns the label of the mirror for the connections without a binding that arrive on paths at now.
func computeArrivalLabel(now mesh.Time, paths mesh.PathSet) mesh.GroupLabel {
	encode := func(path mesh.Path) uint32 {
		return uint32(path.Relay)<<8 | uint32(path.Local<<6|path.Remote<<4|path.RelayIn<<2|path.RelayOut)
	}
	hash := encode(paths.Primary)
	if paths.Second.Exists() {
		const multiplier = 0x9e3779b1 // Fibonacci hashing
		hash += (encode(paths.Second.Path) + 1) * multiplier
	}
	return mesh.GroupLabel(arrivalLabelFlag | getPeriodNumber(now)<<periodShift | hash&(1<<periodShift-1))
}

// isRecentArrivalLabel reports whether label is a result of computeArrivalLabel in the period of now, or in the one before it.
func isRecentArrivalLabel(now mesh.Time, label mesh.GroupLabel) bool {
	return label&arrivalLabelFlag != 0 && (getPeriodNumber(now)-uint32(label)>>periodShift)&periodMask <= 1
}
