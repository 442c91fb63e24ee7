package policy

import (
	"cmp"
	"slices"
)

// interval holds the integers from start up to, and not including, end.
type interval struct{ start, end int }

// intervalSet is a list of disjoint intervals in ascending order.
type intervalSet []interval

func newIntervalSet(intervals []interval) (set intervalSet) {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.start <= set[last].end {
			set[last].end = max(set[last].end, next.end)
		} else {
			set = append(set, next)
		}
	}
	return set
}

func (s intervalSet) overlaps(other intervalSet) bool {
	for len(s) > 0 && len(other) > 0 {
		switch {
		case s[0].end <= other[0].start:
			s = s[1:]
		case other[0].end <= s[0].start:
			other = other[1:]
		default:
			return true
		}
	}
	return false
}

func (s intervalSet) contains(other intervalSet) bool {
	for _, inner := range other {
		for len(s) > 0 && s[0].end < inner.end {
			s = s[1:]
		}
		if len(s) == 0 || s[0].start > inner.start {
			return false
		}
	}
	return true
}

// split returns the part of s that is in other, and the part that is not.
func (s intervalSet) split(other intervalSet) (inside, outside intervalSet) {
	for _, rest := range s {
		for len(other) > 0 && other[0].end <= rest.start {
			other = other[1:]
		}
		for index := 0; index < len(other) && other[index].start < rest.end; index++ {
			if rest.start < other[index].start {
				outside = append(outside, interval{rest.start, other[index].start})
			}
			inside = append(inside, interval{max(rest.start, other[index].start), min(rest.end, other[index].end)})
			rest.start = other[index].end
		}
		if rest.start < rest.end {
			outside = append(outside, rest)
		}
	}
	return inside, outside
}
