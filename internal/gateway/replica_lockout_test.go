package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/units"
)

// separateNetworks drops the datagrams between configtest's private network and its Internet, whatever the inventory says.
type separateNetworks struct{ mesh.DatagramSender }

func (s separateNetworks) SendDatagram(datagram mesh.Datagram) {
	if isPrivate := datagram.Remote.Addr().AsSlice()[1] == 1; isPrivate == (datagram.Uplink == mpls) {
		s.DatagramSender.SendDatagram(datagram)
	}
}

// newReplicaFixture returns a mesh whose sites have only the uplinks mpls and isp.
func newReplicaFixture(tb testing.TB, modifySite func(site *config.SiteSpec), setThreads func(*gateway.Options)) *fixture {
	tb.Helper()
	genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
		site.Uplinks = site.Uplinks[:lte]
		modifySite(site)
	}), nil)
	if err != nil {
		tb.Fatal(err)
	}
	f := startFixture(tb, genesis, func(options *gateway.Options) { options.Sender = separateNetworks{options.Sender} }, setThreads)
	f.RunFor(5 * time.Second)
	return f
}

func runInlineAndWithThreads(t *testing.T, run func(t *testing.T, setThreads func(*gateway.Options))) {
	t.Run("inline", func(t *testing.T) { run(t, func(*gateway.Options) {}) })
	t.Run("threads", func(t *testing.T) { run(t, gatewaytest.WithShardThreads) })
}

// submitDraft submits operations, with every hazard allowed, through each running replica until one finds a quorum.
func (f *fixture) submitDraft(draft config.Edit, operations string) (result replication.EditResult) {
	f.tb.Helper()
	draft.Allow, draft.Operations = []config.Hazard{config.HazardAll}, configtest.ParseOperations(f.tb, operations)
	for _, node := range f.Nodes[:config.ReplicaCount] {
		if node.IsPaused {
			continue
		}
		draft.ID = config.NewEditID()
		edit, err := node.Config().SignEdit(configtest.OperatorKey(), draft)
		if err != nil {
			f.tb.Fatal(err)
		}
		isDone := false
		node.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result, isDone = outcome, true })
		f.waitUntil(5*time.Second, "the outcome of an edit", func() bool { return isDone })
		if !strings.Contains(result.Reason, "no quorum") {
			break
		}
	}
	return result
}

func (f *fixture) expectEdit(operations string, expectedOutcome replication.Outcome, expectedReason string) {
	f.tb.Helper()
	if result := f.submitDraft(config.Edit{}, operations); result.Outcome != expectedOutcome || !strings.Contains(result.Reason, expectedReason) {
		f.tb.Fatalf("%s: %v (%s), expected %v (%s)", operations, result.Outcome, result.Reason, expectedOutcome, expectedReason)
	}
}

// expectQuorumAfterRestart discards the endpoints that the gateways have learned.
func (f *fixture) expectQuorumAfterRestart() {
	f.tb.Helper()
	f.RunFor(time.Second)
	for _, node := range f.Nodes {
		drop := func(bool) (time.Duration, bool) { return 0, true } // a packet in flight would reveal its sender's endpoint
		node.Impairments[mpls], node.Impairments[isp] = drop, drop
	}
	f.RunFor(100 * time.Millisecond)
	for _, node := range f.Nodes {
		clear(node.Impairments[:])
		node.Restart(f.tb)
	}
	f.RunFor(8 * time.Second)
	f.expectEdit("set policy probe priority=3", replication.OutcomeAcknowledged, "")
}

const (
	swapCarriers = "update site site-# uplinks.mpls.carrier=isp uplinks.isp.carrier=mpls"
	// The gateway has no socket for an uplink that replaces another.
	replaceUplinks = "update site site-# !uplinks.mpls !uplinks.isp uplinks.new.carrier=isp uplinks.new.capacity=1Gbit uplinks.new.endpoint=127.9.0.#:1"
	mistypePorts   = "update site site-# uplinks.mpls.endpoint=127.1.0.#:% uplinks.isp.endpoint=127.2.0.#:%"
)

func formatEdit(template string, site mesh.SiteID, port int) string {
	return strings.NewReplacer("#", fmt.Sprint(site), "%", fmt.Sprint(port)).Replace(template)
}

func TestThirdMistakeInReplicaUplinksIsRefused(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		for name, template := range map[string]string{"swapped carriers": swapCarriers, "replaced uplinks": replaceUplinks} {
			t.Run(name, func(t *testing.T) {
				f := newReplicaFixture(t, func(*config.SiteSpec) {}, setThreads)
				f.expectEdit(formatEdit(template, 1, 0), replication.OutcomeAcknowledged, "")
				f.RunFor(2 * time.Second) // in the first second after a gateway is cut off, its edits may end as unknown
				f.expectEdit(formatEdit(template, 2, 0), replication.OutcomeAcknowledged, "")
				f.expectEdit(formatEdit(template, 3, 0), replication.OutcomeRefused, "would leave 2 voting replicas")
				f.expectQuorumAfterRestart()
			})
		}
	})
}

func TestReplicaIsNotReaddressedWhileTwoOthersAreDown(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		f := newReplicaFixture(t, func(*config.SiteSpec) {}, setThreads)
		f.Nodes[3].IsPaused, f.Nodes[4].IsPaused = true, true
		f.RunFor(3 * time.Second)
		f.expectEdit(formatEdit(swapCarriers, 1, 0), replication.OutcomeRefused, "correct their uplinks: site-4, site-5")
		f.expectEdit("update site site-1 uplinks.isp.capacity=1Gbit prefixes=10.9.0.0/24", replication.OutcomeAcknowledged, "")
		f.expectEdit(formatEdit(swapCarriers, 4, 0), replication.OutcomeAcknowledged, "")
	})
}

func TestConcurrentEditsCannotReaddressThreeReplicas(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		f := newReplicaFixture(t, func(*config.SiteSpec) {}, setThreads)
		acknowledgedCount := 0
		for site := range mesh.SiteID(config.ReplicaCount) {
			edit, err := f.source.Config().SignEdit(configtest.OperatorKey(), config.Edit{
				ID: config.NewEditID(), Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, formatEdit(swapCarriers, site+1, 0)),
			})
			if err != nil {
				t.Fatal(err)
			}
			f.source.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, result replication.EditResult) {
				if result.Outcome == replication.OutcomeAcknowledged {
					acknowledgedCount++
				}
			})
		}
		f.RunFor(5 * time.Second)
		if acknowledgedCount < 1 || acknowledgedCount > 2 {
			t.Errorf("%d edits were acknowledged, expected 1 or 2", acknowledgedCount)
		}
		f.expectQuorumAfterRestart()
	})
}

func TestCorrectChangesOfAllReplicasNeedNoPause(t *testing.T) {
	for name, modifySite := range map[string]func(*config.SiteSpec){
		"public uplinks": func(*config.SiteSpec) {},
		"replicas that meet only at relays": func(site *config.SiteSpec) {
			site.Relay = site.Name == "site-6" || site.Name == "site-7"
			for index := range site.Uplinks {
				if !site.Relay {
					site.Uplinks[index].NAT, site.Uplinks[index].Endpoint = true, netip.AddrPort{}
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
				site.Uplinks = site.Uplinks[:lte]
				modifySite(site)
			}), nil)
			if err != nil {
				t.Fatal(err)
			}
			f := startFixture(t, genesis)
			f.RunFor(8 * time.Second)
			for site := range mesh.SiteID(config.ReplicaCount) {
				f.expectEdit(formatEdit("update site site-# !uplinks.isp", site+1, 0), replication.OutcomeAcknowledged, "")
			}
		})
	}
}

func TestOtherFieldsOfReplicasCannotEndEdits(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		for _, changes := range []string{
			"uplinks.mpls.metered=true uplinks.isp.metered=true", "uplinks.mpls.capacity=1kbit uplinks.isp.capacity=1kbit", "prefixes=127.#.0.0/16",
		} {
			f := newReplicaFixture(t, func(*config.SiteSpec) {}, setThreads)
			for site := range mesh.SiteID(config.ReplicaCount) {
				f.expectEdit(formatEdit("update site site-# "+changes, site+1, 0), replication.OutcomeAcknowledged, "")
			}
			f.expectQuorumAfterRestart()
		}
	})
}

func TestRelayThatJoinsTheReplicasIsKept(t *testing.T) {
	genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
		site.Relay = site.Name == "site-6"
		site.Uplinks = site.Uplinks[:isp]
		site.Uplinks[mpls].NAT = !site.Relay
	}), nil)
	if err != nil {
		t.Fatal(err)
	}
	f := startFixture(t, genesis)
	f.RunFor(8 * time.Second)
	for _, operations := range []string{"update site site-6 relay=false", "delete site site-6", "update site site-6 uplinks.mpls.endpoint=127.9.0.1:1"} {
		f.expectEdit(operations, replication.OutcomeRefused, "changing the relays")
	}
	f.submitDraft(config.Edit{}, "update site site-6 uplinks.mpls.metered=true") // nobody keeps a tunnel to a metered uplink open
	f.expectQuorumAfterRestart()
	f.expectEdit("update site site-7 relay=true", replication.OutcomeAcknowledged, "")
}

func TestReplicasKeepTheirHomeRelaysAcrossRegions(t *testing.T) {
	const firstLiveRelay = 195
	inventory := configtest.NewInventory(firstLiveRelay + config.ReplicaCount)
	for index := range inventory.Sites {
		site := &inventory.Sites[index]
		site.Relay, site.Uplinks = index >= config.ReplicaCount, site.Uplinks[:isp]
		if !site.Relay {
			site.Uplinks[mpls].NAT, site.Uplinks[mpls].Endpoint = true, netip.AddrPort{}
		} else if index < firstLiveRelay {
			site.Region = fmt.Sprint("unused-", index)
		}
	}
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		t.Fatal(err)
	}
	f := startFixture(t, genesis)
	for _, relay := range f.Nodes[config.ReplicaCount:firstLiveRelay] {
		relay.IsPaused = true
	}
	f.RunFor(8 * time.Second)
	f.expectEdit("update site site-1 region=new-1", replication.OutcomeAcknowledged, "")
	var result replication.EditResult
	for site := mesh.SiteID(2); site <= config.ReplicaCount; site++ {
		result = f.submitDraft(config.Edit{}, formatEdit("update site site-# region=new-#", site, 0))
	}
	if result.Outcome != replication.OutcomeRefused {
		t.Errorf("the last replica left the region of its working relay: %+v, expected a refusal", result)
	}
	f.expectQuorumAfterRestart()
}

func TestAutomaticRevertsCannotCutOffThreeReplicas(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		const timeout = time.Minute
		f := newReplicaFixture(t, func(site *config.SiteSpec) {
			if site.Name <= "site-3" {
				site.Uplinks[isp].Name, site.Uplinks[isp].Carrier = "isp", "mpls"
			}
		}, setThreads)
		for site := range mesh.SiteID(3) {
			correction := formatEdit("update site site-# uplinks.isp.carrier=isp", site+1, 0)
			if result := f.submitDraft(config.Edit{ConfirmWithin: units.Duration(timeout)}, correction); result.Version == 0 {
				t.Fatalf("correction of site %d: %+v, expected an acknowledgement", site+1, result)
			}
			f.RunFor(5 * time.Second)
		}
		for _, node := range f.Nodes[:3] {
			failUplinks(node, mpls) // the site now depends on the unconfirmed edit
		}
		f.RunFor(2 * timeout)
		f.expectQuorumAfterRestart()
		if unconfirmed := f.source.Config().UnconfirmedEdits(); len(unconfirmed) != 1 {
			t.Errorf("%d edits await their revert, expected 1", len(unconfirmed))
		}
	})
}

func TestNoSeriesOfMistakesEndsAllEdits(t *testing.T) {
	runInlineAndWithThreads(t, func(t *testing.T, setThreads func(*gateway.Options)) {
		templates := []string{
			swapCarriers, replaceUplinks, mistypePorts, mistypePorts, mistypePorts,
			"update site site-# !uplinks.mpls", "update site site-# !uplinks.isp",
			"update site site-# uplinks.isp.nat=true uplinks.mpls.nat=true", "update site site-# !uplinks.isp.endpoint !uplinks.mpls.endpoint",
			"update site site-# relay=false", "update site site-# relay=true",
		}
		for seed := range uint64(12) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				f, random := newReplicaFixture(t, func(*config.SiteSpec) {}, setThreads), rand.New(rand.NewPCG(seed, 0))
				var series []string
				defer func() { t.Log("acknowledged:\n", strings.Join(series, "\n")) }()
				for range 12 {
					site, template := mesh.SiteID(1+random.IntN(config.ReplicaCount+1)), templates[random.IntN(len(templates))]
					// Four wrong endpoints in a row displace the last working one from the former endpoints.
					for port := range 1 + 3*strings.Count(template, "%")/2 {
						if edit := formatEdit(template, site, 1+port); f.submitDraft(config.Edit{}, edit).Outcome == replication.OutcomeAcknowledged {
							series = append(series, edit)
						}
					}
				}
				f.expectQuorumAfterRestart()
				if len(slices.Compact(series)) < 2 {
					t.Errorf("%d edits were acknowledged, expected at least 2", len(series))
				}
			})
		}
	})
}
