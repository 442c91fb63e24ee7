package hosts

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/hosts/hoststest"
)

// gridHostCount hosts form a grid whose last row is incomplete.
const gridHostCount = maxDirectHostCount + 3

// newGroups returns hostCount groups whose clocks start at different times.
func newGroups(t *testing.T, hostCount int, options Options) []*Group {
	t.Helper()
	for _, address := range hoststest.NewLoopbackList(t, hostCount) {
		options.Hosts = append(options.Hosts, Host{Address: address})
	}
	groups := make([]*Group, hostCount)
	for options.Index = range groups {
		group, err := NewGroup(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		group.clock.startTime = group.clock.startTime.Add(-time.Duration(options.Index) * time.Hour)
		t.Cleanup(group.Close)
		groups[options.Index] = group
	}
	return groups
}

func runOnEach(groups []*Group, run func(*Group)) {
	var running sync.WaitGroup
	for _, group := range groups {
		running.Go(func() { run(group) })
	}
	running.Wait()
}

// frameHandler passes frames to handle, and ignores everything else.
type frameHandler struct {
	group  *Group
	handle func(*Group, Kind, []byte)
}

func (h frameHandler) HandleFrame(_ int, kind Kind, payload []byte) error {
	h.handle(h.group, kind, payload)
	return nil
}

func (frameHandler) HandleOutage(Outage)    {}
func (frameHandler) HandleIsolation(bool)   {}
func (frameHandler) HandleReconnection(int) {}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out before %s", description)
		}
	}
}

func joinGroups(t *testing.T, groups []*Group, handleFrame func(*Group, Kind, []byte)) {
	t.Helper()
	runOnEach(groups, func(group *Group) {
		if err := group.Join(frameHandler{group: group, handle: handleFrame}); err != nil {
			t.Error(err)
		}
	})
	if t.Failed() {
		t.FailNow()
	}
}

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected one that contains %q", err, expected)
	}
}

func TestHostsAgreeOnClockAndBarrierValue(t *testing.T) {
	groups := newGroups(t, 4, Options{})
	joinGroups(t, groups, nil)
	runOnEach(groups, func(group *Group) {
		if value, err := group.ReduceMax("test", int64(group.Index()%3)); value != 2 || err != nil {
			t.Errorf("host %d: barrier value %d (error %v), expected 2", group.Index(), value, err)
		}
		before, reading, after := groups[0].Now(), group.Now(), groups[0].Now()
		if bound := group.DrainClockError(); reading < before-bound || reading > after+bound {
			t.Errorf("host %d: clock %v, expected %v to %v ± %v", group.Index(), reading, before, after, bound)
		}
	})
}

func TestTreeConnectsEveryHostToTheRoot(t *testing.T) {
	groups := newGroups(t, gridHostCount, Options{})
	replies := make(chan byte, len(groups))
	joinGroups(t, groups, func(group *Group, kind Kind, payload []byte) {
		switch {
		case group.IsRoot():
			replies <- payload[0]
		case kind == KindLinkStates:
			group.SendToChildren(kind, payload)
			group.QueueForRoot(KindLoad, []byte{byte(group.Index())})
		}
	})
	groups[0].SendToChildren(KindLinkStates, nil)
	for senders := map[byte]bool{}; len(senders) < len(groups)-1; {
		select {
		case sender := <-replies:
			senders[sender] = true
		case <-time.After(30 * time.Second):
			t.Fatalf("replies from %d hosts, expected %d", len(senders), len(groups)-1)
		}
	}
}

func TestUrgentFrameMakesItsBatchDue(t *testing.T) {
	sender := newGroups(t, 3, Options{})[1] // It does not join, so no heartbeat writes the batch early.
	sender.peers[2].outbox.open(&net.TCPConn{})
	box, startTime := &sender.peers[2].outbox, sender.Now()
	sender.QueueFrame(2, KindPacket, []byte("distant"), startTime+time.Hour)
	if box.isDue(int64(startTime+maxBatchDelay)-1) || !box.isDue(int64(sender.Now()+maxBatchDelay)) {
		t.Errorf("write deadline %v, expected %v after %v", time.Duration(box.writeDeadline.Load()), maxBatchDelay, startTime)
	}
	sender.QueueFrame(2, KindPacket, []byte("urgent"), sender.Now()+transitAllowance)
	sender.WriteDueBatches()
	if len(box.ready) != 1 || !bytes.HasSuffix(box.frames, appendFrame(appendFrame(nil, KindPacket, []byte("distant")), KindPacket, []byte("urgent"))) {
		t.Errorf("%d wake-ups for the frames %q, expected one for both in order", len(box.ready), box.frames)
	}
}

func TestLossOfRootStopsOtherHosts(t *testing.T) {
	groups := newGroups(t, 2, Options{})
	joinGroups(t, groups, nil)
	groups[0].cancel(nil)
	_, err := groups[1].ReduceMax("test", 0)
	assertErrorContains(t, err, "host 0")
	assertErrorContains(t, context.Cause(groups[1].Context()), "was lost")
}

func TestJoinNamesMissingHost(t *testing.T) {
	for index, expected := range []string{"host 1", "host 0"} {
		assertErrorContains(t, newGroups(t, 2, Options{JoinTimeout: 50 * time.Millisecond})[index].Join(frameHandler{}), expected)
	}
}

func TestRootRefusesOtherRunsAndUnlistedAddresses(t *testing.T) {
	groups := newGroups(t, 2, Options{})
	var joining sync.WaitGroup
	t.Cleanup(joining.Wait)
	joining.Go(func() { _ = groups[0].Join(frameHandler{}) })
	groups[1].options.RunDigest[0] = 1
	assertErrorContains(t, groups[1].Join(frameHandler{}), "the scenario, seed, scale")

	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	connection, err := dialer.Dial("tcp", groups[0].options.Hosts[0].Address.String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = connection.Write(appendFrame(nil, kindHello, make([]byte, helloSize))) // may already be closed
	if reply, _ := io.ReadAll(connection); len(reply) != 0 {
		t.Errorf("reply %q to an unlisted address, expected none", reply)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, KindLoad, []byte("load")))
	f.Add([]byte{0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		kind, payload, err := readFrame(bytes.NewReader(data), nil, maxReplySize)
		if err == nil && !bytes.HasPrefix(data, appendFrame(nil, kind, payload)) {
			t.Errorf("frame %x does not encode to itself", data)
		}
	})
}

func TestHostMayStartTheNextRunBeforeTheRoot(t *testing.T) {
	groups := newGroups(t, 2, Options{})
	joinGroups(t, groups, nil)
	runOnEach(groups, func(previous *Group) {
		if previous.IsRoot() {
			time.Sleep(2 * dialRetryInterval)
		}
		previous.Close()
		next, err := NewGroup(t.Context(), previous.options)
		if err == nil {
			t.Cleanup(next.Close)
			err = next.Join(frameHandler{})
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestFramesReachEveryHostOfAGridInOrder(t *testing.T) {
	const framesPerPair = 3
	groups := newGroups(t, gridHostCount, Options{})
	var receivedCounts [gridHostCount][gridHostCount]atomic.Int32
	var totalCount atomic.Int32
	joinGroups(t, groups, func(group *Group, kind Kind, payload []byte) {
		source, destination, sequence := payload[0], int(payload[1]), int32(payload[2])
		if expected := receivedCounts[source][destination].Add(1) - 1; kind != KindPacket || destination != group.Index() || sequence != expected {
			t.Errorf("host %d received %v of kind %d, expected packet %d for itself", group.Index(), payload, kind, expected)
		}
		totalCount.Add(1)
	})
	for source, group := range groups {
		for index := range framesPerPair * gridHostCount {
			if destination := index % gridHostCount; destination != source {
				group.QueueFrame(destination, KindPacket, []byte{byte(source), byte(destination), byte(index / gridHostCount)}, 0)
			}
		}
	}
	const expectedCount = framesPerPair * gridHostCount * (gridHostCount - 1)
	for deadline := time.Now().Add(time.Minute); totalCount.Load() < expectedCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d frames arrived, expected %d", totalCount.Load(), expectedCount)
		}
		runOnEach(groups, (*Group).WriteDueBatches)
	}
}

func TestForwardingHostReportsThePacketThatItDrops(t *testing.T) {
	group := newGroups(t, 3, Options{})[1]
	var dropped []byte
	group.handler = frameHandler{handle: func(_ *Group, kind Kind, payload []byte) {
		if kind == KindDroppedPacket {
			dropped = append(dropped, payload...)
		}
	}}
	group.peers[2].outbox.open(&net.TCPConn{})
	for _, payload := range [][]byte{make([]byte, maxOutboxSize), []byte("excess")} {
		frame := addressedFrame{destination: 2, kind: KindPacket, payload: payload}.appendFor(nil, 1)
		if err := group.forwardFrame(group.peers[0], frame[frameHeaderSize:]); err != nil {
			t.Fatal(err)
		}
	}
	if string(dropped) != "excess" {
		t.Errorf("%d bytes were reported as dropped, expected the second packet", len(dropped))
	}
	frame := addressedFrame{destination: 3}.appendFor(nil, 1)
	assertErrorContains(t, group.forwardFrame(group.peers[0], frame[frameHeaderSize:]), "destination 3, expected another host")
}

func FuzzParseForwardFrame(f *testing.F) {
	f.Add(addressedFrame{destination: 7, dueTime: time.Second, kind: KindSchedules, payload: []byte("x")}.appendFor(nil, 1)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if frame, err := parseForwardFrame(payload); err == nil && !bytes.Equal(frame.appendFor(nil, -1)[frameHeaderSize:], payload) {
			t.Errorf("payload %x does not encode to itself", payload)
		}
	})
}
