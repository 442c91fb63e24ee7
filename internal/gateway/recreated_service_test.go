package gateway_test

import (
	"testing"
	"time"
)

func TestFlowFollowsItsServiceOnceThatIsCreatedAgain(t *testing.T) {
	for name, restartOwner := range map[string]func(f *fixture){
		"running": func(*fixture) {},
		"rebooted": func(f *fixture) {
			f.removeFlowState(false)
			f.source.Restart(f.tb)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLoggingFixture(t)
			id := f.openSettledFlow(toService, "default")
			site := f.decisions[id].Path.Site
			f.applyEdit("delete service service-1")
			f.RunFor(time.Second)
			restartOwner(f)
			f.RunFor(2 * time.Second)
			f.applyEdit("create service service-1 sites=[site-1,site-2] prefixes=172.16.0.0/24")
			restartOwner(f)
			f.RunFor(5 * time.Second)
			f.expectFlowSite(id, site)
			failUplinks(f.Nodes[site-1], mpls, isp, lte)
			f.RunFor(7 * time.Second)
			f.expectFlowSite(id, 3-site)
		})
	}
}

func TestFlowLeavesItsSiteOnceItsServiceIsCreatedAtAnother(t *testing.T) {
	t.Parallel()
	f, id := newServiceFixture(t)
	f.applyEdit("delete service service-1")
	f.applyEdit("create service service-1 sites=site-7 prefixes=172.16.0.0/24")
	f.RunFor(3 * time.Second)
	f.expectFlowSite(id, 7)
}
