package flow

import (
	"testing"
	"time"
)

func TestObsoleteLogRestoresNoFlowAfterAReboot(t *testing.T) {
	for name, runMeanwhile := range map[string]func(site, owner *testSite){
		"nothing":               func(_, _ *testSite) {},
		"six idle minutes":      func(site, _ *testSite) { site.network.runFor(6 * time.Minute) },
		"a restart of the site": func(site, _ *testSite) { site.restart(true) },
		"later flows": func(site, owner *testSite) {
			owner.isDiskFull = true
			obsolete, _ := owner.storage.ReadFile(LogFileName)
			request := owner.newRequest(site)
			request.Lease.Duration = time.Second
			for range maxClosedFlows {
				owner.openFlow(request)
			}
			site.network.runFor(5 * time.Second)
			expectNoError(t, owner.storage.ReplaceFile(LogFileName, obsolete))
			owner.isDiskFull = false
		},
	} {
		err := checkObsoleteLog(t, func(owner *testSite) {
			obsolete, _ := owner.storage.ReadFile(LogFileName)
			runMeanwhile(owner.network.getSite(1), owner)
			expectNoError(t, owner.storage.ReplaceFile(LogFileName, obsolete))
			owner.reboot()
		})
		if err != nil {
			t.Errorf("after %s: %v", name, err)
		}
	}
}
