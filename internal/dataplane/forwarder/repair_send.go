package forwarder

import (
	"sync"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// outboundKey identifies the packets that nothing on the way reorders on purpose.
type outboundKey struct {
	path       mesh.Path
	outerDSCP  policy.DSCP
	isCritical bool
	// peerBootNonce keeps a restarted peer from getting a packet that its previous process has delivered.
	peerBootNonce uint64
}

type outboundStream struct {
	key   outboundKey
	id    repair.StreamID
	label scheduler.Label // of its parity packets, markers and retransmissions

	mutex  sync.Mutex
	sender *repair.Sender // nil once the stream has ended
	streamTimer
}

// wrapPayload returns payload as a packet of its stream, or unchanged if it needs no repair. The result is valid until the next call.
// The current route must be that of label, and have a plan.
func (t *transmitter) wrapPayload(label *scheduler.Label, payload []byte) []byte {
	method := t.repairPlan.GetMethod(label.RepairPolicyID, label.HasCopies)
	if method.IsZero() || len(payload)+2*repair.Overhead > maxFragmentedSize {
		return payload
	}
	// A later acknowledgment replaces a lost one. Holding it would stall the transfer, and then release a burst.
	method.KeepsOrder = method.KeepsOrder && !isPureAcknowledgment(payload[label.HeaderSize:])
	outerDSCP := t.dscps.getOuterClass(label.Route.Priority, label.TrafficClass).DSCP()
	key := outboundKey{label.Route.Path, outerDSCP, label.Route.IsCritical(), t.hop.PeerBootNonce}
	stream := t.repairStream
	if stream == nil || stream.key != key {
		stream = t.forwarder.repairs.ensureOutbound(t.routeTime, key, label)
	}
	if t.repairStream = stream; stream == nil {
		return payload
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.sender == nil {
		t.repairStream = nil
		return payload
	}
	now := clock.Read()
	t.repairBuffer = stream.sender.AppendPacket(now, t.repairBuffer[:0], payload, label.FlowID, method, t.repairPlan.RoundTrip)
	stream.armBy(now, stream.sender.NextDeadline())
	return t.repairBuffer
}

func isPureAcknowledgment(packet []byte) bool {
	const maxSize = 128 // of the IP and TCP headers, with options
	var header ippacket.Header
	return len(packet) <= maxSize && header.Parse(packet) && header.TCPFlags&ippacket.FlagACK != 0 && header.TCPNextSequence == header.TCPSequence
}

// ensureOutbound returns nil if the budget has no room for a new stream. first is the label of the packet that starts it.
func (s *repairState) ensureOutbound(now mesh.Time, key outboundKey, first *scheduler.Label) *outboundStream {
	s.mutex.RLock()
	stream := s.outbound[key]
	s.mutex.RUnlock()
	if stream != nil {
		return stream
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream = s.outbound[key]; stream != nil {
		return stream
	}
	s.lastStreamID++
	sender := repair.NewSender(now, s.lastStreamID, s.outboundBudget, &s.counters)
	if sender == nil {
		return nil
	}
	// Repair is scheduled and metered as copies are. It passes the queue of a transfer, and reaches the socket that its originals do.
	route := datapath.Route{Path: key.path, IsCopy: true, Priority: datapath.CriticalCopyPriority, PeerBootNonce: key.peerBootNonce}
	if !key.isCritical {
		route.Priority++
	}
	stream = &outboundStream{key: key, id: s.lastStreamID, sender: sender, label: scheduler.Label{
		Route: route, HostID: uint64(key.path.Site), FlowID: uint64(s.lastStreamID),
		TrafficClass: ippacket.NewTrafficClass(first.TrafficClass.DSCP(), ippacket.NotECT),
	}}
	stream.streamTimer = s.newTimer(stream)
	stream.rearm(now, sender.NextDeadline())
	s.outbound[key], s.outboundByID[stream.id] = stream, stream
	return stream
}

func (o *outboundStream) advance(worker *ingress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.sender == nil {
		return
	}
	now := clock.Read()
	o.sender.Advance(now, func(payload []byte) { worker.transit.addRepairPayload(&o.label, payload) })
	if !o.sender.IsIdle(now) {
		o.rearm(now, o.sender.NextDeadline())
		return
	}
	o.sender.Close()
	o.sender = nil
	s := &worker.repairs
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.outbound, o.key)
	delete(s.outboundByID, o.id)
}

// addRepairPayload adds a copy of payload.
func (r *packetRun) addRepairPayload(label *scheduler.Label, payload []byte) {
	if r.selectRoute(&label.Route); len(r.buffer) >= maxRunSize {
		r.schedulePayloads()
	}
	start := len(r.buffer)
	r.buffer = append(r.buffer, payload...)
	r.packets = append(r.packets, labeledPayload{*label, r.buffer[start:]})
}

// handleRepairRequest answers a request that arrived on path, unless the path's plan has ended, as it does for congestion.
func (w *ingress) handleRepairRequest(path mesh.Path, payload []byte) {
	request, ok := repair.ParseRequest(payload)
	if !ok {
		w.countDrop(DropMalformed)
		return
	}
	w.repairs.mutex.RLock()
	stream := w.repairs.outboundByID[request.StreamID]
	w.repairs.mutex.RUnlock()
	if stream == nil || stream.key.path != path || w.repairs.findPlan(w.now, path) == nil {
		return
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.sender != nil {
		stream.sender.HandleRequest(w.now, request, func(payload []byte) { w.transit.addRepairPayload(&stream.label, payload) })
	}
}
