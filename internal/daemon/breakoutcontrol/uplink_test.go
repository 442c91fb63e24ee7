package breakoutcontrol

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDenialAppliesToTheNextPacketOfAConnection(t *testing.T) {
	worker, status := &New(Options{Site: 3}).uplinks[0], new(Status)
	key := newKey(mesh.DefaultSegment, ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "203.0.113.1:443"))
	status.Config = configtest.New(t, 5)
	for _, step := range []struct {
		edit     string
		isDenied bool
	}{
		{"create policy web action=deny match.dst_ports=80", false},
		{"update policy web match.dst_ports=443", true},
		{"delete policy web", false},
	} {
		status.Config = configtest.ApplyText(t, status.Config, step.edit)
		for _, isUpload := range []bool{false, true} {
			if _, isDenied := worker.trackPacket(1, status, key, 100, isUpload); isDenied != step.isDenied {
				t.Errorf("after %q, with isUpload %v: isDenied %v, expected %v", step.edit, isUpload, isDenied, step.isDenied)
			}
		}
	}
}
