package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/transport"
)

func TestEmptyReplicasTakeNoEditWhileSiteOfLaterVersionSends(t *testing.T) {
	inventory := newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] })
	added := inventory.Sites[6]
	withoutSite, withOtherKey := inventory, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] })
	withoutSite.Sites, withOtherKey.Sites[6].PublicKey = inventory.Sites[:6], configtest.SiteKey(1007).Public()
	operations := fmt.Sprintf("set site site-7 region=%s public_key=%v uplinks.mpls.carrier=mpls uplinks.mpls.capacity=1Gbit uplinks.mpls.endpoint=%v",
		added.Region, added.PublicKey, added.Uplinks[mpls].Endpoint)
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		for name, testCase := range map[string]struct {
			inventory     config.InventorySpec
			isolationTime time.Duration
		}{"added site": {withoutSite, 0}, "changed key": {withOtherKey, 0}, "group formed first": {withoutSite, 5 * time.Second}} {
			t.Run(name, func(t *testing.T) {
				genesis, err := config.NewGenesis(testCase.inventory, nil)
				if err != nil {
					t.Fatal(err)
				}
				later, err := genesis.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, operations)})
				if err != nil {
					t.Fatal(err)
				}
				f := startFixture(t, later, setThreads, func(options *gateway.Options) {
					if options.Site != 7 {
						options.Genesis = genesis
					}
				})
				f.target.IsUplinkFailed[mpls] = true
				f.RunFor(testCase.isolationTime)
				f.target.IsUplinkFailed[mpls] = false
				for range 10 {
					f.RunFor(3 * time.Second)
					f.expectEdit("set policy probe priority=3", replication.OutcomeRefused, "sends as site ID 7")
				}
				if state := f.Nodes[0].ConfigPlane().State(); testCase.isolationTime == 0 && state != replication.StateCatchingUp {
					t.Errorf("a replica is %v on version 1, expected %v", state, replication.StateCatchingUp)
				}
			})
		}
	})
}

// startWithAddedUplink returns a mesh at version 1, in whose network site 7 works only on an uplink that version 2 adds.
func startWithAddedUplink(t *testing.T, hasLaterVersion bool) *fixture {
	t.Helper()
	genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
		if site.Name == "site-7" {
			site.Uplinks = site.Uplinks[:isp]
		}
	}), nil)
	if err != nil {
		t.Fatal(err)
	}
	withUplink, err := genesis.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t,
		"update site site-7 uplinks.isp.carrier=isp uplinks.isp.capacity=1Gbit uplinks.isp.endpoint=127.9.0.7:1")})
	if err != nil {
		t.Fatal(err)
	}
	return startFixture(t, withUplink, func(options *gateway.Options) {
		if options.Site != 7 || !hasLaterVersion {
			options.Genesis = genesis
		}
		if options.Site == 7 {
			options.Sender = uplinkFilter{options.Sender, isp}
		}
	})
}

// uplinkFilter drops the datagrams of all uplinks but one.
type uplinkFilter struct {
	mesh.DatagramSender
	uplink mesh.UplinkIndex
}

func (s uplinkFilter) SendDatagram(datagram mesh.Datagram) {
	if datagram.Uplink == s.uplink {
		s.DatagramSender.SendDatagram(datagram)
	}
}

func TestKnownSiteOnUnknownUplinkStopsNoEdit(t *testing.T) {
	f := startWithAddedUplink(t, false)
	for range 10 {
		for _, trial := range f.target.ListTrialUplinks() {
			f.target.QueryThroughTrialUplink(f.Now, trial, 1<<isp)
			f.RunFor(time.Second)
		}
	}
	if f.Nodes[0].Transport().Counters().Rejected[transport.RejectUnknownPath] == 0 {
		t.Fatal("the replica rejected no packet, expected those of the trial")
	}
	f.expectEdit("set policy probe priority=3", replication.OutcomeAcknowledged, "")
}

func TestKnownSiteOnUplinkOfLaterVersionStopsEdits(t *testing.T) {
	f := startWithAddedUplink(t, true)
	f.RunFor(10 * time.Second)
	f.expectEdit("set policy probe priority=3", replication.OutcomeRefused, "sends as site ID 7")
}

func TestSiteOfAnotherMeshStopsNoEdit(t *testing.T) {
	other := configtest.New(t, 7)
	for _, siteCount := range []int{6, 7} {
		genesis, err := config.NewGenesis(configtest.NewInventory(siteCount), []policy.Spec{{Name: "corrected"}})
		if err != nil {
			t.Fatal(err)
		}
		f := startFixture(t, other, func(options *gateway.Options) {
			if options.Site != 7 {
				options.Genesis = genesis
			}
		})
		f.RunFor(10 * time.Second)
		f.expectEdit("set policy probe priority=3", replication.OutcomeAcknowledged, "")
	}
}
