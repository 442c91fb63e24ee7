package pmtu

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	testMaxSize  = 1472
	testDataSize = 1409
	stepInterval = 50 * time.Millisecond
)

// testLink joins a sender and a receiver. Answers arrive within the step of their query.
type testLink struct {
	sender, receiver Path
	now              mesh.Time
	random           *rand.Rand
	maxSize          int
	lossRatio        float64
	isActive         bool

	probeCount, queryCount, oversizedDataCount int
}

func newTestLink(maxSize int) *testLink {
	return &testLink{now: mesh.Time(time.Hour), random: rand.New(rand.NewPCG(1, uint64(maxSize))), maxSize: maxSize}
}

func (l *testLink) transmitDatagram(size int) bool {
	isDelivered := size <= l.maxSize && l.random.Float64() >= l.lossRatio
	if isDelivered {
		l.receiver.RecordReceived(size)
	}
	return isDelivered
}

// runTraffic sends one data packet per step, at the largest permitted size up to dataSize.
func (l *testLink) runTraffic(duration time.Duration, dataSize int) {
	const querySize = 40
	for range duration / stepInterval {
		l.now = l.now.Add(stepInterval)
		size := min(dataSize, l.sender.GetSize(l.now))
		if size > l.maxSize {
			l.oversizedDataCount++
		}
		l.transmitDatagram(size)
		l.isActive = l.sender.RecordSent(l.now, size) || l.isActive
		if !l.isActive {
			continue
		}
		var round Round
		round, l.isActive = l.sender.Advance(l.now, testMaxSize)
		if round.ProbeSize != 0 {
			l.probeCount++
			l.transmitDatagram(round.ProbeSize)
		}
		if round.ID != 0 {
			l.queryCount++
			if l.transmitDatagram(querySize) {
				l.sender.HandleAnswer(l.now, round.ID, l.receiver.TakeReceivedSize())
			}
		}
	}
}

func (l *testLink) expectResult(t *testing.T, expected int) {
	t.Helper()
	if result, _ := l.sender.GetResult(); result != expected || l.sender.GetSize(l.now) != expected {
		t.Fatalf("result %d and size %d, expected %d", result, l.sender.GetSize(l.now), expected)
	}
}

func TestEverySizeIsFoundExactly(t *testing.T) {
	for maxSize := MinSize; maxSize <= testMaxSize+1; maxSize++ {
		link := newTestLink(maxSize)
		link.runTraffic(3*time.Second, testDataSize)
		link.expectResult(t, min(maxSize, testMaxSize))
		if maxSize >= BaseSize && link.oversizedDataCount != 0 {
			t.Fatalf("%d data packets exceeded the size %d during the search", link.oversizedDataCount, maxSize)
		}
	}
}

func TestSizeFollowsChangesInBothDirections(t *testing.T) {
	link := newTestLink(testMaxSize)
	link.runTraffic(time.Second, testDataSize)
	for _, maxSize := range []int{1372, 1252, 1400, 900, testMaxSize, 1450} {
		link.maxSize, link.oversizedDataCount = maxSize, 0
		link.runTraffic(RaiseInterval+3*time.Second, testDataSize)
		link.expectResult(t, maxSize)
		if outage := time.Duration(link.oversizedDataCount) * stepInterval; maxSize >= BaseSize && outage > 2*checkInterval {
			t.Errorf("data was too large for %v after a change to %d, expected at most %v", outage, maxSize, 2*checkInterval)
		}
	}
}

func TestOldResultIsNotUsed(t *testing.T) {
	link := newTestLink(testMaxSize)
	link.runTraffic(time.Second, testDataSize)
	link.maxSize = 1300
	link.runTraffic(resultLifetime, 200)
	link.runTraffic(3*time.Second, testDataSize)
	link.expectResult(t, 1300)
	if link.oversizedDataCount != 0 {
		t.Errorf("%d data packets were too large, expected 0", link.oversizedDataCount)
	}
}

func TestRandomLossRarelyLowersTheSize(t *testing.T) {
	link := newTestLink(testMaxSize)
	link.lossRatio = 0.2
	const sampleCount = 1000
	loweredCount := 0
	for range sampleCount {
		link.runTraffic(time.Second, testDataSize)
		if link.sender.GetSize(link.now) < testDataSize {
			loweredCount++
		}
	}
	if loweredCount > sampleCount/50 {
		t.Errorf("data was fragmented in %d of %d samples at 20%% loss, expected at most 2%%", loweredCount, sampleCount)
	}
}

func TestProbeCost(t *testing.T) {
	const duration = 10 * time.Minute
	for name, testCase := range map[string]struct{ maxSize, dataSize, maxProbeCount, maxQueryCount int }{
		"small packets": {testMaxSize, 200, 0, 0},
		"full MTU":      {testMaxSize, testDataSize, int(duration / RaiseInterval), int(duration/checkInterval) + 100},
		"reduced MTU":   {1372, testDataSize, 2 * int(duration/RaiseInterval), int(duration/checkInterval) + 100},
		"dead path":     {0, testDataSize, 0, int(duration/maxRoundTimeout) + 1},
	} {
		link := newTestLink(testCase.maxSize)
		link.runTraffic(10*time.Second, testCase.dataSize)
		link.probeCount, link.queryCount = 0, 0
		link.runTraffic(duration, testCase.dataSize)
		if link.probeCount > testCase.maxProbeCount || link.queryCount > testCase.maxQueryCount {
			t.Errorf("%s: %d probes and %d queries, expected at most %+v", name, link.probeCount, link.queryCount, testCase)
		}
		link.runTraffic(3*maxRoundTimeout, 0)
		if link.isActive {
			t.Errorf("%s: the path is still active without traffic", name)
		}
	}
}
