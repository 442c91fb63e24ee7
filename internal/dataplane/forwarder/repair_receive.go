package forwarder

import (
	"sync"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/marking"
	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/mesh"
)

// hasOuterClassTag is set in the repair.Tag of a packet whose datagram had its ECN field. The low byte is then that datagram's traffic class.
const hasOuterClassTag repair.Tag = 1 << 8

type inboundKey struct {
	path mesh.Path
	id   repair.StreamID
	// duplicates also identifies the sending process.
	duplicates *duplicate.Filter
}

type inboundStream struct {
	inboundKey
	ecnMonitor *marking.ECNMonitor

	mutex    sync.Mutex
	receiver *repair.Receiver // nil once the stream has ended
	streamTimer
}

// receiveStreamPacket takes a device buffer that holds a payload of a repair stream.
func (w *ingress) receiveStreamPacket(path mesh.Path, buffer []byte) {
	packet, ok := repair.ParsePacket(buffer[deviceOffset:])
	if !ok {
		w.countDrop(DropMalformed)
		return
	}
	var tag repair.Tag
	if !packet.IsOriginal() {
		w.countCopyBytes(path, len(buffer)-deviceOffset)
	} else if !w.isFragment {
		tag = hasOuterClassTag | repair.Tag(w.outerClass)
	}
	isDirect := packet.IsOriginal() // without a stream
	if stream := w.ensureInbound(path, &packet); stream != nil {
		stream.mutex.Lock()
		if stream.receiver != nil {
			isDirect = stream.receiver.HandlePacket(w.now, &packet, tag, w.selectStream(stream))
			stream.armBy(w.now, stream.receiver.NextDeadline())
		} else {
			w.repairStream = nil
		}
		stream.mutex.Unlock()
	}
	if isDirect {
		w.receivePacket(path, buffer[repair.Overhead:])
	}
}

// ensureInbound returns the stream of the opener's last plaintext, or nil if the budget has no room for a new one.
func (w *ingress) ensureInbound(path mesh.Path, packet *repair.Packet) *inboundStream {
	s, key := &w.repairs, inboundKey{path, packet.StreamID, w.opener.DuplicateFilter()}
	if w.repairStream != nil && w.repairStream.inboundKey == key {
		return w.repairStream
	}
	s.mutex.RLock()
	stream := s.inbound[key]
	s.mutex.RUnlock()
	if stream != nil {
		return stream
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream = s.inbound[key]; stream != nil {
		return stream
	}
	if receiver := repair.NewReceiver(w.now, packet, s.inboundBudget, &s.counters); receiver != nil {
		stream = &inboundStream{inboundKey: key, ecnMonitor: w.opener.ECNMonitor(), receiver: receiver}
		stream.streamTimer, s.inbound[key] = s.newTimer(stream), stream
	}
	return stream
}

func (i *inboundStream) advance(worker *ingress) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.receiver == nil {
		return
	}
	i.receiver.Advance(worker.now, worker.selectStream(i))
	worker.flushPackets() // before the stream's next packet can be delivered
	if !i.receiver.IsIdle(worker.now) {
		i.rearm(worker.now, i.receiver.NextDeadline())
		return
	}
	i.receiver.Close()
	i.receiver = nil
	worker.repairs.mutex.Lock()
	defer worker.repairs.mutex.Unlock()
	delete(worker.repairs.inbound, i.inboundKey)
}

// streamOutput is an ingress as the repair.Output of its repairStream.
type streamOutput ingress

func (w *ingress) selectStream(stream *inboundStream) *streamOutput {
	w.repairStream = stream
	return (*streamOutput)(w)
}

// DeliverPayload implements repair.Output. payload may lie in the first unused device buffer.
func (o *streamOutput) DeliverPayload(payload []byte, tag repair.Tag) {
	w, stream := (*ingress)(o), o.repairStream
	if w.batch.usedCount == len(w.batch.buffers) || !w.mayCoalesce {
		w.flushPackets()
	}
	messageClass := w.outerClass
	w.uplink, w.releasedStream, w.mayCoalesce = stream.path.Local, stream, true
	w.outerClass, w.isFragment = ippacket.TrafficClass(tag), tag&hasOuterClassTag == 0
	w.receivePacket(stream.path, append(w.batch.buffers[w.batch.usedCount][:deviceOffset], payload...))
	w.outerClass, w.releasedStream = messageClass, nil
}

// SendRequest implements repair.Output. A request is no sample of its path.
func (o *streamOutput) SendRequest(payload []byte) {
	o.answers.sendPayload(datapath.Route{Path: o.repairStream.path, IsProbe: true}, 0, payload)
}

// getSenderState returns the state of the current packet's sending process and path.
func (w *ingress) getSenderState() (*duplicate.Filter, *marking.ECNMonitor) {
	if stream := w.releasedStream; stream != nil {
		return stream.duplicates, stream.ecnMonitor
	}
	return w.opener.DuplicateFilter(), w.opener.ECNMonitor()
}
