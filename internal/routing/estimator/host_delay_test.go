package estimator

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestHostDelayDoesNotOutlastAPause(t *testing.T) {
	now, uplinks := mesh.Time(time.Hour), make([]uplinkGroups, minHostDelayGroupCount)
	for index := range uplinks {
		for range minHostDelaySampleCount {
			uplinks[index].trunkQueue.addGrowth(20, now.Add(-maxBaselineAge))
		}
	}
	var delay hostDelay
	if delayMs := delay.update(now, uplinks); delayMs < 14 {
		t.Fatalf("host delay of %v ms, expected about 20", delayMs)
	}
	if delayMs := delay.update(now.Add(mesh.MaxMeasurementAge), uplinks); delayMs != 0 {
		t.Errorf("host delay of %v ms after a pause of %v, expected 0", delayMs, mesh.MaxMeasurementAge)
	}
}
