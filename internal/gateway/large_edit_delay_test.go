package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

func TestLargeEditCommitsInTimeOnLongRoundTrips(t *testing.T) {
	f := newReplicaFixture(t, func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] }, func(*gateway.Options) {})
	for _, node := range f.Nodes {
		node.Impairments[mpls] = addDelay(95 * time.Millisecond) // a round trip of 400 ms
	}
	f.RunFor(15 * time.Second)
	draft := config.Edit{ID: "large", Allow: []config.Hazard{config.HazardAll}}
	for policyIndex := range 9 {
		var labels []string
		for index := range 400 {
			labels = append(labels, fmt.Sprintf("labels.key-%d=%s", index, strings.Repeat("x", 200)))
		}
		name := fmt.Sprint("padding-", policyIndex)
		draft.Operations = append(draft.Operations, configtest.NewOperation(t, config.ActionSet, config.KindPolicy, name, labels...))
	}
	edit, err := f.source.Config().SignEdit(configtest.OperatorKey(), draft)
	if err != nil {
		t.Fatal(err)
	}
	var result replication.EditResult
	f.source.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result = outcome })
	if f.RunFor(5 * time.Second); result.Outcome != replication.OutcomeAcknowledged {
		t.Errorf("edit of %d bytes: %+v, expected an acknowledgement", len(edit.Encode()), result)
	}
}
