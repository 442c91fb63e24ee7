// Package budget limits what the local uplinks carry besides the flows' own packets.
//
// Copies get a share of each uplink's capacity. On a metered uplink, copies and control packets also share a number of bytes
// per day, which survives a restart (ledger.go). The result is one mesh.CopyState for each uplink, which both ends of a path obey.
//
// The package is not safe for concurrent use.
package budget

import (
	"log/slog"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	dayDuration = 24 * time.Hour
	// reservedShare of a day's bytes is kept for outages. As much is open to lesser faults from the day's start, and the rest accrues.
	reservedShare = 0.25
	// No more flows start copies beyond fullShare of an uplink's capacity, which builds no queue even if the inventory overstates that.
	// Beyond cappedShare, which flows that speed up can reach, only necessary copies continue.
	fullShare, cappedShare = 0.2, 0.5
)

// Options configures a Budget.
type Options struct {
	// BytesPerDay applies to each metered uplink. It counts both directions, with IP headers.
	BytesPerDay int64
	// StartDate is the wall clock at the start. If it is zero, the time for which the gateway was stopped does not count towards a day.
	StartDate time.Time
	Storage   Storage
	Executor  mesh.Executor
	Logger    *slog.Logger // may be nil
}

// Budget is the state of all local uplinks.
type Budget struct {
	bytesPerDay int64
	usage       usage
	ledger      ledger
}

// usage is what the metered uplinks have carried in one day.
type usage struct {
	dayStartTime mesh.Time
	spentBytes   [mesh.MaxUplinks]int64
}

// New returns a Budget that continues the day in options.Storage, which it reads.
func New(now mesh.Time, options Options) *Budget {
	b := &Budget{bytesPerDay: max(options.BytesPerDay, 0), ledger: openLedger(now, options)}
	b.usage = b.ledger.stored
	return b
}

// SetBytesPerDay replaces Options.BytesPerDay. What the day has used still counts.
func (b *Budget) SetBytesPerDay(bytesPerDay int64) { b.bytesPerDay = max(bytesPerDay, 0) }

// Charge counts wireSize bytes on a metered uplink.
func (b *Budget) Charge(uplink mesh.UplinkIndex, wireSize int64) {
	// The probes that the promises need go on beyond the limit. Counting them would only cause writes.
	if spent := &b.usage.spentBytes[uplink]; *spent < b.bytesPerDay {
		*spent = min(*spent+wireSize, b.bytesPerDay)
	}
}

// Tick starts a new day when that is due, and stores the charges.
func (b *Budget) Tick(now mesh.Time) {
	if now.Sub(b.usage.dayStartTime) >= dayDuration {
		b.usage = usage{dayStartTime: now}
	}
	b.ledger.storeUsage(now, b.usage)
}

// GetState returns the state of the uplink at index, on which copies have copyRate in each direction.
func (b *Budget) GetState(now mesh.Time, index mesh.UplinkIndex, uplink *config.Uplink, copyRate units.Rate) mesh.CopyState {
	spent, copyShare := b.usage.spentBytes[index], float64(copyRate)/float64(max(uplink.Capacity, 1))
	accruedShare := reservedShare + (1-2*reservedShare)*now.Sub(b.usage.dayStartTime).Seconds()/dayDuration.Seconds()
	switch {
	case uplink.Metered && spent >= b.bytesPerDay:
		return mesh.CopiesRefused
	case uplink.Metered && float64(spent) >= accruedShare*float64(b.bytesPerDay), copyShare >= cappedShare:
		return mesh.CopiesCapped
	case copyShare >= fullShare:
		return mesh.CopiesFull
	}
	return mesh.CopiesAccepted
}
