package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

func TestReplicasBehindNATWithWorkingEndpointsCanBeEdited(t *testing.T) {
	behindNAT, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
		site.Uplinks = site.Uplinks[:isp]
		site.Uplinks[mpls].NAT = site.Name <= "site-5"
	}), nil)
	if err != nil {
		t.Fatal(err)
	}
	// The network is that of an inventory without NAT, so it forwards every endpoint.
	f := newReplicaFixture(t, func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] },
		func(options *gateway.Options) { options.Genesis = behindNAT })
	for _, operations := range []string{"update site site-7 relay=true", "update site site-1 uplinks.mpls.nat=false"} {
		f.expectEdit(operations, replication.OutcomeAcknowledged, "")
	}
	f.expectQuorumAfterRestart()
}

func TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven(t *testing.T) {
	f := newReplicaFixture(t, func(*config.SiteSpec) {}, func(*gateway.Options) {})
	f.Nodes[3].IsPaused, f.Nodes[4].IsPaused = true, true
	f.RunFor(3 * time.Second)
	f.expectEdit("update site site-3 uplinks.isp.endpoint=127.2.0.3:1", replication.OutcomeAcknowledged, "")
	f.RunFor(3 * time.Second)
	for _, changes := range []string{
		"uplinks.mpls.endpoint=127.1.0.3:1 uplinks.isp.endpoint=127.2.0.3:2",
		"uplinks.isp.endpoint=" + f.Nodes[2].Site.Uplinks[mpls].Endpoint.String(),
		"uplinks.new.carrier=isp uplinks.new.capacity=1Gbit uplinks.new.endpoint=127.9.0.3:1",
	} {
		f.expectEdit("update site site-3 "+changes, replication.OutcomeRefused, "would leave 2")
	}
	f.expectQuorumAfterRestart()
}

// checkRevertWithTwoReplicasDown makes operations await confirmation, and then leaves only the first three replicas.
func checkRevertWithTwoReplicasDown(t *testing.T, f *fixture, operations string) error {
	t.Helper()
	if result := f.submitDraft(config.Edit{ConfirmWithin: units.Duration(10 * time.Second)}, operations); result.Version == 0 {
		t.Fatalf("%s: %+v, expected an acknowledgement", operations, result)
	}
	f.RunFor(3 * time.Second)
	f.Nodes[3].IsPaused, f.Nodes[4].IsPaused = true, true
	f.RunFor(20 * time.Second)
	f.expectEdit("set policy probe priority=2", replication.OutcomeAcknowledged, "")
	if len(f.Nodes[0].Config().UnconfirmedEdits()) > 0 {
		return errors.New("the revert is postponed although edits commit")
	}
	return nil
}

func TestNATFlagOfNeededReplicaIsReverted(t *testing.T) {
	f := newReplicaFixture(t, func(*config.SiteSpec) {}, func(*gateway.Options) {})
	if err := checkRevertWithTwoReplicasDown(t, f, "update site site-3 uplinks.mpls.nat=true uplinks.isp.nat=true"); err != nil {
		t.Fatal(err)
	}
	f.expectQuorumAfterRestart()
}

// Nobody has heard the endpoints to which the revert returns, so they may as well be blocked.
func TestEndpointsOfNeededReplicaAreRevertedToUnheardOnes(t *testing.T) {
	f := newReplicaFixture(t, func(*config.SiteSpec) {}, func(*gateway.Options) {})
	actual := f.Nodes[2].Site.Uplinks
	f.expectEdit(formatEdit(mistypePorts, 3, 1), replication.OutcomeAcknowledged, "")
	f.RunFor(3 * time.Second)
	operations := fmt.Sprintf("update site site-3 uplinks.mpls.endpoint=%v uplinks.isp.endpoint=%v", actual[mpls].Endpoint, actual[isp].Endpoint)
	knownbug.ExpectFailure(t, 254, checkRevertWithTwoReplicasDown(t, f, operations))
	isShown := func() bool {
		var statuses []replication.ReplicaStatus
		f.Nodes[0].ConfigPlane().QueryReplicas(f.Now, func(_ mesh.Time, result []replication.ReplicaStatus) { statuses = result })
		f.RunFor(2 * time.Second)
		return strings.Contains(fmt.Sprint(statuses), "revert of version 3, which was not confirmed in time, is postponed: changing")
	}
	if !isShown() {
		t.Error("no replica's status shows the postponed revert")
	}
	if result := f.submitDraft(config.Edit{}, "confirm edit 3"); result.Version == 0 {
		t.Fatalf("confirmation: %+v, expected an acknowledgement", result)
	}
	if f.RunFor(4 * time.Second); isShown() {
		t.Error("a replica's status shows the revert of a confirmed edit")
	}
}
