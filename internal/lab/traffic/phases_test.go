package traffic

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func TestPhasesHaveTheirMeansAndDoNotDependOnTheirStart(t *testing.T) {
	const stepCount, step = 500_000, 10 * time.Millisecond
	pattern, id := scenario.Pattern{Burst: time.Second, Pause: 3 * time.Second}, history.FlowID{Source: 3, Number: 7}
	phases := NewPhases(pattern, id, false, 0)
	var burstStepCount, burstCount float64
	for index := range time.Duration(stepCount) {
		wasBurst := phases.IsBurst
		phases.Advance(index * step)
		if phases.IsBurst {
			burstStepCount++
		}
		if phases.IsBurst && !wasBurst {
			burstCount++
			if late := NewPhases(pattern, id, false, index*step); *late != *phases {
				t.Fatalf("phases %+v from %v on, expected %+v", late, index*step, phases)
			}
		}
	}
	share, meanSeconds := burstStepCount/stepCount, burstStepCount*step.Seconds()/burstCount
	if math.Abs(share-0.25) > 0.02 || math.Abs(meanSeconds-1) > 0.1 {
		t.Errorf("bursts take a share of %v and last %v s, expected 0.25 and 1 s", share, meanSeconds)
	}
	if NewPhases(pattern, id, true, 0).End == NewPhases(pattern, id, false, 0).End {
		t.Error("both directions have the same phases, expected independent ones")
	}
}
