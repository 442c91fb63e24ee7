package daemon

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestTrialRoundsCoverEveryCombinationAtEveryIndex(t *testing.T) {
	type attempt struct {
		combination int
		borrowed    mesh.UplinkSet
	}
	for combinationCount := 1; combinationCount <= 12; combinationCount++ {
		for borrowableCount := range mesh.MaxUplinks + 1 {
			borrowable, attempts := []mesh.UplinkIndex{0, 1, 2, 3}[:borrowableCount], map[attempt]bool{}
			for round := range borrowPeriod * combinationCount * max(borrowableCount, 1) {
				combination, borrowed := selectTrialRound(minBorrowRound+round, combinationCount, borrowable)
				attempts[attempt{combination, borrowed}] = true
			}
			if expected := combinationCount * (1 + borrowableCount); len(attempts) != expected {
				t.Errorf("%d combinations and %d indexes gave %d distinct attempts, expected %d", combinationCount, borrowableCount, len(attempts), expected)
			}
		}
	}
}
