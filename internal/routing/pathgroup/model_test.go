package pathgroup

import (
	"testing"

	"pathmesh.example/pathmesh/internal/testing/spintest"
)

func TestGroupModel(t *testing.T) {
	for definition, brokenAssertion := range map[string]string{
		"MAX_MOVES=3": "", "NO_VERSION_CHECK": "p2", "NO_ROUND_TRIP_CHECK": "p3", "NO_AGE_CHECK": "p4",
		"NO_DWELL_CHECK": "p5", "NO_STORED_DWELL": "p5", "NO_DWELL_AFTER_ADOPTION": "p5", "NO_STORE_BEFORE_MOVE": "p5_after_crash",
		"NO_ACK_WAIT": "p5_at_peer", "NO_EPOCH_CHECK": "p5_at_peer", "NO_STORE_FOR_PACKETS": "p5_at_peer", "NO_ACK_EPOCH_CHECK": "p6",
	} {
		t.Run(definition, func(t *testing.T) {
			t.Parallel()
			expected := spintest.NoViolation
			if brokenAssertion != "" {
				expected = "assertion violated " + brokenAssertion + " "
			}
			spintest.ExpectOutput(t, "model/group.pml", "-D"+definition, expected)
		})
	}
}
