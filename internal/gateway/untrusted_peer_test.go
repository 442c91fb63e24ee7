package gateway_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
	"pathmesh.example/pathmesh/internal/wire"
)

// newForgedUpdate returns the version after base, with the signature of signer in every replica's position.
func newForgedUpdate(tb testing.TB, base *config.Config, signer mesh.SiteID) *wire.Update {
	edit := configtest.SignEdit(tb, base, "uncommitted",
		configtest.NewOperation(tb, config.ActionSet, config.KindPolicy, "forged", "priority=0"))
	next, err := base.Apply(edit)
	if err != nil {
		tb.Fatal(err)
	}
	update := &wire.Update{Certificate: gossip.NewCertificate(next), Edits: [][]byte{edit.Encode()}}
	for index := range update.Certificate.Signatures {
		update.Certificate.Signatures[index] = gossip.SignVersion(configtest.SiteKey(signer).SigningKey(), next)
	}
	return update
}

// listSampleMessages returns a well-formed message of every type.
func listSampleMessages(tb testing.TB, base *config.Config) [][]byte {
	probe := wire.Probe{
		IsRequest: true, InUse: true, Rate: 7, NextInterval: time.Second, Version: 1, Echo: wire.Echo{IsValid: true},
		Uplinks: wire.UplinkStatus{Down: mesh.AllUplinks},
		Reports: []wire.Report{{Age: time.Second, Lower: 9}}, Withdrawals: []wire.Withdrawal{{State: 3}},
	}
	var update wire.FlowUpdateWriter
	update.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 9})
	for _, kind := range []wire.FlowRecordKind{wire.FlowBind, wire.FlowRestore, wire.FlowClose} {
		decision := wire.FlowDecision{Version: 1, Path: mesh.Path{Relay: 2}, Reason: mesh.ReasonWithinSLA}
		update.AppendRecord(&wire.FlowRecord{
			Kind: kind, ID: 1 + uint64(kind), Decision: decision, Policy: 1, Service: 1, Rate: 1, Tuple: wire.FlowTuple{Protocol: 6},
		})
	}
	relayed := wire.RelayedPacket{OtherLeg: mesh.Path{Site: 6}}
	initiationHeader := wire.NewPacketHeader(wire.PacketInitiation, toTarget.Site, relayed.OtherLeg, mesh.Urgent)
	relayed.Packet = wire.AppendSetupPacket(nil, initiationHeader, wire.VersionRange{
		Lowest: wire.MinVersion, Highest: wire.MaxVersion,
	}, make([]byte, 64))
	endpoint := base.Site(toTarget.Site).Uplinks[0].Endpoint
	messages := [][]byte{
		{byte(wire.MessagePing)}, {byte(wire.MessagePong)},
		wire.AppendRelayedPacket(nil, wire.MessageRelayRequest, relayed),
		wire.AppendRelayedPacket(nil, wire.MessageRelayDelivery, relayed),
		wire.AppendRelayedPacket(nil, wire.MessageSignalRequest, relayed),
		wire.AppendSignalDelivery(nil, wire.SignalDelivery{Source: endpoint, Packet: relayed.Packet}),
		wire.AppendEndpointChange(nil, endpoint),
		wire.AppendFragment(nil, wire.Fragment{MessageID: 1000, MessageSize: 1 << 20, Data: make([]byte, wire.FragmentSize)}),
		wire.AppendFragmentAck(nil, wire.FragmentAck{ContiguousCount: 1, Bitmap: []byte{1}}),
		probe.Append(nil), new(wire.Probe).Append(nil),
		wire.LegMessage{Type: wire.MessageLegQuery, Site: 6}.Append(nil),
		wire.LegMessage{Type: wire.MessageLegReport, Site: 6, Legs: []wire.Leg{{LatencyMs: 1}}}.Append(nil),
		update.Bytes(), wire.AppendFlowAck(nil, wire.FlowAck{BootNonce: 1, Sequence: 1, RefusedRecords: []int{0}}),
	}
	for _, message := range []wire.ConfigMessage{
		&wire.VersionQuery{Version: 1, Nonce: 1, Subscribe: true}, &wire.VersionReport{Version: 2, Nonce: 1},
		&wire.UpdateRequest{}, &wire.UpdateNotice{Size: 1}, newForgedUpdate(tb, base, toTarget.Site),
		&wire.RaftMessage{GroupID: 1, Data: []byte{8, 3}},
		&wire.Bootstrap{RaftID: 1, Record: []byte{1}}, &wire.Eviction{RaftID: 1, GroupID: 1, Term: 9},
		&wire.VersionSignature{Version: 2, Signature: make([]byte, 64)},
		&wire.ReplicaQuery{RequestID: 1, PrecedesEdit: true}, &wire.ReplicaStatus{Phase: wire.ReplicaVoter, Term: 9, Leader: 7},
		&wire.EditRequest{RequestID: 1, Term: 9, Edit: []byte{1}}, &wire.LookupRequest{RequestID: 1, EditID: []byte("id")},
		&wire.HistoryRequest{RequestID: 1, LastVersion: 9, Limit: -1}, &wire.ReplicaReply{RequestID: 1, Code: wire.ReplyOK, Version: 2},
	} {
		messages = append(messages, wire.EncodeConfigMessage(message))
	}
	for kind := range wire.QueryKind(6) {
		messages = append(messages, wire.QueryMessage{Type: wire.MessageQueryRequest, Kind: kind, Payload: []byte{0xff}}.Encode())
	}
	return append(messages, wire.QueryMessage{Type: wire.MessageQueryReply, Kind: 1, Payload: []byte{0x80}}.Encode())
}

// sendToAll makes sender transmit message, in its own sessions, to every other site.
func (f *fixture) sendToAll(sender *gatewaytest.Node, message []byte) {
	for _, node := range f.Nodes {
		sender.Transport().Send(f.Now, mesh.Path{Site: node.Site.ID}, mesh.Urgent, message)
	}
}

// newUntrustedPeerFixture returns a fixture whose target has a session with every site.
func newUntrustedPeerFixture(tb testing.TB) *fixture {
	f := newFixture(tb)
	f.sendToAll(f.target, []byte{byte(wire.MessagePing)})
	f.openFlow(toTarget, "voice")
	f.RunFor(100 * time.Millisecond)
	return f
}

// expectUndisturbedMesh requires version 1 everywhere, no path down that avoids target, and a working flow to the service.
func (f *fixture) expectUndisturbedMesh() {
	f.tb.Helper()
	// The rates in a peer's bindings count as load, so they may change which path is taken.
	if decision := f.decisions[f.openFlow(toService, "voice")]; decision.Reason != mesh.ReasonWithinSLA {
		f.tb.Errorf("decision %+v, expected a path within the SLA", decision)
	}
	for _, node := range f.Nodes[:len(f.Nodes)-1] {
		expectNothingDown(f.tb, node, func(path mesh.Path) bool { return path.Site == toTarget.Site })
		if version := node.Config().Version; version != 1 {
			f.tb.Errorf("%s runs version %d, expected 1", node.Site.Name, version)
		}
	}
}

// FuzzAuthenticatedPeer makes a branch send two arbitrary messages to the relays, the replicas and another branch.
func FuzzAuthenticatedPeer(f *testing.F) {
	for pair := range slices.Chunk(listSampleMessages(f, newFixture(f).source.Config()), 2) {
		f.Add(pair[0], pair[len(pair)-1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		network := newUntrustedPeerFixture(t)
		for _, message := range [][]byte{first, second} {
			if len(message) > 0 && len(message) <= wire.MaxMessageSize {
				network.sendToAll(network.target, message)
			}
			network.RunFor(time.Second)
		}
		network.expectUndisturbedMesh()
	})
}

func (f *fixture) expectHeapGrowthBelow(initialSize, limit int64) {
	f.tb.Helper()
	growth := heaptest.MeasureLiveSize() - initialSize
	f.tb.Logf("the heap grew by %d bytes", growth)
	if growth > limit {
		f.tb.Errorf("heap growth of %d bytes, expected at most %d", growth, limit)
	}
}

func TestMutatedMessagesOfAuthenticatedPeerUseBoundedMemory(t *testing.T) {
	f, random := newUntrustedPeerFixture(t), rand.New(rand.NewPCG(1, 1))
	samples, initialSize := listSampleMessages(t, f.source.Config()), heaptest.MeasureLiveSize()
	for range 200 {
		for _, sample := range samples {
			message := bytes.Clone(sample)
			for range random.IntN(3) {
				message[random.IntN(min(len(message), 32))] = byte(random.Uint32())
			}
			f.sendToAll(f.target, message)
		}
		f.RunFor(gatewaytest.StepDuration)
	}
	f.expectHeapGrowthBelow(initialSize, 2<<20)
	f.expectUndisturbedMesh()
}

func TestForgedVersionIsRefusedAndDoesNotBlockCatchingUp(t *testing.T) {
	f := newUntrustedPeerFixture(t)
	forged := newForgedUpdate(t, f.source.Config(), toTarget.Site)
	failUplinks(f.source, mpls, isp, lte)
	f.submitEdit("update policy voice priority=0")
	f.RunFor(10 * time.Second)
	failUplinks(f.source)
	f.target.IsPaused = true // It would otherwise serve the committed version.
	f.waitUntil(5*time.Second, "version 2", func() bool {
		for _, message := range []wire.ConfigMessage{
			&wire.VersionReport{Version: math.MaxUint64}, &wire.UpdateNotice{Size: math.MaxUint32}, forged,
		} {
			f.sendToAll(f.target, wire.EncodeConfigMessage(message))
		}
		return f.source.Config().Version > 1
	})
	if f.source.Config().Digest() != f.Nodes[0].Config().Digest() {
		t.Error("version 2 differs from that of the replicas")
	}
}
