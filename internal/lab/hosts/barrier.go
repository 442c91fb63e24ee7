package hosts

import (
	"context"
	"errors"
)

// ReduceMax is a barrier: it waits until every host that is not lost has called
// it, and returns the maximum of their values. The root has then handled all frames
// that the others sent it earlier. All hosts must make the same sequence of calls.
func (g *Group) ReduceMax(value int64) (int64, error) {
	if !g.IsRoot() {
		root := g.peers[rootIndex]
		g.Send(rootIndex, kindBarrierArrival, encodeIntegers(value))
		result, ok := root.receiveBarrierValue()
		if !ok {
			<-g.ctx.Done()
			return 0, context.Cause(g.ctx)
		}
		return result, nil
	}
	for _, p := range g.listMonitoredPeers() {
		if peerValue, ok := p.receiveBarrierValue(); ok {
			value = max(value, peerValue)
		}
	}
	for _, p := range g.listMonitoredPeers() {
		g.Send(p.index, kindBarrierRelease, encodeIntegers(value))
	}
	return value, context.Cause(g.ctx)
}

// receiveBarrierValue returns false if the host was lost before it sent a value.
func (p *peer) receiveBarrierValue() (int64, bool) {
	select {
	case value := <-p.barrierValues:
		return value, true
	case <-p.ctx.Done():
	}
	select {
	case value := <-p.barrierValues:
		return value, true
	default:
		return 0, false
	}
}

func (p *peer) handleBarrierFrame(payload []byte) error {
	var value int64
	if err := decodeIntegers(payload, &value); err != nil {
		return err
	}
	select {
	case p.barrierValues <- value:
		return nil
	default:
		return errors.New("second value for one barrier")
	}
}
