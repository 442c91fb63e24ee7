package budget

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	fileName = "metered-usage.json"
	// A count is stored ahead of its use, by minLeadSize or by 1/leadDivisor of what this process has charged.
	// So a restart forgets nothing, and overcharges by about 3%.
	minLeadSize = 2000
	leadDivisor = 32
	// minWriteInterval leaves the disk to the journal of flows. A failed write is repeated after retryInterval.
	minWriteInterval = 250 * time.Millisecond
	retryInterval    = time.Minute
)

// Storage is the data directory. Its methods block.
type Storage interface {
	// ReadFile returns nil if the file does not exist.
	ReadFile(name string) ([]byte, error)
	ReplaceFile(name string, data []byte) error
}

// record is the content of the file.
type record struct {
	Date       time.Time              `json:"date,omitzero"`
	DayAge     time.Duration          `json:"day_age_ns"` // at Date
	SpentBytes [mesh.MaxUplinks]int64 `json:"spent_bytes"`
}

// ledger keeps an upper bound of a usage on disk.
type ledger struct {
	options       Options
	startTime     mesh.Time
	initialBytes  [mesh.MaxUplinks]int64 // what earlier processes have charged in this day
	stored        usage
	nextWriteTime mesh.Time
}

func openLedger(now mesh.Time, options Options) ledger {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var saved record
	data, err := options.Storage.ReadFile(fileName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		saved = record{}
		options.Logger.Warn("the daily budget of metered uplinks starts anew", "file", fileName, "error", err)
	}
	dayAge := min(max(saved.DayAge, 0), dayDuration)
	if !saved.Date.IsZero() {
		dayAge += min(max(options.StartDate.Sub(saved.Date), 0), dayDuration)
	}
	l := ledger{options: options, startTime: now, stored: usage{dayStartTime: now.Add(-dayAge)}}
	for index, byteCount := range saved.SpentBytes {
		l.stored.spentBytes[index] = max(byteCount, 0)
	}
	l.initialBytes = l.stored.spentBytes
	return l
}

// storeUsage starts a write if current has passed the stored bound.
func (l *ledger) storeUsage(now mesh.Time, current usage) {
	isDue := current.dayStartTime != l.stored.dayStartTime
	if isDue {
		clear(l.initialBytes[:])
	}
	bound := current
	for index, spent := range current.spentBytes {
		if charged := spent - l.initialBytes[index]; charged > 0 {
			isDue = isDue || spent > l.stored.spentBytes[index]
			bound.spentBytes[index] += max(charged/leadDivisor, minLeadSize)
		}
	}
	if isDue && now >= l.nextWriteTime {
		l.startWrite(now, bound)
	}
}

func (l *ledger) startWrite(now mesh.Time, bound usage) {
	saved, storage := record{DayAge: now.Sub(bound.dayStartTime), SpentBytes: bound.spentBytes}, l.options.Storage
	if !l.options.StartDate.IsZero() {
		saved.Date = l.options.StartDate.Add(now.Sub(l.startTime))
	}
	l.nextWriteTime = mesh.Never
	l.options.Executor.Submit(func() error {
		data, err := json.Marshal(saved)
		if err != nil {
			return err
		}
		return storage.ReplaceFile(fileName, data)
	}, func(now mesh.Time, err error) {
		if err != nil {
			l.nextWriteTime = now.Add(retryInterval)
			l.options.Logger.Warn("a restart would forget the bytes on metered uplinks", "file", fileName, "error", err)
			return
		}
		l.stored, l.nextWriteTime = bound, now.Add(minWriteInterval)
	})
}
