package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	testRoundTrip = 30 * time.Millisecond
)

var (
	retransmission = mesh.RepairMethod{MaxDelay: 300 * time.Millisecond, MaxWait: 30 * time.Millisecond, CopyCount: 1, KeepsOrder: true}
	parity         = mesh.RepairMethod{MaxWait: 10 * time.Millisecond, ParityGroupSize: 4, CopyCount: 1}
)

type datagram struct {
	arrivalTime mesh.Time
	payload     []byte
}

type delivery struct {
	index  int
	flowID uint64
	delay  time.Duration // beyond the path's own
}

// testStream joins a Sender and a Receiver in virtual time.
type testStream struct {
	t                             testing.TB
	now                           mesh.Time
	random                        *rand.Rand
	isLost                        func(payload []byte) bool
	jitter                        time.Duration
	senderBudget, receiverBudget  *Budget
	counters                      Counters
	sender                        *Sender
	receiver                      *Receiver
	inFlight                      []datagram
	payloads                      [][]byte
	sendTimes                     []mesh.Time
	deliveries                    []delivery
	repairPacketCount             int // parity packets and retransmissions
	maxSenderSize, maxReceiveSize int
}

func newTestStream(t testing.TB, budgetSize int) *testStream {
	s := &testStream{
		t: t, now: startTime, random: rand.New(rand.NewPCG(1, 2)), isLost: func([]byte) bool { return false },
		senderBudget: NewBudget(budgetSize), receiverBudget: NewBudget(budgetSize),
	}
	s.sender = NewSender(s.now, 7, s.senderBudget, &s.counters)
	return s
}

func (s *testStream) setRandomLoss(loss float64) {
	s.isLost = func([]byte) bool { return s.random.Float64() < loss }
}

// loseOriginals loses the first transmissions of the packets with indexes.
func (s *testStream) loseOriginals(indexes ...int) {
	s.isLost = func(payload []byte) bool {
		packet, ok := ParsePacket(payload)
		return ok && packet.IsOriginal() && slices.Contains(indexes, int(packet.sequence))
	}
}

func (s *testStream) transmit(payload []byte) {
	if payload[0] == kindParity || payload[0] == kindRetransmission {
		s.repairPacketCount++
	}
	if !s.isLost(payload) {
		next := datagram{s.now.Add(testRoundTrip/2 + time.Duration(s.random.Int64N(int64(s.jitter)+1))), bytes.Clone(payload)}
		index, _ := slices.BinarySearchFunc(s.inFlight, next.arrivalTime+1, func(d datagram, t mesh.Time) int { return cmp.Compare(d.arrivalTime, t) })
		s.inFlight = slices.Insert(s.inFlight, index, next)
	}
}

func (s *testStream) SendRequest(payload []byte) { s.transmit(payload) }

func (s *testStream) DeliverPayload(payload []byte, _ Tag) {
	index := int(binary.BigEndian.Uint32(payload))
	if index >= len(s.payloads) || !bytes.Equal(payload, s.payloads[index]) {
		s.t.Fatalf("delivered payload %x, which was not sent", payload)
	}
	s.deliveries = append(s.deliveries, delivery{index, uint64(payload[4]), s.now.Sub(s.sendTimes[index]) - testRoundTrip/2})
	clear(payload)
}

// sendPackets sends count packets of random sizes, interval apart, which take turns among flowCount flows.
func (s *testStream) sendPackets(count, flowCount int, interval time.Duration, method mesh.RepairMethod) {
	for range count {
		index := len(s.payloads)
		payload := append(binary.BigEndian.AppendUint32(nil, uint32(index)), byte(index%flowCount))
		payload = append(payload, bytes.Repeat([]byte{byte(s.random.Uint32())}, s.random.IntN(1400))...)
		s.payloads, s.sendTimes = append(s.payloads, payload), append(s.sendTimes, s.now)
		s.transmit(s.sender.AppendPacket(s.now, nil, payload, uint64(index%flowCount), method, testRoundTrip))
		s.advanceTime(interval)
	}
}

func (s *testStream) advanceTime(duration time.Duration) {
	for endTime := s.now.Add(duration); s.now < endTime; {
		deadline := min(endTime, s.sender.NextDeadline())
		if s.receiver != nil {
			deadline = min(deadline, s.receiver.NextDeadline())
		}
		if len(s.inFlight) > 0 {
			deadline = min(deadline, s.inFlight[0].arrivalTime)
		}
		s.now = max(deadline, s.now+1)
		for len(s.inFlight) > 0 && s.inFlight[0].arrivalTime <= s.now {
			payload := s.inFlight[0].payload
			s.inFlight = s.inFlight[1:]
			s.receive(payload)
		}
		if s.sender.Advance(s.now, s.transmit); s.receiver != nil {
			s.receiver.Advance(s.now, s)
		}
		s.maxSenderSize, s.maxReceiveSize = max(s.maxSenderSize, s.senderBudget.GetUsedSize()), max(s.maxReceiveSize, s.receiverBudget.GetUsedSize())
	}
}

func (s *testStream) receive(payload []byte) {
	if request, ok := ParseRequest(payload); ok {
		s.sender.HandleRequest(s.now, request, s.transmit)
		return
	}
	packet, ok := ParsePacket(payload)
	if !ok {
		s.t.Fatalf("payload %x is malformed", payload)
	}
	if s.receiver == nil {
		s.receiver = NewReceiver(s.now, &packet, s.receiverBudget, &s.counters)
	}
	if s.receiver.HandlePacket(s.now, &packet, 0, s) {
		s.DeliverPayload(packet.Payload(), 0)
	}
}

// finish checks that no packet was delivered twice and that all memory is returned. It returns the share of lost packets.
func (s *testStream) finish() (loss float64) {
	s.advanceTime(2 * time.Second)
	isDelivered := map[int]bool{}
	for _, next := range s.deliveries {
		if isDelivered[next.index] {
			s.t.Errorf("packet %d was delivered twice", next.index)
		}
		isDelivered[next.index] = true
	}
	s.sender.Close()
	s.receiver.Close()
	if senderSize, receiverSize := s.senderBudget.GetUsedSize(), s.receiverBudget.GetUsedSize(); senderSize != 0 || receiverSize != 0 {
		s.t.Errorf("%d and %d bytes are reserved after Close, expected none", senderSize, receiverSize)
	}
	return 1 - float64(len(isDelivered))/float64(len(s.payloads))
}

func (s *testStream) getMaxDelay() (delay time.Duration) {
	for _, next := range s.deliveries {
		delay = max(delay, next.delay)
	}
	return delay
}

func (s *testStream) countReordered() (count int) {
	highestIndexes := map[uint64]int{}
	for _, next := range s.deliveries {
		if next.index < highestIndexes[next.flowID] {
			count++
		}
		highestIndexes[next.flowID] = max(highestIndexes[next.flowID], next.index)
	}
	return count
}

func TestRetransmissionDeliversEveryFlowWholeAndInOrder(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.setRandomLoss(0.02)
	s.sendPackets(20000, 5, 500*time.Microsecond, retransmission)
	// One lost packet in 600 needs a third request, and is not waited for.
	if loss := s.finish(); loss != 0 || s.countReordered() > 3 {
		t.Errorf("loss %v and %d reordered packets, expected none and at most 3", loss, s.countReordered())
	}
	if counters := s.counters.Read(); counters.SentPackets > 500 || counters.RetransmittedPackets < 300 {
		t.Errorf("counters %+v, expected about the 400 lost packets", counters)
	}
}

func TestLostPacketHoldsOnlyItsOwnFlow(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.loseOriginals(10)
	s.sendPackets(100, 2, time.Millisecond, retransmission)
	s.finish()
	for _, next := range s.deliveries {
		if next.flowID == 1 && next.delay != 0 {
			t.Errorf("packet %d of the flow without loss was delayed by %v", next.index, next.delay)
		}
	}
	if s.countReordered() != 0 || len(s.deliveries) != 100 {
		t.Errorf("%d deliveries of which %d are reordered, expected 100 and 0", len(s.deliveries), s.countReordered())
	}
}

func TestFirstAndLastPacketsAreRepaired(t *testing.T) {
	for name, testCase := range map[string]struct {
		method           mesh.RepairMethod
		expectedMaxDelay time.Duration
	}{
		"a marker reveals the loss":        {retransmission, retransmission.MaxWait + minReorderTime + testRoundTrip},
		"a thin flow's group closes early": {parity, parity.MaxWait},
	} {
		s := newTestStream(t, 1<<24)
		s.loseOriginals(0, 2)
		s.sendPackets(3, 1, time.Second, testCase.method)
		if loss := s.finish(); loss != 0 || s.getMaxDelay() > testCase.expectedMaxDelay {
			t.Errorf("%s: loss %v and delay %v, expected 0 and at most %v", name, loss, s.getMaxDelay(), testCase.expectedMaxDelay)
		}
	}
}

func TestParityIsSharedByFlows(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.setRandomLoss(0.02)
	s.sendPackets(20000, 10, 2*time.Millisecond, parity) // Each flow sends only every 20 ms.
	if loss := s.finish(); loss > 0.0025 || s.getMaxDelay() > parity.MaxWait {
		t.Errorf("loss %v and delay %v, expected about 0.0016 and at most %v", loss, s.getMaxDelay(), parity.MaxWait)
	}
	if count := s.counters.Read().SentPackets; count != 20000/4 {
		t.Errorf("%d parity packets, expected one for every four packets", count)
	}
}

func TestHoldEndsIfThePacketNeverArrives(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.isLost = func(payload []byte) bool {
		packet, ok := ParsePacket(payload)
		return ok && packet.sequence == 10
	}
	const maxHoldTime = 3 * testRoundTrip
	s.sendPackets(500, 1, time.Millisecond, retransmission)
	if s.finish(); len(s.deliveries) != 499 || s.countReordered() != 0 || s.getMaxDelay() > maxHoldTime {
		t.Errorf("%d deliveries, %d reordered, delay %v; expected 499 in order within %v",
			len(s.deliveries), s.countReordered(), s.getMaxDelay(), maxHoldTime)
	}
	if counters := s.counters.Read(); counters.LostPackets != 1 || counters.SentPackets > mesh.MaxRepairRequestCount+mesh.RepairMarkerCount {
		t.Errorf("counters %+v, expected one lost packet and at most %d retransmissions", counters, mesh.MaxRepairRequestCount)
	}
}

func TestOutageIsRetransmittedOnlyWithinMaxDelay(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.isLost = func([]byte) bool {
		return s.now.Sub(startTime) > time.Second && s.now.Sub(startTime) < 1500*time.Millisecond
	}
	s.sendPackets(2000, 1, time.Millisecond, retransmission)
	s.finish()
	if count := s.counters.Read().RetransmittedPackets; count < 260 || s.getMaxDelay() > retransmission.MaxDelay {
		t.Errorf("%d packets restored and delay %v, expected those of the last %v", count, s.getMaxDelay(), retransmission.MaxDelay-testRoundTrip)
	}
}

func TestReorderingCausesFewRetransmissions(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.jitter = 10 * time.Millisecond
	s.sendPackets(10000, 1, 500*time.Microsecond, retransmission)
	if loss := s.finish(); loss != 0 || s.countReordered() != 0 || s.counters.Read().SentPackets > 50 {
		t.Errorf("loss %v, %d reordered, %+v; expected no loss, order and under 0.5%% retransmitted", loss, s.countReordered(), s.counters.Read())
	}
}

func TestSpentBudgetLosesNoOriginal(t *testing.T) {
	const budgetSize = 32 << 10
	s, method, arrivalCount := newTestStream(t, budgetSize), retransmission, 0
	method.ParityGroupSize = 8
	s.isLost = func(payload []byte) bool {
		packet, _ := ParsePacket(payload)
		isLost := s.random.Float64() < 0.1
		if !isLost && packet.IsOriginal() {
			arrivalCount++
		}
		return isLost
	}
	s.sendPackets(10000, 3, 100*time.Microsecond, method)
	if s.finish(); len(s.deliveries) < arrivalCount || max(s.maxSenderSize, s.maxReceiveSize) > budgetSize {
		t.Errorf("%d of %d arrivals delivered, with %d and %d bytes", len(s.deliveries), arrivalCount, s.maxSenderSize, s.maxReceiveSize)
	}
}

func TestSequenceNumbersWrapAround(t *testing.T) {
	s := newTestStream(t, 1<<24)
	s.sender.nextSequence = 1<<32 - 500
	s.sendPackets(1, 1, testRoundTrip, retransmission)
	s.setRandomLoss(0.05)
	s.sendPackets(1000, 2, time.Millisecond, mesh.RepairMethod{MaxDelay: time.Second, MaxWait: parity.MaxWait, ParityGroupSize: 4, CopyCount: 1})
	if loss := s.finish(); loss != 0 {
		t.Errorf("loss %v, expected none", loss)
	}
}

type discardingOutput struct{}

func (discardingOutput) DeliverPayload([]byte, Tag) {}
func (discardingOutput) SendRequest([]byte)         {}

// FuzzStream passes payloads, each behind its length, to both ends of a stream.
func FuzzStream(f *testing.F) {
	var seed []byte
	s := newTestStream(f, 1<<24)
	s.isLost = func(payload []byte) bool {
		seed = append(append(seed, byte(min(len(payload), 40))), payload[:min(len(payload), 40)]...)
		return len(seed)%3 == 0
	}
	s.sendPackets(12, 2, 5*time.Millisecond, mesh.RepairMethod{MaxDelay: time.Second, MaxWait: parity.MaxWait, ParityGroupSize: 2, CopyCount: 2})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		const budgetSize = 64 << 10
		s := newTestStream(t, budgetSize)
		s.sender.AppendPacket(s.now, nil, []byte("retained"), 1, retransmission, testRoundTrip)
		receiver := NewReceiver(s.now, &Packet{}, s.receiverBudget, &s.counters)
		for data = bytes.Clone(data); len(data) > 0; s.now = s.now.Add(10 * time.Millisecond) {
			size := min(int(data[0]), len(data)-1)
			if packet, ok := ParsePacket(data[1:][:size]); ok && receiver.HandlePacket(s.now, &packet, 0, discardingOutput{}) {
				_ = packet.Payload()[0]
			} else if request, ok := ParseRequest(data[1:][:size]); ok {
				s.sender.HandleRequest(s.now, request, func([]byte) {})
			}
			receiver.Advance(s.now, discardingOutput{})
			data = data[1+size:]
		}
		if receiver.Close(); s.receiverBudget.GetUsedSize() != 0 || s.counters.Read().SentPackets > mesh.MaxRepairRequestCount {
			t.Errorf("%d bytes are reserved after Close, and the sender counts %+v", s.receiverBudget.GetUsedSize(), s.counters.Read())
		}
	})
}
