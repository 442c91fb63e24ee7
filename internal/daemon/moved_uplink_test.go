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
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// installGenesis replaces the genesis file of each stopped gateway.
func installGenesis(t *testing.T, gateways []*daemontest.Gateway, genesis *config.Config) {
	t.Helper()
	for _, gateway := range gateways {
		gateway.Genesis = genesis
		if err := config.WriteGenesisFile(gateway.Settings.GenesisFile, genesis); err != nil {
			t.Fatal(err)
		}
	}
}

// commitOperations waits until operations are acknowledged as version.
func commitOperations(t *testing.T, gateway *daemontest.Gateway, version uint64, operations string) {
	t.Helper()
	edit, err := gateway.Genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.NewEditID(), Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, operations),
	})
	if err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, operations+" is acknowledged", func() bool {
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true}
		response, _ := gateway.Client.Config.SubmitEdit(t.Context(), request)
		return response.GetResult().GetVersion() == version
	})
}

// waitForVersion allows for several cycles of the trial.
func waitForVersion(t *testing.T, gateway *daemontest.Gateway, version uint64) {
	t.Helper()
	const timeout = 3 * time.Minute
	for deadline := time.Now().Add(timeout); gateway.GetStatus().Version != version; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s lacks version %d after %v", gateway.Site.Name, version, timeout)
		}
	}
}

func formatNewUplink(name, carrier string, endpoint netip.AddrPort) string {
	return fmt.Sprintf(" uplinks.%[1]s.carrier=%[2]s uplinks.%[1]s.capacity=1Gbit uplinks.%[1]s.endpoint=%[3]v", name, carrier, endpoint)
}

func TestSiteReturnsAfterItsUplinkIsRestoredAtLevel3(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	gateways := daemontest.NewMesh(t, 6)
	branch := gateways[5]
	installGenesis(t, gateways, configtest.WithFeatureLevel(t, branch.Genesis, 3))
	branch.Settings.Uplinks = []settings.Uplink{{Name: "isp", Interface: "missing0"}, {Name: "lte", Interface: "missing1"}}
	for _, gateway := range gateways {
		gateway.Start()
	}
	if _, err := gateways[0].Client.Config.FoundReplicaGroup(t.Context(), &pathmeshv1.FoundReplicaGroupRequest{}); err != nil {
		t.Fatal(err)
	}
	branch.WaitUntilReady()
	branch.Stop()
	commitOperations(t, gateways[0], 2, "update site site-6 !uplinks.mpls")
	commitOperations(t, gateways[0], 3, "update site site-6"+formatNewUplink("mpls", "mpls", branch.Site.Uplinks[0].Endpoint))
	branch.Start()
	waitForVersion(t, branch, 3)
}

func TestSiteWithLostDataFindsItsNewUplink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, testCase := range map[string]struct {
		uplinkCount int
		areAbsent   bool
	}{
		"the settings name no new link": {3, true},
		"four uplinks are absent":       {4, true},
		"four uplinks are bound":        {4, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateways := daemontest.NewMesh(t, 7)
			branch := gateways[5]
			last := branch.Site.Uplinks[2].Endpoint
			fourth, endpoint := netip.AddrPortFrom(last.Addr().Next(), last.Port()), netip.AddrPortFrom(last.Addr().Next().Next(), last.Port())
			// Index 0 is on another network than the new uplink, so its peers accept nothing of the genesis file's uplinks.
			operations := "update site site-6 uplinks.mpls.carrier=isp"
			if testCase.uplinkCount == 4 {
				operations += formatNewUplink("fourth", "isp", fourth)
			}
			genesis, err := branch.Genesis.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, operations)})
			if err != nil {
				t.Fatal(err)
			}
			installGenesis(t, gateways, genesis.Renumber(1))
			for _, entry := range genesis.Site(branch.Site.ID).Uplinks {
				if testCase.areAbsent {
					branch.Settings.Uplinks = append(branch.Settings.Uplinks, settings.Uplink{Name: entry.Name, Interface: "no-" + entry.Name})
				}
			}
			for _, other := range gateways {
				if other != branch {
					other.Start()
				}
			}
			commitOperations(t, gateways[0], 2, "update site site-6 !uplinks"+formatNewUplink("cable", "mpls", endpoint))
			branch.Start()
			waitForVersion(t, branch, 2)
			branch.WaitUntilReady()
		})
	}
}
