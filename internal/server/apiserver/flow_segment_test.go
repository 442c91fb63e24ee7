package apiserver_test

import (
	"cmp"
	"net/netip"
	"strings"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestFlowsAndRoutesOfASegment(t *testing.T) {
	t.Parallel()
	inventory := configtest.NewInventory(5)
	inventory.Segments, inventory.Services[0].SharedWith = []string{"guest", "cards"}, []string{"guest"}
	inventory.Sites[2].Segments = map[string]config.SiteSegmentSpec{"guest": {Prefixes: inventory.Sites[2].Prefixes}}
	inventory.Sites[4].Segments = map[string]config.SiteSegmentSpec{"guest": {Prefixes: []netip.Prefix{netip.MustParsePrefix("10.0.4.0/24")}}}
	dnsMatch := &policy.MatchSpec{Segments: []string{"guest"}, DestinationPorts: []policy.PortRange{{First: 53, Last: 53}}}
	gateways := daemontest.NewMeshWithInventory(t, inventory, policy.Spec{Name: "dns", Match: dnsMatch, AllowSharedServices: true})
	for _, gateway := range gateways {
		gateway.Start()
	}
	for _, gateway := range gateways {
		gateway.WaitUntilReady()
	}
	client, tuple := gateways[2].Client, newTCPTuple("10.0.3.5:40000", "10.0.4.9:53")
	for _, testCase := range []struct {
		request  *pathmeshv1.OpenFlowRequest
		expected string // the policy, the segment and the site, or a part of the error
	}{
		{&pathmeshv1.OpenFlowRequest{Tuple: tuple}, "default//site-4"},
		{&pathmeshv1.OpenFlowRequest{Tuple: tuple, Segment: "Guest"}, "dns/guest/site-5"},
		{&pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.3.5:1", "172.16.0.1:53"), Segment: "guest"}, "dns/guest/site-"},
		{&pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.3.5:1", "172.16.0.1:54"), Segment: "guest", Policy: "dns"}, "/guest/denied"},
		{&pathmeshv1.OpenFlowRequest{Service: "service-1", Segment: "guest"}, "needs a tuple with its address"},
		{&pathmeshv1.OpenFlowRequest{Site: "site-4", Segment: "guest"}, `site "site-4" is not in segment "guest"`},
		{&pathmeshv1.OpenFlowRequest{Tuple: tuple, Segment: "cards"}, `no segment of this site named "cards"`},
		{&pathmeshv1.OpenFlowRequest{Tuple: tuple, Segment: "iot"}, `no segment named "iot"`},
	} {
		response, err := client.Flows.OpenFlow(t.Context(), testCase.request)
		opened := response.GetFlow()
		actual := opened.GetPolicy() + "/" + opened.GetSegment() + "/" + cmp.Or(opened.GetDecision().GetPath().GetSite(), opened.GetDecision().GetReason())
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, testCase.expected) {
			t.Errorf("request %v: result %q, expected %q", testCase.request, actual, testCase.expected)
		}
	}
	daemontest.WaitUntil(t, "the inbound flow of the segment", func() bool {
		listing, _ := gateways[4].Client.Flows.ListFlows(t.Context(), &pathmeshv1.ListFlowsRequest{Segment: "guest"})
		return len(listing.GetFlows()) == 1 && listing.GetFlows()[0].GetSegment() == "guest"
	})
	if listing, err := client.Flows.ListFlows(t.Context(), &pathmeshv1.ListFlowsRequest{Segment: "default"}); len(listing.GetFlows()) != 1 {
		t.Errorf("flows of the default segment: %v and error %v, expected one", listing, err)
	}
	routes, err := client.Status.ListRoutes(t.Context(), &pathmeshv1.ListRoutesRequest{Destination: "10.0.4.9", Segment: "guest"})
	if len(routes.GetRoutes()) != 1 || routes.Routes[0].Sites[0].Site != "site-5" || !routes.Routes[0].Sites[0].Static {
		t.Errorf("routes %v and error %v, expected the static one of site-5", routes, err)
	}
}
