package forwarder

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// transmitter encrypts consecutive payloads of one route into one buffer, which
// the kernel splits into datagrams (UDP_SEGMENT). It is not safe for concurrent use.
type transmitter struct {
	forwarder *Forwarder
	sealer    *datapath.Sealer
	outputs   [mesh.MaxUplinks]uplinkOutput
	total     *trafficCounter

	// The current message. route is zero if there is none.
	route       datapath.Route
	hop         datapath.Hop
	writer      *udp.Writer // nil if route is unusable
	buffer      []byte
	segmentSize int
	queued      Traffic
}

type uplinkOutput struct {
	socket *udp.Socket
	writer *udp.Writer
}

func (f *Forwarder) newTransmitter(total *trafficCounter) *transmitter {
	return &transmitter{forwarder: f, sealer: f.options.Codec.NewSealer(), total: total, buffer: make([]byte, 0, udp.MaxSegmentedSize)}
}

// sendPayload queues payload, which it does not retain, until the next flush at the latest.
func (t *transmitter) sendPayload(route datapath.Route, payload []byte) {
	if route != t.route || !t.canAppend(len(payload)+t.hop.Overhead) {
		t.flush()
		t.startMessage(route, len(payload))
	}
	previousLength := len(t.buffer)
	if t.writer != nil {
		t.buffer = t.sealer.Seal(t.buffer, payload)
	}
	if len(t.buffer) == previousLength {
		t.forwarder.countDrop(DropNoTunnel)
		return
	}
	t.queued.addPacket(payload)
}

// canAppend reports whether a datagram of size can join the current message, in which only the last may be shorter.
func (t *transmitter) canAppend(size int) bool {
	return size <= t.segmentSize && len(t.buffer) == int(t.queued.Packets)*t.segmentSize &&
		t.queued.Packets < udp.MaxSegmentCount && len(t.buffer)+size <= udp.MaxSegmentedSize
}

func (t *transmitter) startMessage(route datapath.Route, payloadSize int) {
	hop, ok := t.sealer.SetRoute(clock.Read(), route)
	t.route, t.hop, t.segmentSize, t.writer = route, hop, payloadSize+hop.Overhead, nil
	socket := t.forwarder.sockets[hop.Uplink].Load()
	if !ok || socket == nil {
		return
	}
	output := &t.outputs[hop.Uplink]
	if output.socket != socket {
		*output = uplinkOutput{socket: socket, writer: socket.NewWriter(socketBatchSize)}
	}
	t.writer = output.writer
}

// flush sends the current message. It blocks while the socket's buffer is full.
func (t *transmitter) flush() {
	t.route = datapath.Route{}
	if len(t.buffer) == 0 {
		return
	}
	t.queued.flushTo(t.total)
	t.writer.Write(udp.Message{Payload: t.buffer, Remote: t.hop.Endpoint, SegmentSize: t.segmentSize})
	err := t.writer.Flush()
	// The kernel refuses to segment above the path MTU, and on some devices without checksum offload.
	// It accepts single datagrams, and fragments them if necessary.
	if len(t.buffer) > t.segmentSize && (errors.Is(err, unix.EMSGSIZE) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EIO)) {
		for datagram := range slices.Chunk(t.buffer, t.segmentSize) {
			t.writer.Write(udp.Message{Payload: datagram, Remote: t.hop.Endpoint})
		}
		err = t.writer.Flush()
	}
	if err != nil {
		t.forwarder.countDrop(DropOutputError)
	}
	t.buffer = t.buffer[:0]
}
