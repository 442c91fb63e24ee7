package daemon_test

import (
	"errors"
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
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

// signPortChange returns an edit that moves every uplink of gateway to the next port.
func signPortChange(t *testing.T, gateway *daemontest.Gateway, confirmWithin time.Duration) *config.Edit {
	operation := "update site " + gateway.Site.Name
	for _, uplink := range gateway.Site.Uplinks {
		operation += fmt.Sprintf(" uplinks.%s.endpoint=%v", uplink.Name, netip.AddrPortFrom(uplink.Endpoint.Addr(), uplink.Endpoint.Port()+1))
	}
	edit, err := gateway.Genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: "move", ConfirmWithin: units.Duration(confirmWithin),
		Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, operation),
	})
	if err != nil {
		t.Fatal(err)
	}
	return edit
}

// The new ports would work, but nothing probes them before the edit commits.
func TestEndpointsOfNeededReplicaAreEditedToUnheardOnes(t *testing.T) {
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
	edit := signPortChange(t, gateways[2], 0)
	request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature()}
	var violation error
	daemontest.WaitUntil(t, "a leader judges the edit", func() bool {
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		if result := response.GetResult(); strings.Contains(result.GetReason(), "proven to reach each other") {
			violation = errors.New(result.Reason)
		}
		return violation != nil || response.GetResult().GetVersion() == 2
	})
	knownbug.ExpectFailure(t, 254, violation)
}

func TestEndpointsOfNeededReplicaAreRevertedToProbedOnes(t *testing.T) {
	gateways := daemontest.StartMesh(t, 5)
	edit := signPortChange(t, gateways[2], 5*time.Second)
	daemontest.WaitUntil(t, "the edit is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == 2
	})
	gateways[3].Stop()
	gateways[4].Stop()
	daemontest.WaitUntil(t, "site-3 applies the revert", func() bool { return gateways[2].GetStatus().Version == 3 })
}
