package daemon_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/units"
)

// signPortChange returns an edit that moves uplinks of gateway to the next port.
func signPortChange(t *testing.T, gateway *daemontest.Gateway, uplinks []config.Uplink, confirmWithin time.Duration) *config.Edit {
	operation := "update site " + gateway.Site.Name
	for _, uplink := range uplinks {
		operation += fmt.Sprintf(" uplinks.%s.endpoint=%v", uplink.Name, netip.AddrPortFrom(uplink.Endpoint.Addr(), uplink.Endpoint.Port()+1))
	}
	edit, err := gateway.Genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.NewEditID(), ConfirmWithin: units.Duration(confirmWithin),
		Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, operation),
	})
	if err != nil {
		t.Fatal(err)
	}
	return edit
}

// Moving all uplinks at once to unheard endpoints could end all edits. One at a time, each is heard before the next moves.
func TestEndpointsOfNeededReplicaMoveOneAtATime(t *testing.T) {
	gateways := daemontest.StartMesh(t, 5)
	daemontest.WaitUntil(t, "all five replicas vote", func() bool {
		status, _ := gateways[0].Client.Config.GetReplicationStatus(t.Context(), &pathmeshv1.GetReplicationStatusRequest{})
		return len(status.GetReplicas()) > 0 && !slices.ContainsFunc(status.Replicas, func(replica *pathmeshv1.ReplicaStatus) bool {
			return replica.State != "voter" && replica.State != "leader"
		})
	})
	for _, gateway := range gateways {
		gateway.Stop()
	}
	for _, gateway := range gateways[:3] { // These have no recent report of the others.
		gateway.Start()
	}
	moved := gateways[2]
	submitChange := func(uplinks []config.Uplink) *pathmeshv1.EditResult {
		edit := signPortChange(t, moved, uplinks, 0)
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature()}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult()
	}
	daemontest.WaitUntil(t, "the move of all uplinks is refused", func() bool {
		result := submitChange(moved.Site.Uplinks)
		if result.GetVersion() != 0 {
			t.Fatalf("the edit is version %d, expected a refusal", result.Version)
		}
		return strings.Contains(result.GetReason(), "proven to reach each other")
	})
	for _, uplink := range moved.Site.Uplinks {
		daemontest.WaitUntil(t, "the move of "+uplink.Name+" commits", func() bool { return submitChange([]config.Uplink{uplink}).GetVersion() != 0 })
	}
	moved.Stop()
	moved.Start()
	daemontest.WaitUntil(t, "an edit commits after a restart", func() bool { return submitChange(moved.Site.Uplinks).GetVersion() != 0 })
}

func TestEndpointsOfNeededReplicaAreRevertedToProbedOnes(t *testing.T) {
	gateways := daemontest.StartMesh(t, 5)
	edit := signPortChange(t, gateways[2], gateways[2].Site.Uplinks, 5*time.Second)
	daemontest.WaitUntil(t, "the edit is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == 2
	})
	gateways[3].Stop()
	gateways[4].Stop()
	daemontest.WaitUntil(t, "site-3 applies the revert", func() bool { return gateways[2].GetStatus().Version == 3 })
}
