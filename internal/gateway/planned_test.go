package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/fleetview"
)

type senderFunc func(mesh.Datagram)

func (f senderFunc) SendDatagram(datagram mesh.Datagram) { f(datagram) }

func TestPlannedSitesAreNeitherContactedNorCountedAsDown(t *testing.T) {
	const installedCount, plannedRelay = 8, 9
	inventory := configtest.NewRolloutInventory(installedCount, 3000)
	inventory.Sites[plannedRelay-1].Relay = true
	inventory.Services[0].Sites = append(inventory.Services[0].Sites, inventory.Sites[plannedRelay-1].Name)
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		t.Fatal(err)
	}
	sentBytes := 0
	f := startFixture(t, genesis, func(options *gateway.Options) {
		sender := options.Sender
		options.Sender = senderFunc(func(datagram mesh.Datagram) {
			if address := datagram.Remote.Addr().As4(); address[2] > 0 || address[3] > installedCount {
				t.Fatalf("site %d sent a packet to the planned site at %v", options.Site, datagram.Remote)
			}
			sentBytes += len(datagram.Payload)
			sender.SendDatagram(datagram)
		})
	})
	f.RunFor(5 * time.Second)
	startTime := f.Now
	id := f.openFlow(mesh.Destination{Site: plannedRelay}, "default")
	if reason := f.decisions[id].Reason; reason != mesh.ReasonUnreachable || f.Now != startTime {
		t.Errorf("a flow to a planned site is %v after %v, expected unreachable at once", reason, f.Now.Sub(startTime))
	}
	if site := f.decisions[f.openFlow(toService, "default")].Path.Site; site != 1 && site != 2 {
		t.Errorf("a flow to the service uses site %d, expected 1 or 2", site)
	}

	sentBytes = 0
	fleet := fleetview.Encode(f.source.Site.ID, collectFleet(t, f.Mesh, f.source))
	t.Logf("all gateways sent %d bytes during the fleet query", sentBytes)
	if fleet.SiteCount != installedCount || fleet.AnsweredSiteCount != installedCount || len(fleet.Faults) > 0 || sentBytes > 200_000 {
		t.Errorf("fleet %v at a cost of %d bytes, expected %d sites that all answer, no fault and under 200 kB", fleet, sentBytes, installedCount)
	}
	failUplinks(f.target, mpls, isp, lte) // an isolated gateway tries random sites and backup relays
	f.RunFor(3 * time.Minute)
}

func TestFleetQueryIsCheapWithThousandsOfAbsentSites(t *testing.T) {
	t.Parallel()
	const runningCount, siteCount, maxQueryBytes = 8, 3000, 600_000
	sentBytes := 0
	network := gatewaytest.NewMesh(t, configtest.New(t, siteCount), func(options *gateway.Options) {
		sender := options.Sender
		options.Sender = senderFunc(func(datagram mesh.Datagram) {
			sentBytes += len(datagram.Payload)
			sender.SendDatagram(datagram)
		})
	})
	network.Nodes = network.Nodes[:runningCount]
	const period = 15 * time.Second // It spans every retransmission to an absent site.
	network.RunFor(period)
	sentBytes = 0
	network.RunFor(period)
	sentBytes = -sentBytes // The query costs what exceeds a period without one.
	endTime, origin := network.Now.Add(period), network.Nodes[runningCount-1]
	fleet := fleetview.Encode(origin.Site.ID, collectFleet(t, network, origin))
	network.RunFor(endTime.Sub(network.Now))
	t.Logf("all gateways sent %d bytes for the fleet query", sentBytes)
	if fleet.AnsweredSiteCount != runningCount || len(fleet.UnansweredSites) != siteCount-runningCount || sentBytes > maxQueryBytes {
		t.Errorf("%d sites answered at a cost of %d bytes, expected %d and at most %d", fleet.AnsweredSiteCount, sentBytes, runningCount, maxQueryBytes)
	}
}
