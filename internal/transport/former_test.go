package transport

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

var editedEndpoint = netip.MustParseAddrPort("127.9.9.9:7470")

func TestTunnelSurvivesWrongEndpoint(t *testing.T) {
	for _, change := range []string{"uplinks.mpls.endpoint=" + editedEndpoint.String(), "!uplinks.mpls.endpoint", "uplinks.mpls.nat=true"} {
		network := newTestNetwork(t)
		path, link := mesh.Path{Site: branchB}, network.getNode(branchB).links[0]
		network.measureEcho(branchA, path)
		link.formerEndpoints = []netip.AddrPort{link.endpoint}
		network.applyOperation(config.ActionUpdate, branchB, change)
		for range 2 {
			if elapsedTime := network.measureEcho(branchA, path); elapsedTime != roundTrip {
				t.Errorf("%s: echo after %v, expected %v", change, elapsedTime, roundTrip)
			}
			network.runFor(20 * time.Second)
		}
		network.getNode(branchA).startProcess()
		network.getNode(branchB).startProcess()
		network.measureEcho(branchA, path)
	}
}

func TestTunnelMovesOnceReplacementAuthenticates(t *testing.T) {
	network := newTestNetwork(t)
	path, link := mesh.Path{Site: branchB}, network.getNode(branchB).links[0]
	network.measureEcho(branchA, path)
	link.formerEndpoints = []netip.AddrPort{link.endpoint}
	network.applyOperation(config.ActionUpdate, branchB, "uplinks.mpls.endpoint="+editedEndpoint.String())
	network.runFor(time.Minute)
	delete(network.uplinks, link.endpoint)
	link.endpoint, network.uplinks[editedEndpoint] = editedEndpoint, link
	if elapsedTime := network.measureEcho(branchA, path); elapsedTime > 2*roundTrip {
		t.Errorf("echo after %v, expected at most %v", elapsedTime, 2*roundTrip)
	}
}
