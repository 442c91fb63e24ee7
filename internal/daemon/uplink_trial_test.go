package daemon_test

import (
	"net/netip"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func TestSiteCatchesUpAlthoughEveryUplinkOfItsGenesisFileWasReplaced(t *testing.T) {
	gateways := daemontest.NewMesh(t, 7)
	branch := gateways[5]
	former := branch.Site.Uplinks[2].Endpoint
	endpoint := netip.AddrPortFrom(former.Addr().Next(), former.Port())
	edit := configtest.SignEdit(t, branch.Genesis, "replacement", configtest.ParseOperations(t, "update site site-6 !uplinks "+
		"uplinks.cable.carrier=isp uplinks.cable.capacity=1Gbit uplinks.cable.endpoint="+endpoint.String())...)
	for _, other := range gateways {
		if other != branch {
			other.Start()
		}
	}
	daemontest.WaitUntil(t, "the edit is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateways[0].Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == 2
	})
	branch.Settings.Uplinks = []settings.Uplink{{Name: "cable", Listen: endpoint}}
	branch.Start()
	branch.WaitUntilReady()
	if version := branch.GetStatus().Version; version != 2 {
		t.Errorf("version is %d, expected 2", version)
	}
}
