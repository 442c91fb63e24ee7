package groundtruth

import (
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestOnlyLinkFaultsAndRelaysChangeThePathEpoch(t *testing.T) {
	for event, isChangeExpected := range map[string]bool{
		"action: fail, uplinks: {name: east-1}":   true,
		"action: partition, side: {name: east-1}": true,
		"action: pause, sites: {name: dc-north}":  true,
		"action: kill, sites: {name: dc-west}":    false,
	} {
		model := buildModel(t, fixture.NewBuilder(t, "{at: 10s, "+event+"}"))
		if hasChanged := model.GetPathEpoch(fixture.At(10)-1) != model.GetPathEpoch(fixture.At(10)); hasChanged != isChangeExpected {
			t.Errorf("%s: path epoch changed %t, expected %t", event, hasChanged, isChangeExpected)
		}
	}
}
