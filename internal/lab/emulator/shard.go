package emulator

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/udp"
)

const (
	// tickInterval is how often a shard polls its sockets. Polling saves each sending
	// gateway the cost of waking the shard. Delays count from the kernel's receive
	// timestamp, so the wait for the next tick is part of a packet's delay.
	tickInterval   = 2 * time.Millisecond
	batchSize      = 64
	maxPayloadSize = 2048
)

// shard is one goroutine's share of the packets.
type shard struct {
	emulator    *Emulator
	readers     [2]*udp.Reader // by index in Ports.Public
	writers     [2]*udp.Writer
	random      *rand.Rand
	transmitter *underlay.Transmitter
	queue       delayQueue
	frame       []byte // scratch space for ForwardPacket
	accepted    bucket // the previous contents of injected

	mutex         sync.Mutex // guards the fields below
	injected      bucket
	statistics    Statistics
	sendDropCount uint64 // since the start
}

func newShard(emulator *Emulator, sockets shardSockets, random *rand.Rand) *shard {
	s := &shard{
		emulator:    emulator,
		random:      random,
		transmitter: underlay.NewTransmitter(emulator.options.Network),
		queue:       delayQueue{buckets: map[int64]*bucket{}},
	}
	for index, socket := range sockets {
		s.readers[index], s.writers[index] = socket.NewReader(batchSize, maxPayloadSize), socket.NewWriter(batchSize)
	}
	return s
}

func (s *shard) run(ctx context.Context) error {
	now := s.emulator.options.Now
	s.queue.nextTick = int64(now() / tickInterval)
	for ctx.Err() == nil {
		tickTime := now().Truncate(tickInterval)
		isDrained := true
		for index, reader := range s.readers {
			messages, err := reader.ReadQueued()
			if err != nil {
				return err
			}
			s.acceptMessages(messages, s.emulator.plan.Ports[index])
			isDrained = isDrained && reader.IsDrained()
		}
		s.acceptInjectedPackets()
		s.queue.removeDuePackets(tickTime, s.deliverPackets)
		if isDrained {
			time.Sleep(tickTime + tickInterval - now())
		}
	}
	return nil
}

// acceptMessages routes the messages that arrived on port. It ignores those that no gateway of this lab sent.
func (s *shard) acceptMessages(messages []udp.Message, port uint16) {
	if len(messages) == 0 {
		return
	}
	e := s.emulator
	now, wallTime := e.options.Now(), time.Now().UnixNano()
	e.networkMutex.RLock()
	defer e.networkMutex.RUnlock()
	for index := range messages {
		message := &messages[index]
		p := packet{
			sendTime:    now - max(time.Duration(wallTime-message.Timestamp), 0),
			source:      message.Remote,
			destination: netip.AddrPortFrom(message.Local, port),
			payload:     message.Payload,
		}
		if p.source.Port() == e.options.Sockets.Ports.Gateway && p.resolveTunnel(e.plan) {
			s.acceptPacket(now, &p)
		}
	}
}

func (s *shard) acceptInjectedPackets() {
	s.mutex.Lock()
	s.accepted.reset()
	s.accepted, s.injected = s.injected, s.accepted
	s.mutex.Unlock()
	packets := s.accepted.packets
	if len(packets) == 0 {
		return
	}
	s.emulator.networkMutex.RLock()
	defer s.emulator.networkMutex.RUnlock()
	now := s.emulator.options.Now()
	for index := range packets {
		s.acceptPacket(now, &packets[index])
	}
}

func (s *shard) acceptPacket(now time.Duration, p *packet) {
	if now-max(p.sendTime, p.dueTime) > maxBacklog {
		s.emulator.backlogDropCount.Add(1)
		return
	}
	s.routePacket(p)
}

// routePacket passes p to its next stage. A packet that is not yet transmitted
// belongs to another host only if several hosts share one machine and its ports.
func (s *shard) routePacket(p *packet) {
	siteID := p.getNextSite()
	switch site := s.emulator.sites[siteID]; {
	case site == nil:
		s.frame = p.appendFrame(s.frame[:0])
		if !s.emulator.options.ForwardPacket(siteID, s.frame) {
			s.emulator.backlogDropCount.Add(1)
		}
	case p.dueTime != 0:
		s.queue.addPacket(*p)
	default:
		p.source = site.sendPacket(p)
		transmission := s.transmitter.Transmit(s.random, p.tunnel, len(p.payload))
		for _, delay := range transmission.Delays[:transmission.CopyCount] {
			p.dueTime = max(p.sendTime+delay, 1)
			s.routePacket(p)
		}
	}
}

func (s *shard) deliverPackets(packets []packet) {
	e := s.emulator
	ports, now := e.options.Sockets.Ports, e.options.Now()
	for index := range packets {
		p := &packets[index]
		if !e.sites[p.tunnel.To.Site].admitPacket(now, p) {
			continue
		}
		writer := s.writers[0]
		if p.source.Port() == ports.Public[1] {
			writer = s.writers[1]
		}
		receiver := netip.AddrPortFrom(underlay.GetLocalAddress(p.tunnel.To), ports.Gateway)
		writer.Write(udp.Message{Payload: p.payload, Local: p.source.Addr(), Remote: receiver})
	}
	var sendDropCount uint64
	for _, writer := range s.writers {
		_ = writer.Flush() // reported through DropCount
		sendDropCount += writer.DropCount()
	}

	now = e.options.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendDropCount = sendDropCount
	for index := range packets {
		s.statistics.addPacket(now - packets[index].dueTime)
	}
}
