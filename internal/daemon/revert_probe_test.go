package daemon_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/units"
)

func TestEndpointsOfNeededReplicaAreRevertedToProbedOnes(t *testing.T) {
	gateways := daemontest.StartMesh(t, 5)
	operation := "update site site-3"
	for _, uplink := range gateways[2].Site.Uplinks {
		operation += fmt.Sprintf(" uplinks.%s.endpoint=%v", uplink.Name, netip.AddrPortFrom(uplink.Endpoint.Addr(), uplink.Endpoint.Port()+1))
	}
	edit, err := gateways[0].Genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: "move", ConfirmWithin: units.Duration(5 * time.Second),
		Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, operation),
	})
	if err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the edit is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == 2
	})
	gateways[3].Stop()
	gateways[4].Stop()
	daemontest.WaitUntil(t, "site-3 applies the revert", func() bool { return gateways[2].GetStatus().Version == 3 })
}
