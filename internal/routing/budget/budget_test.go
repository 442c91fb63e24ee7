package budget

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const bytesPerDay = 100_000_000

var cellular = config.Uplink{Metered: true, Capacity: 10 * units.Mbit}

// fixture is a Budget with its Storage and its Executor.
type fixture struct {
	*Budget
	now        mesh.Time
	date       time.Time
	file       []byte
	writeCount int
}

func newFixture(file []byte) *fixture {
	f := &fixture{date: time.Unix(1e9, 0), file: file}
	f.restartAfter(0)
	return f
}

func (f *fixture) ReadFile(string) ([]byte, error) { return f.file, nil }

func (f *fixture) ReplaceFile(_ string, data []byte) error {
	f.file, f.writeCount = data, f.writeCount+1
	return nil
}

func (f *fixture) Submit(job func() error, onDone func(mesh.Time, error)) { onDone(f.now, job()) }

func (f *fixture) restartAfter(downtime time.Duration) {
	f.now, f.date = mesh.Time(time.Second), f.date.Add(downtime)
	f.Budget = New(f.now, Options{BytesPerDay: bytesPerDay, StartDate: f.date, Storage: f, Executor: f})
	f.Tick(f.now)
}

func (f *fixture) getState() mesh.CopyState { return f.GetState(f.now, 0, &cellular, 0) }

// sendFor offers 40 kB/s for duration while the state is at most maxState, and returns the bytes that it sent.
func (f *fixture) sendFor(duration time.Duration, maxState mesh.CopyState) (sentBytes int64) {
	const step, stepBytes = 250 * time.Millisecond, 10_000
	for range duration / step {
		if f.now, f.date = f.now.Add(step), f.date.Add(step); f.getState() <= maxState {
			f.Charge(0, stepBytes)
			sentBytes += stepBytes
		}
		f.Tick(f.now)
	}
	return sentBytes
}

func expectShare(t *testing.T, description string, byteCount int64, minShare, maxShare float64) {
	t.Helper()
	if share := float64(byteCount) / bytesPerDay; share < minShare || share > maxShare {
		t.Errorf("%s: %.3f of the budget, expected %v to %v", description, share, minShare, maxShare)
	}
}

func TestLossyLineLeavesBytesForAnEveningOutage(t *testing.T) {
	f := newFixture(nil)
	expectShare(t, "the first 12 hours", f.sendFor(12*time.Hour, mesh.CopiesFull), 0.49, 0.51)
	expectShare(t, "the next 11 hours", f.sendFor(11*time.Hour, mesh.CopiesFull), 0.22, 0.24)
	expectShare(t, "the outage", f.sendFor(59*time.Minute, mesh.CopiesCapped), 0.25, 0.28)
	if f.writeCount > 300 {
		t.Errorf("%d writes in a day, expected at most 300", f.writeCount)
	}
	expectShare(t, "the next day", f.sendFor(2*time.Hour, mesh.CopiesCapped), 1, 1)
}

func TestRestartsDoNotRenewTheBudget(t *testing.T) {
	f, sentBytes := newFixture(nil), int64(0)
	for range 1000 {
		sentBytes += f.sendFor(10*time.Second, mesh.CopiesCapped)
		f.restartAfter(time.Second)
	}
	expectShare(t, "a crash loop", sentBytes, 0.95, 1)
	for _, step := range []struct {
		downtime time.Duration
		expected mesh.CopyState
	}{{-1000 * time.Hour, mesh.CopiesRefused}, {1020 * time.Hour, mesh.CopiesRefused}, {time.Hour, mesh.CopiesAccepted}} {
		if f.restartAfter(step.downtime); f.getState() != step.expected {
			t.Errorf("state %d after a downtime of %v, expected %d", f.getState(), step.downtime, step.expected)
		}
	}
}

func TestCopiesHaveAShareOfTheCapacity(t *testing.T) {
	f := newFixture(nil)
	for copyRate, expected := range map[units.Rate]mesh.CopyState{
		units.Mbit: mesh.CopiesAccepted, 2 * units.Mbit: mesh.CopiesFull, 5 * units.Mbit: mesh.CopiesCapped,
	} {
		if state := f.GetState(f.now, 0, &cellular, copyRate); state != expected {
			t.Errorf("state %d with copies of %v, expected %d", state, copyRate, expected)
		}
	}
}

func FuzzStoredUsageEndsWithinADay(f *testing.F) {
	f.Add([]byte(`{"date":"2001-09-09T00:00:00Z","day_age_ns":-5,"spent_bytes":[-9000000000,9223372036854775807]}`))
	f.Add([]byte(`{"spent_bytes":[100000000],`))
	f.Fuzz(func(t *testing.T, file []byte) {
		restarted := newFixture(file)
		if restarted.Charge(0, bytesPerDay); restarted.getState() != mesh.CopiesRefused {
			t.Errorf("state %d after a day's bytes, expected %d", restarted.getState(), mesh.CopiesRefused)
		}
		restarted.now = restarted.now.Add(dayDuration)
		if restarted.Tick(restarted.now); restarted.getState() != mesh.CopiesAccepted {
			t.Errorf("state %d after a day, expected %d", restarted.getState(), mesh.CopiesAccepted)
		}
	})
}
