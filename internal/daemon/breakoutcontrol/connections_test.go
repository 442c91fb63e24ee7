package breakoutcontrol

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestUnansweredFlowIsDecidedAgainUnlessItPassesAHub(t *testing.T) {
	filter := connectionFilter{New(Options{Site: 3}), new(Status)}
	tuple := ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "203.0.113.1:514")
	if filter.status.Config = configtest.New(t, 5); !filter.mayBreakOut(mesh.DefaultSegment, tuple) {
		t.Error("a flow without a route of the mesh keeps its way, expected a new decision")
	}
	filter.status.Config = configtest.ApplyText(t, filter.status.Config, "update site site-1 prefixes=0.0.0.0/0")
	if filter.mayBreakOut(mesh.DefaultSegment, tuple) {
		t.Error("a flow through a hub is decided again, expected it to stay")
	}
}
