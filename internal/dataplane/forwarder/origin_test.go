package forwarder

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestSharedLANCannotPassANewFlowAsAReply(t *testing.T) {
	m := newTestMesh(t)
	m.activateVersion(configtest.Apply(t, m.config, configtest.NewOperation(t, config.ActionCreate, config.KindPolicy, "servers",
		"action=deny", "match.src_prefixes=172.16.0.0/24")), m.hub)
	m.hub.decision = mesh.Decision{Path: mesh.Path{Site: 3}, Reason: mesh.ReasonWithinSLA}
	packet := newPacket(serviceTuple.Reverse(), ippacket.FlagACK)
	m.hub.injectPackets(packet)
	m.hub.expectPackets(ippacket.NewTCPReset(packet)) // at the answer, because no time passes
	if sent, owned := m.hub.ReadStatistics().Sent.Packets, m.hub.table.OwnedCount(); sent != 0 || owned != 0 {
		t.Errorf("the hub sent %d packets and owns %d flows, expected none", sent, owned)
	}
}

func TestAnswerCannotAdmitADeniedInboundFlow(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.server)
	m.areBindingsDelayed = true
	m.client.injectPackets(newPacket(serverTuple, ippacket.FlagACK))
	m.server.expectDrops(DropDenied, 1)
	output := m.client.newTransmitter(nil)
	answer := originProbe{kind: kindOriginAnswer, key: flow.NewTupleKey(serverTuple.Reverse()), origin: originLocal}
	output.sendPayload(datapath.Route{Path: directPath, IsProbe: true}, 0, encodeOriginProbe(answer))
	output.flush()
	for count := range uint64(2) {
		m.client.injectPackets(newPacket(serverTuple, ippacket.FlagACK))
		m.server.expectDrops(DropDenied, 2+count)
	}
}

func FuzzReadCutOffs(f *testing.F) {
	recordSize := binary.Size(cutOffRecord{})
	f.Add(make([]byte, 2*recordSize+1))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if records, err := readCutOffs(path); len(records) != len(content)/recordSize || (err == nil) != (len(content)%recordSize == 0) {
			t.Errorf("%d records and the error %v from %d bytes", len(records), err, len(content))
		}
	})
}
