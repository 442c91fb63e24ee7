package standby_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func (f *fixture) setPriority(name string, priority int) {
	f.config = configtest.ApplyText(f.tb, f.config, fmt.Sprintf("update policy %s priority=%d", name, priority))
	for _, s := range []*site{f.owner, f.chooser} {
		s.probes.SetConfig(f.now, f.config)
		s.SetConfig(f.now, f.config)
	}
}

// The two priorities may have different standbys, so each edit may replace one that works.
func TestPolicyWhosePriorityChangesTwiceWithinTheDwellTimeLosesItsStandby(t *testing.T) {
	f := newFixture(t, hubSite, lightRates)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, backup, f.newTunnel(isp))
	f.setPriority("backup", session)
	f.expectStandbyFor(detectionTimeout, backup, f.newTunnel(isp))
	f.setPriority("backup", backup)
	f.expectStandbyFor(detectionTimeout, backup, noStandby)
	f.expectStandbyFor(tickInterval, session, f.newTunnel(isp))

	f.isTunnelFailed[mpls][mpls] = false
	f.runFor(2 * mesh.MinDwellTime)
	f.isTunnelFailed[mpls][mpls] = true
	f.waitForStandby(detectionTimeout, backup, f.newTunnel(isp))
}
