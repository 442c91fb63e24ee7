package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestFlowFollowsItsServiceOnceThatIsCreatedAgain(t *testing.T) {
	for name, restart := range map[string]func(*gatewaytest.Node, testing.TB){
		"running": func(*gatewaytest.Node, testing.TB) {}, "restarted": (*gatewaytest.Node).Restart, "rebooted": (*gatewaytest.Node).Reboot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, tuple := newFixture(t), newSourceTuple("172.16.0.2:80")
			id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
			f.RunFor(mesh.MaxMeasurementAge)
			site := f.decisions[id].Path.Site
			f.applyEdit("delete service service-1")
			f.RunFor(time.Second)
			restart(f.source, t)
			f.RunFor(2 * time.Second)
			f.applyEdit("create service service-1 sites=[site-1,site-2] prefixes=172.16.0.0/24")
			restart(f.source, t)
			id = f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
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
