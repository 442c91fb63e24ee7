package cli

import (
	"errors"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
)

const (
	// maxPlanCount bounds the attempts of one command. Each that fails does so because another edit has committed.
	maxPlanCount = 32
	// maxReplanDelay spreads out the commands that the same edit has outdated.
	maxReplanDelay = 50 * time.Millisecond
)

// errPlanOutdated means that an edit was refused only because another one committed after the version that it was planned on.
var errPlanOutdated = errors.New("the plan is outdated")

// runWithReplanning calls run again while its plan is outdated, so that concurrent commands give the result of a serial order.
func (e *editor) runWithReplanning(run func() error) error {
	for planCount := 1; ; planCount++ {
		e.canReplan = e.ifVersion == 0 && planCount < maxPlanCount
		if err := run(); !errors.Is(err, errPlanOutdated) {
			return err
		}
		time.Sleep(rand.N(maxReplanDelay))
		if err := e.options.waitForNewestVersion(e.command); err != nil {
			return e.reportPlanError(err)
		}
	}
}

func (e *editor) shouldReplan(refusalReason string) bool {
	return e.canReplan && config.IsVersionConflict(refusalReason)
}
