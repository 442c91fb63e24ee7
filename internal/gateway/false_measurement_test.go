package gateway_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// falseReporter replaces the gateway of a node. It holds that site's key, and sends
// probes whose echoes are valid and whose other fields are false.
type falseReporter struct {
	node      *gatewaytest.Node
	transport *transport.Transport
	random    *rand.Rand
	receiver  mesh.SiteID
	echoes    [mesh.MaxUplinks][mesh.MaxUplinks]wire.Echo // by local and remote uplink
}

func newFalseReporter(f *fixture, site mesh.SiteID) *falseReporter {
	r := &falseReporter{node: f.Nodes[site-1], random: rand.New(rand.NewPCG(1, 1)), receiver: f.source.Site.ID}
	var err error
	if r.transport, err = transport.New(f.Now, transport.Options{
		Site: site, Key: configtest.SiteKey(site), Config: r.node.Config(),
		Random: rand.NewChaCha8([32]byte{}), Sender: r.node, Handler: r, Router: r,
	}); err != nil {
		f.tb.Fatal(err)
	}
	r.node.IsPaused = true
	return r
}

func (r *falseReporter) HandleMessage(_, _ mesh.Time, path mesh.Path, message []byte) {
	if probe, err := wire.ParseProbe(message); err == nil && path.Site == r.receiver &&
		wire.MessageType(message[0]).Protocol() == wire.ProtocolProbe {
		r.echoes[path.Local][path.Remote] = wire.Echo{IsValid: true, SendTime: probe.SendTime}
	}
}

func (*falseReporter) HandlePeerReady(mesh.Time, mesh.SiteID)   {}
func (*falseReporter) HandlePeerRestart(mesh.Time, mesh.SiteID) {}

func (*falseReporter) RequestEarlyMessages(mesh.Time, mesh.Path) {}

func (*falseReporter) SelectControlPath(mesh.Time, mesh.SiteID, int) (mesh.Path, time.Duration, bool) {
	return mesh.Path{}, 0, false
}

// runStep advances the mesh by one step, and then sends probeCount probes on each tunnel that the receiver has probed.
func (r *falseReporter) runStep(f *fixture, probeCount int) {
	f.RunFor(gatewaytest.StepDuration)
	for _, datagram := range r.node.TakeDatagrams() {
		r.transport.Receive(f.Now, datagram)
	}
	for local, echoes := range r.echoes {
		for remote, echo := range echoes {
			path := mesh.Path{Site: r.receiver, Local: mesh.UplinkIndex(local), Remote: mesh.UplinkIndex(remote)}
			for index := 0; echo.IsValid && index < probeCount; index++ {
				r.transport.Send(f.Now, path, mesh.Urgent, r.buildProbe(f.Now, echo).Append(nil))
			}
		}
	}
	r.transport.Send(f.Now, mesh.Path{Site: r.receiver}, mesh.Urgent,
		wire.LegMessage{Type: wire.MessageLegReport, Site: toTarget.Site}.Append(nil))
	r.transport.Advance(f.Now)
}

func (r *falseReporter) buildProbe(now mesh.Time, echo wire.Echo) *wire.Probe {
	var reports []wire.Report
	for kind := range wire.ReportQueueDelay + 1 {
		for uplink := range mesh.UplinkIndex(mesh.MaxUplinks) {
			reports = append(reports, wire.Report{Kind: kind, Uplink: uplink, Age: time.Millisecond, Lower: 100, Mean: 100})
		}
	}
	echo.PacketCount, echo.LostCount = r.random.Uint32N(wire.PacketCountModulus), uint16(r.random.Uint32())
	return &wire.Probe{
		InUse: true, Rate: 7, SequenceNumber: uint16(r.random.IntN(32)),
		SendTime: wire.NewTimestamp(now), NextInterval: time.Millisecond, Version: 1,
		Echo: echo, Uplinks: wire.UplinkStatus{Down: mesh.UplinkSet(r.random.Uint32()) & mesh.AllUplinks},
		Reports: reports,
	}
}

// Site 1 is the most trusted peer of source: a home relay behind the same trunks. Its
// probes come in bursts, so that the silence after each looks like a failed uplink.
func TestFalseMeasurementsFailNoPathThatAvoidsTheirSender(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "direct")
	reporter := newFalseReporter(f, 1)
	for step := range 6000 {
		reporter.runStep(f, max(0, min(1, step%100-30)))
	}
	expectNothingDown(t, f.source, func(path mesh.Path) bool { return path.Site == 1 || path.Relay == 1 })
	f.expectMoveCount(0)
	if loss := f.source.ListPaths(f.Now, toTarget.Site)[0].Metrics.LossPercent; loss < 99 {
		t.Errorf("estimated loss of %.1f%%, expected the reported 100%%", loss)
	}
	failUplinks(f.target, mpls)
	for range 300 {
		reporter.runStep(f, 1)
	}
	f.expectDecision(id, isp, mesh.ReasonPathFailed)
}

func TestProbeFloodUsesBoundedMemory(t *testing.T) {
	f := newFixture(t)
	reporter, initialSize := newFalseReporter(f, 1), heaptest.MeasureLiveSize()
	for range 400 {
		reporter.runStep(f, 200)
	}
	f.expectHeapGrowthBelow(initialSize, 2<<20)
	f.expectDecision(f.openFlow(toTarget, "direct"), mpls, mesh.ReasonDefaultPath)
}

func (*falseReporter) ServesFlows(mesh.Path) bool { return false }

func (*falseReporter) IsDown(mesh.Path) bool { return false }
