package probe

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestEchoQueryOfPreviousReleaseIsAnswered(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	query := wire.EchoMessage{Type: wire.MessageEchoQuery, QueryTime: wire.NewTimestamp(f.now)}
	f.receiver.outbox = nil
	f.receiver.prober.HandleMessage(f.now, f.now, f.receiver.monitor.Path, query.Append(nil))
	if len(f.receiver.outbox) != 1 {
		t.Fatalf("%d answers, expected 1", len(f.receiver.outbox))
	}
	inbound := f.receiver.monitor.inbound
	report, err := wire.ParseEchoMessage(f.receiver.outbox[0].content)
	if err != nil || report.Type != wire.MessageEchoReport || report.QueryTime != query.QueryTime || report.SendTime != inbound.sendTime ||
		(report.HoldTime-f.now.Sub(inbound.arrivalTime)).Abs() > wire.TimestampResolution {
		t.Errorf("report %+v and error %v, expected the newest probe of %+v", report, err, inbound)
	}
}
