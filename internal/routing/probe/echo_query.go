package probe

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// answerEchoQuery tells a gateway of release 0.3, whose query arrived on path, which probe last arrived on another of its paths.
// That release needs the answer to leave a slow path in time. Later ones send no query.
func (p *Shard) answerEchoQuery(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	query, err := wire.ParseEchoMessage(message)
	if err != nil || now.Sub(arrivalTime) > schedulingMargin { // A gateway with a backlog may not have read the probes yet.
		return
	}
	queried := query.Path
	queried.Site = path.Site
	monitor := p.FindPeer(path.Site).findMonitor(queried.Reverse(path.Site))
	if monitor == nil {
		return
	}
	if echo := monitor.inbound.buildEcho(now); echo.IsValid {
		report := query
		report.Type, report.SendTime, report.HoldTime = wire.MessageEchoReport, echo.SendTime, echo.HoldTime
		p.buffer = report.Append(p.buffer[:0])
		p.options.Sender.SendProbe(now, path, mesh.Urgent, mesh.ClassAgreed, p.buffer)
	}
}
