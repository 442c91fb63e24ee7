package apiserver_test

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

var paymentPolicy = policy.Spec{
	Name: "payment", Priority: new(0), Match: &policy.MatchSpec{DestinationPorts: []policy.PortRange{{First: 8583, Last: 8583}}},
}

func newTCPTuple(source, destination string) *pathmeshv1.FiveTuple {
	return &pathmeshv1.FiveTuple{Protocol: "tcp", Source: source, Destination: destination}
}

func openFlow(tb testing.TB, gateway *daemontest.Gateway, request *pathmeshv1.OpenFlowRequest) *pathmeshv1.Flow {
	tb.Helper()
	response, err := gateway.Client.Flows.OpenFlow(tb.Context(), request)
	if err != nil || response.Flow.Decision.Path == nil {
		tb.Fatalf("open %v: response %v and error %v, expected a path", request, response, err)
	}
	return response.Flow
}

func listFlows(tb testing.TB, gateway *daemontest.Gateway, request *pathmeshv1.ListFlowsRequest) *pathmeshv1.ListFlowsResponse {
	tb.Helper()
	response, err := gateway.Client.Flows.ListFlows(tb.Context(), request)
	if err != nil {
		tb.Fatal(err)
	}
	return response
}

func waitForFlowCount(tb testing.TB, gateway *daemontest.Gateway, expectedCount int) {
	tb.Helper()
	daemontest.WaitUntil(tb, gateway.Site.Name+" has the expected number of flows", func() bool {
		return len(listFlows(tb, gateway, &pathmeshv1.ListFlowsRequest{}).Flows) == expectedCount
	})
}

func TestFlowOpenedByTupleIsMirroredAndClosed(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5, paymentPolicy)
	owner, remote := gateways[2], gateways[0]
	opened := openFlow(t, owner, &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.3.5:40000", " 10.0.1.9:8583 ")})
	path := opened.Decision.Path
	if opened.Policy != "payment" || path.Site != "site-1" || opened.Decision.Version != 1 {
		t.Fatalf("opened %v, expected policy payment, site-1 and version 1", opened)
	}

	waitForFlowCount(t, remote, 1)
	reply := openFlow(t, remote, &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.1.9:8583", "10.0.3.5:40000")})
	if reversePath := reply.Decision.Path; !reply.Inbound || reply.Id != opened.Id || reversePath.LocalUplink != path.RemoteUplink ||
		reversePath.RemoteUplink != path.LocalUplink {
		t.Errorf("the reverse direction is %v, expected the inbound binding of %v", reply, opened)
	}

	updated, err := owner.Client.Flows.SetFlowRate(t.Context(), &pathmeshv1.SetFlowRateRequest{Id: opened.Id, RateBps: 5000})
	if updated.GetFlow().GetRateBps() != 5000 {
		t.Errorf("SetFlowRate returned %v and error %v, expected a rate of 5000", updated, err)
	}
	if _, err := owner.Client.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: opened.Id}); err != nil {
		t.Fatal(err)
	}
	if _, err := owner.Client.Flows.CloseFlow(t.Context(),
		&pathmeshv1.CloseFlowRequest{Id: opened.Id}); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the second close returned error %v, expected not_found", err)
	}
	waitForFlowCount(t, remote, 0)
}

func TestOpenFlowRejectsInvalidRequests(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2]
	gateway.Start()
	_, err := gateway.Client.Flows.OpenFlow(t.Context(), &pathmeshv1.OpenFlowRequest{Site: "x"})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("error %v while catching up, expected unavailable, because a later version may have the site", err)
	}
	if _, err := gateway.Client.Config.AcceptLocalVersion(t.Context(), &pathmeshv1.AcceptLocalVersionRequest{}); err != nil {
		t.Fatal(err)
	}
	for expectedText, request := range map[string]*pathmeshv1.OpenFlowRequest{
		"invalid_argument: the flow has no destination":                {},
		"invalid_argument: both site and service":                      {Site: "site-1", Service: "service-1"},
		"invalid_argument: dscp 64":                                    {Site: "site-1", Dscp: 64},
		"invalid_argument: lease_seconds 86401":                        {Site: "site-1", LeaseSeconds: 86401},
		`invalid_argument: tuple.source is "host:1"`:                   {Tuple: newTCPTuple("host:1", "10.0.1.1:1")},
		"invalid_argument: tuple.protocol":                             {Tuple: &pathmeshv1.FiveTuple{}},
		"different IP versions":                                        {Tuple: newTCPTuple("[fd00::1]:1", "10.0.1.1:1")},
		"the destination is the local site":                            {Site: "site-3"},
		"rate 9223372036854775808 bit/s exceeds":                       {Site: "site-1", RateBps: 1 << 63},
		`not_found: configuration version 1 has no policy named "x"`:   {Site: "site-1", Policy: "x"},
		`not_found: configuration version 1 has no site named "x"`:     {Site: "x"},
		`not_found: configuration version 1 has no service named "x"`:  {Service: "x"},
		"not_found: no prefix of configuration version 1 contains ::2": {Tuple: newTCPTuple("::1", "::2")},
		"resource_exhausted":                                           {Site: strings.Repeat("x", 2<<20)},
	} {
		if _, err := gateway.Client.Flows.OpenFlow(t.Context(), request); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error %v, expected it to contain %q", err, expectedText)
		}
	}
	waitForFlowCount(t, gateway, 0)
}

func TestCanceledOpenLeavesNoFlow(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2] // Without peers, an open stays pending for seconds.
	gateway.Start()
	watch, err := gateway.Client.Flows.WatchFlows(t.Context(), &pathmeshv1.WatchFlowsRequest{})
	if err != nil || !watch.Receive() {
		t.Fatalf("start a watch: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = gateway.Client.Flows.OpenFlow(ctx, &pathmeshv1.OpenFlowRequest{Site: "site-1"}) }()
	waitForFlowCount(t, gateway, 1)
	cancel()
	if !watch.Receive() || watch.Msg().Events[0].CloseCause != "closed" {
		t.Errorf("the watch returned %v and error %v, expected a closed flow", watch.Msg(), watch.Err())
	}
}

func TestListFlowsFiltersPagesAndOmitsExpiredFlows(t *testing.T) {
	t.Parallel()
	gateway := daemontest.StartMesh(t, 5, paymentPolicy)[2]
	first := openFlow(t, gateway, &pathmeshv1.OpenFlowRequest{Site: "site-1", Policy: "payment"})
	openFlow(t, gateway, &pathmeshv1.OpenFlowRequest{Site: "site-1"})
	openFlow(t, gateway, &pathmeshv1.OpenFlowRequest{Site: "site-2", Policy: "payment", LeaseSeconds: 1})
	second := openFlow(t, gateway, &pathmeshv1.OpenFlowRequest{Site: "site-1", Policy: "payment"})
	request := &pathmeshv1.ListFlowsRequest{Site: "site-1", Policy: "payment", PageSize: 1}
	for _, expected := range []*pathmeshv1.Flow{first, second} {
		page := listFlows(t, gateway, request)
		if len(page.Flows) != 1 || page.Flows[0].Id != expected.Id || (page.NextPageToken == 0) != (expected == second) {
			t.Fatalf("page %v, expected flow %d", page, expected.Id)
		}
		request.PageToken = page.NextPageToken
	}
	waitForFlowCount(t, gateway, 3)
}
