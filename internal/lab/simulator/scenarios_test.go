// These tests run on one thread per simulation, where the race detector finds nothing and is ten times slower.
//go:build !race

package simulator_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRandomScenariosKeepThePromises")
	seedCount = flag.Uint64("seed-count", 3, "the number of seeds of TestRandomScenariosKeepThePromises")
)

func simulateScenario(t *testing.T, s *scenario.Scenario) *report.Report {
	t.Helper()
	record, err := simulator.Run(t.Context(), s, simulator.Options{WorkerCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func checkPromises(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	result := simulateScenario(t, s)
	if err := result.Err(); err != nil {
		t.Errorf("%v\n%+v", err, result.Promises)
	}
	if result.Promises.FailedLink.Checked == 0 {
		t.Error("no flow was placed")
	}
}

func TestShortenedBuiltinScenariosKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range scenario.ListBuiltinNames() {
		if name == scenario.RandomName || name == scenario.RandomClustersName { // They are generated, and have tests of their own.
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("small.yaml", []byte("peers: {count: 2}\nextends: "+name), scenario.Options{Scale: 0.003})
			if err != nil {
				t.Fatal(err)
			}
			compressTimes(s, 2*time.Second, 6*time.Second)
			checkPromises(t, s)
		})
	}
}

// compressTimes shortens s, and moves its events and traffic periods in proportion.
func compressTimes(s *scenario.Scenario, warmup, duration time.Duration) {
	ratio := duration.Seconds() / s.Duration.Seconds()
	compress := func(runTimes ...*time.Duration) {
		for _, runTime := range runTimes {
			if *runTime >= s.Warmup && *runTime != scenario.Forever {
				*runTime = warmup + time.Duration(ratio*float64(*runTime-s.Warmup))
			}
		}
	}
	for index := range s.Events {
		compress(&s.Events[index].Start, &s.Events[index].End)
	}
	for index := range s.Traffic {
		compress(&s.Traffic[index].Start, &s.Traffic[index].Stop)
	}
	s.Warmup, s.Duration = warmup, duration
}

// regressionSeeds have each broken a promise.
var regressionSeeds = []uint64{
	5,      // P3: a gateway that heard only handshakes considered itself isolated
	59,     // P5: an uplink verdict shortened the wait for a failure verdict
	85,     // P5: a round-trip time longer than the window was taken for a failure
	92,     // P4: an exhausted probe budget kept the default path from being checked
	140,    // P6: a destination lacked the binding of a relayed flow
	144,    // P5: a one-way delay step of 767 ms was taken for a failure
	243,    // P6: after a short restart, the bindings waited for a probe and then for a whole handshake
	245,    // P6: a destination kept a stale binding
	278,    // P6: a relayed path returned late after a restart
	350,    // P5: the interval between two probes of the peer was taken for silence
	378,    // P5: a path recovered between the last request of the train and the verdict
	401,    // P6: a destination lacked the binding of a relayed flow
	2170,   // failover: without a relay, the destination did not open its NAT
	11742,  // failover: a relay that answered on a forbidden transport got no test on the metered one
	20236,  // failover: a full uplink kept a dead second path from being paused
	20654,  // failover: inbound data postponed the verdict on a path that was dead outbound
	930090, // P4: a flow took a later default path, although the preferred one was about to answer
	930104, // P5: both ends were killed just after a move
	930393, // failover: a flow stayed on a dead relayed path
}

func TestRandomScenariosKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for index, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			// The packets of routes would change the timing with which a regression seed reached its bug.
			s, err := scenario.Load(scenario.RandomName, scenario.Options{Seed: &seed, OmitsRandomRoutes: index < len(regressionSeeds)})
			if err != nil {
				t.Fatal(err)
			}
			checkPromises(t, s)
		})
	}
}

// Both seeds test the dwell time of a standby at another member.
func TestRandomClustersKeepThePromises(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range []uint64{4, 24} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(scenario.RandomClustersName, scenario.Options{Seed: &seed})
			if err != nil {
				t.Fatal(err)
			}
			checkPromises(t, s)
		})
	}
}

// BenchmarkVeltora reports the virtual seconds per second after warmup.
func BenchmarkVeltora(b *testing.B) {
	for _, scale := range []float64{0.1, 1} {
		b.Run(fmt.Sprint("scale ", scale), func(b *testing.B) {
			s, err := scenario.Parse("short.yaml", []byte("extends: veltora\nduration: 20s"), scenario.Options{Scale: scale})
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				wallTimes := map[time.Duration]time.Time{}
				options := simulator.Options{OnProgress: func(now time.Duration) { wallTimes[now] = time.Now() }}
				if _, err := simulator.Run(b.Context(), s, options); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(s.Duration.Seconds()/wallTimes[s.EndTime()].Sub(wallTimes[s.Warmup]).Seconds(), "virtual-s/s")
			}
		})
	}
}
