package emulator

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/sys/udp"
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
	emulator *Emulator
	readers  [2]*udp.Reader // by index in Ports.Public
	writers  [2]*udp.Writer
	random   *rand.Rand
	queue    delayQueue
	frame    []byte         // scratch space for ForwardPacket
	received []packet       // scratch space for acceptMessages
	admitted []siteDelivery // scratch space for deliverPackets
	accepted bucket         // the previous contents of injected

	// networkMutex guards network and transmitter. It is never held across a system call. Each shard
	// has its own network, so a shard that the kernel has preempted delays no other.
	networkMutex sync.Mutex
	network      *underlay.Network
	transmitter  *underlay.Transmitter

	mutex         sync.Mutex // guards the fields below
	injected      bucket
	deliveries    []siteDelivery // not recorded yet
	statistics    Statistics
	sendDropCount uint64 // since the start
}

func newShard(emulator *Emulator, sockets shardSockets, random *rand.Rand) *shard {
	network := underlay.NewNetwork(emulator.options.Topology)
	s := &shard{
		emulator:    emulator,
		random:      random,
		network:     network,
		transmitter: underlay.NewTransmitter(network),
		queue:       delayQueue{buckets: map[int64]*bucket{}},
	}
	for index, socket := range sockets.receiving {
		s.readers[index], s.writers[index] = socket.NewReader(batchSize, maxPayloadSize), sockets.sending[index].NewWriter(batchSize)
	}
	return s
}

func (s *shard) run(ctx context.Context) error {
	now := s.emulator.options.Now
	s.queue.nextTick = int64(now() / tickInterval)
	sleep := SleepThread
	if runtime.GOMAXPROCS(0) == 1 {
		sleep = time.Sleep // A blocked thread would keep the only processor from the goroutines that write to other hosts.
	}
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
		if s.emulator.options.FinishBatch != nil {
			s.emulator.options.FinishBatch()
		}
		s.queue.removeDuePackets(tickTime, s.deliverPackets)
		if isDrained {
			sleep(tickTime + tickInterval - now())
		}
	}
	return nil
}

// SleepThread blocks in the kernel for at most duration. Unlike time.Sleep, it wakes no other thread
// and does not depend on a runtime timer, which the garbage collector's workers can delay.
func SleepThread(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_ = unix.Nanosleep(&timeout, nil) // after EINTR, the shard polls early
	}
}

// acceptMessages routes the messages that arrived on port. It ignores those that no gateway
// of this lab sent, and those over maxPayloadSize, which the reader returns with an empty payload.
func (s *shard) acceptMessages(messages []udp.Message, port uint16) {
	if len(messages) == 0 {
		return
	}
	e := s.emulator
	now, wallTime := e.options.Now(), time.Now().UnixNano()
	s.received = s.received[:0]
	for index := range messages {
		message := &messages[index]
		p := packet{
			sendTime:    now - max(time.Duration(wallTime-message.Timestamp), 0),
			source:      message.Remote,
			destination: netip.AddrPortFrom(message.Local, port),
			payload:     message.Payload,
		}
		if len(p.payload) > 0 && p.source.Port() == e.options.Sockets.Ports.Gateway && p.resolveTunnel(e.plan) {
			s.received = append(s.received, p)
		}
	}
	s.acceptPackets(now, s.received)
}

func (s *shard) acceptInjectedPackets() {
	s.mutex.Lock()
	s.accepted.reset()
	s.accepted, s.injected = s.injected, s.accepted
	s.mutex.Unlock()
	if len(s.accepted.packets) > 0 {
		s.acceptPackets(s.emulator.options.Now(), s.accepted.packets)
	}
}

// acceptPackets modifies packets. It takes the uplinks' locks in a pass of their own,
// because an atomic operation keeps the CPU from overlapping the cache misses around it.
func (s *shard) acceptPackets(now time.Duration, packets []packet) {
	e := s.emulator
	timely := slices.DeleteFunc(packets, func(p packet) bool {
		isStale := now-max(p.sendTime, p.dueTime) > maxBacklog
		if isStale {
			e.recordDrop(&p, now)
		}
		return isStale
	})
	for index := range timely {
		if p := &timely[index]; p.dueTime == 0 && e.isLocal[p.tunnel.From.Site] {
			p.source = e.getUplink(p.tunnel.From).sendPacket(p)
			e.processes[p.tunnel.From.Site].recordSend()
		}
	}
	s.networkMutex.Lock()
	defer s.networkMutex.Unlock()
	for index := range timely {
		s.routePacket(&timely[index])
	}
}

// routePacket passes p to its next stage. A packet that is not yet transmitted
// belongs to another host only if several hosts share one machine and its ports.
func (s *shard) routePacket(p *packet) {
	switch site := p.getNextSite(); {
	case !s.emulator.isLocal[site]:
		if s.emulator.isCutOff(p) {
			return
		}
		s.frame = p.appendFrame(s.frame[:0])
		if !s.emulator.options.ForwardPacket(site, s.frame, p.dueTime) {
			s.emulator.recordDrop(p, s.emulator.options.Now())
		}
	case p.dueTime != 0:
		s.queue.addPacket(*p)
	default:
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
	s.admitted = s.admitted[:0]
	for index := range packets {
		p := &packets[index]
		if !e.getUplink(p.tunnel.To).admitPacket(now, p) {
			continue
		}
		s.admitted = append(s.admitted, p.describeDelivery(now))
		if !e.processes[p.tunnel.To.Site].isListening() {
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
	s.deliveries = append(s.deliveries, s.admitted...)
	for index := range packets {
		p := &packets[index]
		lag := now - p.dueTime
		s.statistics.AddPacket(lag)
		if lag > LateThreshold {
			e.disturbances.Add(history.Disturbance{
				Start: min(p.sendTime, now), End: now, Kind: history.DisturbanceDelay, Site: p.tunnel.To.Site, Peer: p.tunnel.From.Site, Delay: lag,
			})
		}
	}
}
