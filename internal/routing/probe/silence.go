package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// silenceQueryInterval is the interval at which an unanswered silence query is repeated.
const silenceQueryInterval = 60 * time.Millisecond

// querySilence asks the peer, over another path, whether the requests of monitor's check have failed to
// arrive for stepTolerance. With both directions silent, the verdict takes half as long. It returns the next deadline.
func (p *Prober) querySilence(now mesh.Time, monitor *Monitor) mesh.Time {
	c := &monitor.check
	if c.silenceTime == 0 || c.isOutboundSilent {
		return mesh.Never
	}
	if c.nextQueryTime = max(c.nextQueryTime, c.startTime.Add(stepTolerance)); now < c.nextQueryTime {
		return c.nextQueryTime
	}
	if path, _, ok := p.SelectControlPath(now, monitor.Path.Site, 0); ok {
		query := wire.SilenceMessage{Type: wire.MessageSilenceQuery, StartTime: wire.NewTimestamp(c.startTime), Path: monitor.Path}
		p.options.Sender.Send(now, path, mesh.Urgent, query.Append(p.buffer[:0]))
	}
	c.nextQueryTime = now.Add(silenceQueryInterval)
	return c.nextQueryTime
}

func (p *Prober) handleSilenceMessage(now mesh.Time, path mesh.Path, data []byte) {
	message, err := wire.ParseSilenceMessage(data)
	if err != nil {
		return
	}
	peer := p.peersByID.Get(path.Site)
	if message.Type == wire.MessageSilenceConfirmation {
		message.Path.Site = path.Site
		if monitor := peer.findMonitor(message.Path); monitor != nil && monitor.IsChecking() && message.StartTime == wire.NewTimestamp(monitor.check.startTime) {
			monitor.check.isOutboundSilent = true
			p.watchMonitor(now, monitor)
		}
		return
	}
	// Only an end that has itself been sending into the silence confirms it, so that the querying end's silence means loss too.
	monitor := peer.findMonitor(message.Path.Reverse(path.Site))
	if monitor == nil || monitor.unacknowledgedTime == 0 || now.Sub(monitor.unacknowledgedTime) < stepTolerance {
		return
	}
	if monitor.inbound.arrivalTime != 0 && monitor.inbound.sendTime.Sub(message.StartTime) < 0 {
		message.Type = wire.MessageSilenceConfirmation
		p.options.Sender.Send(now, path, mesh.Urgent, message.Append(p.buffer[:0]))
	}
}
