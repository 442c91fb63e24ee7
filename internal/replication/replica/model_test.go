package replica

import (
	"flag"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/slowtest"
	"pathmesh.example/pathmesh/internal/testing/spintest"
)

var isFullModelCheck = flag.Bool("full-model", false, "also check the large instances of the Spin model (about 10 minutes and 5 GB)")

func TestRecoveryRuleModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	const noViolation, loss, fork = spintest.NoViolation, "assertion violated no_loss", "assertion violated no_fork"
	for name, testCase := range map[string]struct {
		definitions    string
		expectedOutput string
		isLarge        bool
	}{
		"rule holds in two terms": {"-DMAX_TERM=2 -DMAX_ENTRIES=1", noViolation, false},
		"copied state loses an entry": {
			"-DCOPY_FROM_THREE -DIGNORE_FORK -DMAX_TERM=2 -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1 -DMAX_BAD_DISKS=1", loss, false,
		},
		"copied state forks a term":     {"-DCOPY_FROM_THREE -DIGNORE_LOSS -DMAX_TERM=1 -DMAX_ENTRIES=1 -DMAX_BAD_DISKS=1", fork, false},
		"rule holds in three terms":     {"-DMAX_TERM=3 -DMAX_ENTRIES=2", noViolation, true},
		"rule holds for three entries":  {"-DMAX_TERM=2 -DMAX_ENTRIES=3 -DMAX_CAMPAIGNS=1", noViolation, true},
		"stale statuses lose an entry":  {"-DSTALE_STATUS -DIGNORE_FORK -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1", loss, true},
		"three bad disks lose an entry": {"-DMAX_BAD_DISKS=3 -DIGNORE_FORK -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1", loss, true},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLarge && !*isFullModelCheck {
				t.Skip("needs -full-model")
			}
			t.Parallel()
			spintest.ExpectOutput(t, "model/recovery.pml", testCase.definitions, testCase.expectedOutput)
		})
	}
}
