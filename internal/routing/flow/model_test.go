package flow

import (
	"testing"

	"pathmesh.example/pathmesh/internal/testing/spintest"
)

func TestMoveModel(t *testing.T) {
	for definition, brokenAssertion := range map[string]string{
		"MAX_OFFERS=3": "", "NO_VERSION_CHECK": "p2", "NO_ROUND_TRIP_CHECK": "p3", "NO_RESTORATION_CHECK": "p3", "NO_AGE_CHECK": "p4",
		"NO_DWELL_CHECK": "p5", "NO_STORAGE_WAIT": "p5_after_crash", "NO_COMMIT_RECORD": "p5_after_crash",
		"NO_BINDING_WAIT": "p5_at_peer", "NO_SEQUENCE_CHECK": "p5_at_peer",
	} {
		t.Run(definition, func(t *testing.T) {
			t.Parallel()
			expected := spintest.NoViolation
			if brokenAssertion != "" {
				expected = "assertion violated " + brokenAssertion + " "
			}
			spintest.ExpectOutput(t, "model/move.pml", "-D"+definition, expected)
		})
	}
}
