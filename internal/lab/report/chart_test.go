package report

import "testing"

func TestOverlappingEventLabelsAreJoined(t *testing.T) {
	bands := []eventBand{{Number: 1, Start: 50}, {Number: 2, Start: 10}, {Number: 3, Start: 10}, {Number: 4, Start: 11}}
	labelEventBands(bands, 100)
	for index, expected := range []string{"2,3,4", "", "", "1"} {
		if bands[index].Label != expected {
			t.Errorf("band %d has label %q, expected %q", index, bands[index].Label, expected)
		}
	}
}
