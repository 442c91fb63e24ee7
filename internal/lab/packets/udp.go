package packets

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// tunnelOverhead is what a gateway adds to an IP packet on a direct path.
	tunnelOverhead = underlay.HeaderSize + wire.SessionHeaderSize + wire.TagSize
	// datagramOverhead is the difference between a UDP flow's packet on the underlay and its payload.
	datagramOverhead = tunnelOverhead + underlay.HeaderSize
	// A payload is its send time, as a big-endian run time, and padding.
	timestampSize = 8
)

// stream sends one direction of a UDP flow at a constant rate, or in bursts of one.
type stream struct {
	*session
	host         *host
	direction    direction
	wireSize     int
	interval     time.Duration
	nextSendTime time.Duration
	phases       *traffic.Phases // nil unless it is an on/off flow
}

// addStream starts a stream at a random phase. The lab opens flows on a common tick,
// which would otherwise synchronize their packets.
func (h *host) addStream(s *session, direction direction, now time.Duration) {
	rate := s.Pattern.GetBurstRate(s.Rate)
	added := &stream{session: s, host: h, direction: direction, wireSize: traffic.GetPacketSize(rate, false)}
	added.interval = max(computeSerializationDelay(added.wireSize, rate), 1)
	if s.Pattern.Burst != 0 {
		added.phases = traffic.NewPhases(s.Pattern, s.ID, direction == reverse, now)
	}
	added.scheduleSend(now + rand.N(added.interval))
	if direction == reverse {
		s.replyStream.Store(added)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streams = append(h.streams, added)
}

// scheduleSend sets the next send time to the first one from sendTime on, in steps of the interval, that is not in a pause.
func (s *stream) scheduleSend(sendTime time.Duration) {
	for s.nextSendTime = sendTime; s.phases != nil; s.nextSendTime += (s.phases.End - s.nextSendTime).Truncate(s.interval) + s.interval {
		if s.phases.Advance(s.nextSendTime); s.phases.IsBurst {
			return
		}
	}
}

func (s *stream) isStopped() bool {
	return !s.isActive() || s.direction == reverse && s.replyStream.Load() != s
}

// sendDatagrams sends the due packets of a host's streams.
func (e *Endpoints) sendDatagrams(h *host) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streams = slices.DeleteFunc(h.streams, (*stream).isStopped)
	var payload [underlayMTU]byte
	now := e.now()
	for _, s := range h.streams {
		for s.nextSendTime <= now {
			tuple, sendTime := s.Tuple(), e.now()
			if s.direction == reverse {
				tuple = tuple.Reverse()
			}
			binary.BigEndian.PutUint64(payload[:], uint64(sendTime))
			h.ports[s.direction].writer.WriteCopy(udp.Message{
				Payload: payload[:max(s.wireSize-datagramOverhead, timestampSize)], Local: tuple.Source.Addr(), Remote: tuple.Destination,
				TrafficClass: s.getTrafficClass(),
			})
			s.recordSend(s.direction, sendTime)
			h.statistics.AddPacket(sendTime - s.nextSendTime)
			s.scheduleSend(s.nextSendTime + s.interval)
		}
	}
	for _, port := range h.ports {
		_ = port.writer.Flush() // While the gateway is stopped there is no route, and the packets count as lost.
	}
}

// receiveDatagrams measures the packets that have reached a host. A server replies to a flow from its first packet on.
func (e *Endpoints) receiveDatagrams(h *host) error {
	err := h.ports[forward].readMessages(e.now, func(arrivalTime time.Duration, message *udp.Message) {
		e.measureDatagram(reverse, netip.AddrPortFrom(message.Local, clientPort), arrivalTime, message.Payload)
	})
	if err != nil {
		return err
	}
	return h.ports[reverse].readMessages(e.now, func(arrivalTime time.Duration, message *udp.Message) {
		if f := e.measureDatagram(forward, message.Remote, arrivalTime, message.Payload); f != nil {
			if s := f.session.Load(); s.isActive() && !s.isRepliedFrom(h) {
				h.addStream(s, reverse, e.now())
			}
		}
	})
}

func (s *session) isRepliedFrom(h *host) bool {
	current := s.replyStream.Load()
	return current != nil && current.host == h
}

// measureDatagram returns the flow of a packet, or nil if it belongs to none.
func (e *Endpoints) measureDatagram(direction direction, client netip.AddrPort, arrivalTime time.Duration, payload []byte) *flow {
	id, isClient := DecodeClient(client)
	f := e.findFlow(id)
	if !isClient || f == nil || len(payload) < timestampSize {
		return nil
	}
	f.recordDatagram(direction, time.Duration(binary.BigEndian.Uint64(payload)), arrivalTime, len(payload)+datagramOverhead)
	return f
}
