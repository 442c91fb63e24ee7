package runner

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
)

// The limits of a valid run.
const (
	// maxPacketLag is about the silence after which a gateway declares a path failed.
	maxPacketLag    = 250 * time.Millisecond
	maxLateFraction = 0.005
	// maxLag applies to every lagKind.
	maxLag = time.Second

	maxFailureCount = 20
)

// lagKind is an activity of the lab that can fall behind real time.
type lagKind int

const (
	requestLag lagKind = iota
	notificationLag
	faultLag
	queueLag
	linkStateLag
	dataStepLag
	outageLag
	lagKindCount
)

var lagDescriptions = [lagKindCount]string{
	requestLag:      "a client sent a request",
	notificationLag: "a client received a flow event",
	faultLag:        "a fault was applied",
	queueLag:        "the link queues were updated",
	linkStateLag:    "a host received the link states",
	dataStepLag:     "a step of the modelled data plane ended",
	outageLag:       "a host learned of another's outage",
}

// Health holds the lags and failures of one or more hosts, which decide whether a run is valid.
type Health struct {
	Packets    emulator.Statistics
	MaxLags    [lagKindCount]time.Duration
	ClockError time.Duration // the highest bound on a host's offset from host 0
	Failures   []string      // gateways that crashed, and records that are missing; at most maxFailureCount
}

func (h *Health) add(other Health) {
	h.Packets.Add(other.Packets)
	for kind, lag := range other.MaxLags {
		h.MaxLags[kind] = max(h.MaxLags[kind], lag)
	}
	h.ClockError = max(h.ClockError, other.ClockError)
	for _, failure := range other.Failures {
		if len(h.Failures) < maxFailureCount && !slices.Contains(h.Failures, failure) {
			h.Failures = append(h.Failures, failure)
		}
	}
}

// ListInvalidReasons returns why the run's figures cannot be trusted. It is empty for a valid run.
func (h *Health) ListInvalidReasons() []string {
	reasons, packets := slices.Clone(h.Failures), h.Packets
	if packets.DropCount > 0 {
		reasons = append(reasons, fmt.Sprintf("the emulator dropped %d packets that had waited too long or found a buffer full; lower --scale",
			packets.DropCount))
	}
	if float64(packets.LateCount) > maxLateFraction*float64(packets.PacketCount) {
		reasons = append(reasons, fmt.Sprintf("the emulator delivered %d of %d packets over %v late, expected at most %v%%; lower --scale",
			packets.LateCount, packets.PacketCount, emulator.LateThreshold, 100*maxLateFraction))
	}
	checkLag := func(description string, lag, limit time.Duration) {
		if lag > limit {
			reasons = append(reasons, fmt.Sprintf("%s %v late, expected at most %v", description, lag.Round(time.Millisecond), limit))
		}
	}
	checkLag("the emulator delivered a packet", packets.MaxLag, maxPacketLag)
	for kind, lag := range h.MaxLags {
		checkLag(lagDescriptions[kind], lag, maxLag)
	}
	return reasons
}

// monitor accumulates this host's Health. It is safe for concurrent use.
type monitor struct {
	mutex  sync.Mutex
	health Health
}

func (m *monitor) addHealth(health Health) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.health.add(health)
}

// observeLag returns the previous maximum.
func (m *monitor) observeLag(kind lagKind, lag time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousMax := m.health.MaxLags[kind]
	m.health.MaxLags[kind] = max(previousMax, lag)
	return previousMax
}

func (m *monitor) addFailure(err error) { m.addHealth(Health{Failures: []string{err.Error()}}) }

// resetHealth keeps only the failures.
func (m *monitor) resetHealth() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.health = Health{Failures: m.health.Failures}
}

func (m *monitor) readHealth() (health Health) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health.add(m.health)
	return health
}
