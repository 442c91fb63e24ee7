package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
)

func TestCountFlowsBySLAEvaluatesEachPolicyByItsOwnLimits(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"voice", "voice", "wired"} {
		f.openFlow(toTarget, name)
	}
	expectCounts := func(name string, expected gateway.SLACounts) {
		t.Helper()
		if counts := f.source.CountFlowsBySLA(f.Now)[f.source.Config().Policies.ByName(name)]; counts != expected {
			t.Errorf("policy %s has the counts %+v, expected %+v", name, counts, expected)
		}
	}
	expectCounts("voice", gateway.SLACounts{FlowCount: 2})

	for uplink := range f.source.Impairments {
		f.source.Impairments[uplink] = addDelay(100 * time.Millisecond)
	}
	f.RunFor(15 * time.Second)
	expectCounts("voice", gateway.SLACounts{FlowCount: 2, OutOfSLACount: 2})
	expectCounts("wired", gateway.SLACounts{FlowCount: 1})
	if counts := f.target.CountFlowsBySLA(f.Now); len(counts) != 0 {
		t.Errorf("the remote site has the counts %v, expected none for inbound flows", counts)
	}
}
