package flow

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// checkTupleKeepsSilentSite restarts the owner of a UDP flow to a service, whose site then pauses for just under failoverDelay.
func checkTupleKeepsSilentSite(t *testing.T, failoverDelay time.Duration) error {
	network, other, current, owner := newTestNetwork(t, 1)
	network.config = configtest.ApplyText(t, network.config, fmt.Sprint("update service service-1 failover_delay=", failoverDelay))
	request := owner.restartAfterServiceFailover(other, current)
	network.runFor(5 * time.Second)
	owner.restart(true)
	current.isPaused = true
	owner.openFlow(request)
	network.runFor(failoverDelay - 500*time.Millisecond)
	current.isPaused = false
	network.runFor(time.Second)
	if site := owner.FindByTuple(request.Tuple).path.Site; site != current.id {
		return fmt.Errorf("the flow is at site %d, expected %d", site, current.id)
	}
	return nil
}

func TestRestartKeepsUDPTupleAtItsSilentSite(t *testing.T) {
	knownbug.ExpectFailure(t, 78, checkTupleKeepsSilentSite(t, 4*time.Second))
}
