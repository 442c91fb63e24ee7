package estimator_test

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// Whatever preceded them, 10 s of clean samples give a clean estimate, and no estimate has an older input (P4).
func TestWindowIsHard(t *testing.T) {
	for seed := range uint64(30) {
		f := newFixture(seed)
		f.addPeers(dataRate, 0, 1, 2, 3, 3, 3, 4)
		for range 1 + f.random.IntN(6) {
			for _, l := range f.links {
				l.packetRate, l.lossPercent = f.random.IntN(2)*dataRate+f.random.IntN(20), 40*f.random.Float64()
				l.roundTrip, l.noise = time.Duration(50+f.random.IntN(2000))*time.Millisecond, 5*time.Millisecond
			}
			f.runFor(time.Duration(f.random.IntN(5000)) * time.Millisecond)
		}
		for _, l := range f.links {
			l.packetRate, l.lossPercent, l.roundTrip, l.noise = f.random.IntN(3)*10, 0, 40*time.Millisecond, 0
		}
		for range mesh.MaxMeasurementAge / tickInterval {
			f.runFor(tickInterval)
			for _, l := range f.links {
				if age := f.now.Sub(l.Estimate(f.now).OldestTime); age >= mesh.MaxMeasurementAge {
					t.Fatalf("seed %d: the oldest input has age %v", seed, age)
				}
			}
		}
		for _, l := range f.links {
			e := l.Estimate(f.now)
			if e.Upper.LossPercent != 0 || e.Upper.JitterMs != 0 || e.Upper.LatencyMaxMs > 40 || e.QueueDelayMs != 0 ||
				(e.SampleCount == 0) != (l.packetRate == 0) {
				t.Errorf("seed %d: estimate %+v at %d packets per second, expected no trace of the fault", seed, e, l.packetRate)
			}
		}
	}
}

func TestSampleAgesFromItsStartAndNotItsArrival(t *testing.T) {
	f := newFixture(1)
	l := f.addLink(mesh.Path{Site: 2}, 2, 0)
	l.AddRoundTrip(f.now, f.now.Add(-6*time.Second), 6*time.Second)
	l.AddRoundTrip(f.now, f.now.Add(-time.Second), time.Second)
	for _, step := range []struct {
		elapsedTime   time.Duration
		expectedCount int
	}{{0, 2}, {3 * time.Second, 2}, {4 * time.Second, 1}, {8 * time.Second, 1}, {9 * time.Second, 0}} {
		if count := l.Estimate(f.now.Add(step.elapsedTime)).SampleCount; count != step.expectedCount {
			t.Errorf("%d samples after %v, expected %d", count, step.elapsedTime, step.expectedCount)
		}
	}
}

func TestBoundsAreOrderedAndContainTheTrueValues(t *testing.T) {
	const trialCount, trueLatencyMs = 200, 80
	for _, packetRate := range []int{probeRate, 20, dataRate} {
		latencyMissCount, lossMissCount := 0, 0
		for seed := range uint64(trialCount) {
			f := newFixture(seed)
			l := f.addLink(mesh.Path{Site: 2}, 2, packetRate)
			l.roundTrip, l.noise, l.lossPercent = trueLatencyMs*time.Millisecond, 10*time.Millisecond, 3
			f.runFor(mesh.MaxMeasurementAge)
			e := l.Estimate(f.now)
			if e.Lower.LatencyMs > e.Mean.LatencyMs || e.Mean.LatencyMs > e.Upper.LatencyMs ||
				e.Lower.JitterMs > e.Mean.JitterMs || e.Mean.JitterMs > e.Upper.JitterMs || e.Lower.LossPercent > e.Mean.LossPercent {
				t.Fatalf("seed %d at %d packets per second: bounds out of order: %+v", seed, packetRate, e)
			}
			if e.Lower.LatencyMs > trueLatencyMs || e.Upper.LatencyMs < trueLatencyMs {
				latencyMissCount++
			}
			if e.Lower.LossPercent > l.lossPercent {
				lossMissCount++
			}
		}
		if latencyMissCount > trialCount/5 || lossMissCount > trialCount/100 {
			t.Errorf("at %d packets per second, %d latency and %d loss intervals of %d exclude the true value",
				packetRate, latencyMissCount, lossMissCount, trialCount)
		}
	}
}

func TestLossEstimate(t *testing.T) {
	for name, testCase := range map[string]struct {
		packetCount, lostCount int
		minMean, maxMean       float64
		expectedSignificant    bool
	}{
		"no loss":            {packetCount: 1000},
		"one of ten":         {packetCount: 10, lostCount: 1},
		"two of ten":         {packetCount: 10, lostCount: 2, maxMean: 2},
		"background loss":    {packetCount: 100_000, lostCount: 100, minMean: 0.09, maxMean: 0.1},
		"light loss":         {packetCount: 2000, lostCount: 40, minMean: 2, maxMean: 2, expectedSignificant: true},
		"heavy loss":         {packetCount: 20, lostCount: 10, minMean: 50, maxMean: 50, expectedSignificant: true},
		"expired retraction": {packetCount: 100, lostCount: -5},
	} {
		for _, direction := range []estimator.Direction{estimator.Inbound, estimator.Outbound} {
			f := newFixture(1)
			l := f.addLink(mesh.Path{Site: 2}, 2, 0)
			l.AddLoss(f.now, f.now, direction, testCase.packetCount, testCase.lostCount)
			l.AddLoss(f.now, f.now, 1-direction, 5000, 0) // The clean direction must not dilute the loss.
			e := l.Estimate(f.now)
			if mean := e.Mean.LossPercent; mean < testCase.minMean-1e-6 || mean > testCase.maxMean+1e-6 ||
				(e.Lower.LossPercent > 0) != testCase.expectedSignificant {
				t.Errorf("%s in direction %d: lower bound %v and mean %v, expected %+v", name, direction, e.Lower.LossPercent, mean, testCase)
			}
		}
	}
}

func TestLightLossDoesNotBreakALimitFiveTimesAsHigh(t *testing.T) {
	const limitPercent = 1
	f := newFixture(1)
	f.addPeers(50, 0.2, 1, 2, 3, 4)
	f.addPeers(probeRate, 0.2, 1, 2, 3, 4, 5)
	for range 10 * time.Minute / tickInterval {
		f.runFor(tickInterval)
		for _, l := range f.links {
			if e := l.Estimate(f.now); e.Lower.LossPercent > limitPercent {
				t.Fatalf("tick %d: lower bound %v%% at a true loss of 0.2%%", f.tickCount, e.Lower.LossPercent)
			}
		}
	}
}

func TestRiseShowsBeforeTheWindowMeanDoes(t *testing.T) {
	for name, testCase := range map[string]struct {
		degrade  func(l *link)
		duration time.Duration
		isShown  func(e *estimator.Estimate) bool
		expected bool
	}{
		"step in loss": {
			func(l *link) { l.lossPercent = 10 }, time.Second, func(e *estimator.Estimate) bool { return e.Lower.LossPercent > 2 }, true,
		},
		"step in latency": {
			func(l *link) { l.roundTrip = 200 * time.Millisecond }, 500 * time.Millisecond,
			func(e *estimator.Estimate) bool { return e.Lower.LatencyMs > 150 }, true,
		},
		"step in jitter": {
			func(l *link) { l.noise = 60 * time.Millisecond }, 1500 * time.Millisecond,
			func(e *estimator.Estimate) bool { return e.Lower.JitterMs > 20 }, true,
		},
		"spike in latency": {
			func(l *link) { l.roundTrip = 200 * time.Millisecond }, 100 * time.Millisecond,
			func(e *estimator.Estimate) bool { return e.Lower.LatencyMs > 60 }, false,
		},
	} {
		f := newFixture(1)
		l := f.addLink(mesh.Path{Site: 2}, 2, dataRate)
		f.runFor(mesh.MaxMeasurementAge)
		testCase.degrade(l)
		f.runFor(testCase.duration)
		if e := l.Estimate(f.now); testCase.isShown(e) != testCase.expected {
			t.Errorf("%s: lower bounds %+v after %v, expected a rise: %t", name, e.Lower, testCase.duration, testCase.expected)
		}
	}
}

func TestUnpooledEstimateIsThePlainMean(t *testing.T) {
	f := newFixture(1)
	f.Estimator = estimator.New(false)
	f.addPeers(dataRate, 20, 1, 2, 3, 4)
	l := f.addLink(mesh.Path{Site: 2}, 2, 0)
	f.runFor(5 * time.Second)
	l.AddRoundTrip(f.now, f.now, 30*time.Millisecond)
	l.AddRoundTrip(f.now, f.now, 50*time.Millisecond)
	l.AddLoss(f.now, f.now, estimator.Inbound, 100, 1)
	if e := l.Estimate(f.now); e.Mean.LatencyMs != 40 || math.Abs(e.Mean.LossPercent-1) > 1e-6 || e.Lower != e.Mean || e.Upper != e.Mean {
		t.Errorf("estimate %+v, expected 40 ms and 1%% without bounds", e)
	}
}

func TestEndOfSpikeLowersLatencyBoundAtOnce(t *testing.T) {
	f := newFixture(1)
	l := f.addLink(mesh.Path{Site: 2}, 2, probeRate)
	f.runFor(5500 * time.Millisecond)
	for range 12 {
		l.AddRoundTrip(f.now, f.now.Add(-400*time.Millisecond), 400*time.Millisecond)
	}
	if lowerMs := l.Estimate(f.now).Lower.LatencyMs; lowerMs < 300 {
		t.Fatalf("lower bound %v ms during the spike, expected over 300", lowerMs)
	}
	l.AddRoundTrip(f.now, f.now.Add(-l.roundTrip), l.roundTrip)
	if lowerMs := l.Estimate(f.now).Lower.LatencyMs; lowerMs > 50 {
		t.Errorf("lower bound %v ms after the spike, expected at most 50", lowerMs)
	}
}
