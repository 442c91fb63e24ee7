package probe

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// minLateRoundTrip distinguishes an echo that expired in transit from one that expired in the peer's hold time or in a local queue.
const minLateRoundTrip = WindowDuration / 2

// lateEcho is the latest round trip, since the current proof, that completed too late for the window.
// It is neither a sample nor a proof, but it shows that the path is slow and has not failed (P5). The zero value means none.
type lateEcho struct {
	sendTime   mesh.Time // of the echoed probe
	expiryTime mesh.Time // no check results in StateFailed before it
}

// recordLateEcho handles an echo that validateEcho rejected. A repeated echo has no effect, because it shows no outbound delivery.
func (p *Prober) recordLateEcho(now, arrivalTime mesh.Time, monitor *Monitor, echo wire.Echo) {
	sendTime := echo.SendTime.Expand(now)
	isNew := echo.IsValid && sendTime > max(monitor.proofTime, monitor.lateEcho.sendTime) && sendTime <= monitor.lastSendTime
	if !isNew || arrivalTime.Sub(sendTime)-echo.HoldTime < minLateRoundTrip {
		return
	}
	monitor.lateEcho = lateEcho{sendTime: sendTime, expiryTime: arrivalTime.Add(WindowDuration)}
	if monitor.state == StateFailed && arrivalTime > monitor.failureTime {
		p.setState(now, monitor, StateDown)
	}
}
