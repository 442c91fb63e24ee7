package mesh

import (
	"maps"
	"testing"

	"pgregory.net/rapid"
)

func TestPathMapMatchesBuiltInMap(t *testing.T) {
	uplinks := rapid.Map(rapid.IntRange(0, MaxUplinks-1), func(index int) UplinkIndex { return UplinkIndex(index) })
	rapid.Check(t, func(t *rapid.T) {
		var actual PathMap[int]
		expected := map[Path]*int{}
		for step := range 300 {
			path := Path{
				Site: SiteID(rapid.IntRange(1, 5).Draw(t, "site")), Relay: SiteID(rapid.IntRange(0, 1).Draw(t, "relay")),
				Local: uplinks.Draw(t, "local"), RelayOut: uplinks.Draw(t, "relayOut"),
			}
			switch isOfSite := func(other Path, _ *int) bool { return other.Site == path.Site }; rapid.IntRange(0, 20).Draw(t, "action") {
			case 20:
				actual.DeleteFunc(isOfSite)
				maps.DeleteFunc(expected, isOfSite)
			case 17, 18, 19:
				actual.Delete(path)
				delete(expected, path)
			default:
				expected[path] = &step
				actual.Set(path, &step)
			}
			if value := actual.Get(path); value != expected[path] {
				t.Fatalf("step %d: Get(%+v) returned %v, expected %v", step, path, value, expected[path])
			}
		}
		if entries := maps.Collect(actual.All()); !maps.Equal(entries, expected) || actual.Len() != len(expected) {
			t.Fatalf("length %d and entries %v, expected %v", actual.Len(), entries, expected)
		}
	})
}
