package probe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestWindowHoldsExactlyTheFreshSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var window Window[int]
	var expected []Entry[int]
	now := mesh.Time(time.Hour)
	for index := range 5000 {
		maxInterval := []time.Duration{20 * time.Millisecond, 2 * time.Second, 15 * time.Second}[index/500%3]
		window.Add(now, now, index)
		expected = append(expected, Entry[int]{now, index})
		now = now.Add(time.Duration(random.Int64N(int64(maxInterval))))
		expected = slices.DeleteFunc(expected, func(entry Entry[int]) bool { return now.Sub(entry.Time) >= WindowDuration })
		if actual := window.Entries(now); !slices.Equal(actual, expected) {
			t.Fatalf("after sample %d: entries %v, expected %v", index, actual, expected)
		}
	}
}
