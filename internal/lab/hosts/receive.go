package hosts

import (
	"bufio"
	"bytes"
	"fmt"
)

// readFrames returns when the connection ends. A frame that cannot be handled stops the group.
func (g *Group) readFrames(p *peer, reader *bufio.Reader) {
	var buffer []byte
	for {
		kind, payload, err := readFrame(reader, buffer, maxFrameSize)
		if err != nil {
			return
		}
		if err := g.handleFrame(p, kind, payload); err != nil {
			g.cancel(fmt.Errorf("frame of kind %d from %s: %w", kind, g.describeHost(p.index), err))
			return
		}
		buffer = payload
	}
}

func (g *Group) handleFrame(p *peer, kind Kind, payload []byte) error {
	switch kind {
	case kindClockRequest:
		return g.answerClockRequest(p, payload)
	case kindClockReply:
		return g.handleClockReply(p, payload)
	case kindBarrierRelease:
		return g.barriers.handleRelease(payload)
	case kindHeartbeat:
		return nil
	case kindForward:
		return g.forwardFrame(p, payload)
	case kindStream:
		return g.handleStreamFrame(p, payload)
	case kindOutage:
		return g.handleOutageFrame(p, payload)
	default:
		return g.handler.HandleFrame(p.index, kind, payload)
	}
}

// forwardFrame takes no detour, so every hop brings a frame nearer to its destination.
func (g *Group) forwardFrame(sender *peer, payload []byte) error {
	frame, err := parseForwardFrame(payload)
	if err != nil {
		return err
	}
	if frame.destination >= len(g.peers) || frame.destination == g.options.Index {
		return fmt.Errorf("destination %d, expected another host below %d", frame.destination, len(g.peers))
	}
	if !g.queueFrame(g.selectLiveHop(frame.destination), frame) && frame.kind == KindPacket && !g.IsInOutage(frame.destination) {
		return g.handler.HandleFrame(sender.index, KindDroppedPacket, frame.payload)
	}
	return nil
}

// reportDroppedPackets takes the frames that may have been lost with a connection to p.
// It waits for the root's notice, and omits the packets whose loss an outage accounts for.
func (g *Group) reportDroppedPackets(p *peer, frames []byte) {
	if g.getPhase() != phaseRunning || !g.sleep(2*outageTicks*tickInterval) || g.outages.isIsolated.Load() || g.IsInOutage(g.options.Index) {
		return
	}
	var buffer []byte
	for reader := bytes.NewReader(frames); reader.Len() > 0; {
		frame := addressedFrame{destination: p.index}
		frame.kind, buffer, _ = readFrame(reader, buffer, maxFrameSize) // This host wrote the frames, so they are well formed.
		if frame.payload = buffer; frame.kind == kindForward {
			frame, _ = parseForwardFrame(buffer)
		}
		if frame.kind == KindPacket && !g.IsInOutage(frame.destination) {
			_ = g.handler.HandleFrame(p.index, KindDroppedPacket, frame.payload)
		}
	}
}
