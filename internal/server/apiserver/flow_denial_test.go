package apiserver_test

import (
	"net/netip"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestOpenFollowsScopesAndDenials(t *testing.T) {
	t.Parallel()
	guestMatch := &policy.MatchSpec{SourcePrefixes: []netip.Prefix{netip.MustParsePrefix("10.0.3.128/25")}}
	gateways := daemontest.StartMesh(t, 5,
		policy.Spec{Name: "guests", Action: policy.ActionDeny, Match: guestMatch}, policy.Spec{Name: "retired", Action: policy.ActionDeny},
		policy.Spec{Name: "canary", Sites: []string{"site-4"}, Match: paymentPolicy.Match}, paymentPolicy)
	guest, till := newTCPTuple("10.0.3.200:40000", "10.0.1.9:8583"), newTCPTuple("10.0.3.5:40000", "10.0.1.9:8583")
	for name, testCase := range map[string]struct {
		siteID         int
		request        *pathmeshv1.OpenFlowRequest
		expectedPolicy string
		isDenied       bool
	}{
		"denied tuple":               {3, &pathmeshv1.OpenFlowRequest{Tuple: guest}, "guests", true},
		"denied tuple, named policy": {3, &pathmeshv1.OpenFlowRequest{Tuple: guest, Policy: "payment"}, "guests", true},
		"named denial":               {3, &pathmeshv1.OpenFlowRequest{Site: "site-1", Policy: "retired"}, "retired", true},
		"in scope":                   {4, &pathmeshv1.OpenFlowRequest{Tuple: newTCPTuple("10.0.4.5:40000", "10.0.1.9:8583")}, "canary", false},
		"named out of scope":         {3, &pathmeshv1.OpenFlowRequest{Tuple: till, Policy: "canary"}, "payment", false},
	} {
		client := gateways[testCase.siteID-1].Client
		subject := &pathmeshv1.ExplainFlowRequest_Request{Request: testCase.request}
		explanation, err := client.Status.ExplainFlow(t.Context(), &pathmeshv1.ExplainFlowRequest{Subject: subject})
		if explanation.GetPolicy() != testCase.expectedPolicy || explanation.GetDenied() != testCase.isDenied {
			t.Errorf("%s: explanation %v and error %v, expected policy %s", name, explanation, err, testCase.expectedPolicy)
		}
		response, err := client.Flows.OpenFlow(t.Context(), testCase.request)
		decision := response.GetFlow().GetDecision()
		if response.GetFlow().GetPolicy() != testCase.expectedPolicy || (decision.GetReason() == "denied") != testCase.isDenied ||
			(decision.GetPath() == nil) != testCase.isDenied {
			t.Errorf("%s: response %v and error %v, expected policy %s", name, response, err, testCase.expectedPolicy)
		}
	}
}
