package mesh

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSiteMapMatchesBuiltInMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual SiteMap[int]
		expected := map[SiteID]*int{}
		sites := rapid.SliceOfN(rapid.Uint32(), 5, 100).Draw(t, "sites")
		for step := range 300 {
			site := SiteID(rapid.SampledFrom(sites).Draw(t, "site"))
			if rapid.Bool().Draw(t, "isDeletion") {
				actual.Delete(site)
				delete(expected, site)
			} else {
				expected[site] = &step
				actual.Set(site, &step)
			}
			for _, id := range sites {
				if value := actual.Get(SiteID(id)); value != expected[SiteID(id)] {
					t.Fatalf("step %d: Get(%d) returned %v, expected %v", step, id, value, expected[SiteID(id)])
				}
			}
		}
		compareSteps := func(a, b *int) int { return *a - *b }
		values := slices.SortedFunc(slices.Values(actual.ListValues()), compareSteps)
		if actual.Len() != len(expected) || !slices.Equal(values, slices.SortedFunc(maps.Values(expected), compareSteps)) {
			t.Fatalf("length %d and values %v, expected %v", actual.Len(), values, expected)
		}
	})
}
