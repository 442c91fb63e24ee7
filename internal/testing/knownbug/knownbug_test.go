package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct{ hasFailed bool }

func (*failureRecorder) Helper()                 {}
func (*failureRecorder) Logf(string, ...any)     {}
func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutAViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the edit was lost")} {
		var recorder failureRecorder
		ExpectFailure(&recorder, 1, violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation %v: test failed is %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
