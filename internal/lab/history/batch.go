package history

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// openPeriodTime after its last packet, no further packet can extend a DeliveryPeriod. That allows for packets that are not recorded yet.
const openPeriodTime = MaxDeliveryGap + time.Second

// Batch is the records that a Recorder has gained since its previous batch. A host
// passes its records on in batches, so that they outlive it. It is plain data, for encoding/gob.
type Batch struct {
	Records Site // without Deliveries
	Periods []PeriodUpdate
}

// PeriodUpdate adds a DeliveryPeriod, or replaces one that was open.
type PeriodUpdate struct {
	Index  int32 // counts the recorder's periods
	Period DeliveryPeriod
}

// StartFlowsAt sets the Number of the next flow.
func (r *Recorder) StartFlowsAt(number uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flowCount = number
}

// DrainBatch returns the records since its previous call. now is on the clock of the deliveries.
// A period that later packets may extend has an End of scenario.Forever, and none has if now is that.
func (r *Recorder) DrainBatch(now time.Duration) Batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch := Batch{Records: r.site, Periods: r.deliveries.drainUpdates(now)}
	r.site, r.openRoutes = Site{}, nil
	return batch
}

// drainUpdates reports each period when it is new, and again when it is no longer open.
func (l *deliveryLog) drainUpdates(now time.Duration) (updates []PeriodUpdate) {
	l.mergePendingPackets()
	for _, tunnel := range l.tunnels {
		l.closePeriod(tunnel)
	}
	firstNewIndex := l.reportedCount
	for ; int(l.reportedCount) < len(l.periods); l.reportedCount++ {
		l.openIndexes = append(l.openIndexes, l.reportedCount)
	}
	l.openIndexes = slices.DeleteFunc(l.openIndexes, func(index int32) bool {
		update := PeriodUpdate{Index: index, Period: l.periods[index]}
		isOpen := update.Period.End+openPeriodTime > now
		if isOpen {
			update.Period.End = scenario.Forever
		}
		if !isOpen || index >= firstNewIndex {
			updates = append(updates, update)
		}
		return !isOpen
	})
	return updates
}

// JoinBatches returns the records of one Recorder's batches. endTime is the argument of the last DrainBatch.
func JoinBatches(batches []Batch, endTime time.Duration) Site {
	parts := make([]Site, len(batches))
	var periods []DeliveryPeriod
	for index, batch := range batches {
		parts[index] = batch.Records
		for _, update := range batch.Periods {
			update.Period.End = min(update.Period.End, max(endTime, update.Period.Start))
			if int(update.Index) < len(periods) {
				periods[update.Index] = update.Period
			} else {
				periods = append(periods, update.Period)
			}
		}
	}
	site := ConcatSites(parts)
	slices.SortStableFunc(periods, func(a, b DeliveryPeriod) int { return cmp.Compare(a.Start, b.Start) })
	site.Deliveries = periods
	return site
}

// ConcatSites returns the records of each type of all parts, in their order. The result may share memory with a single part.
func ConcatSites(parts []Site) (joined Site) {
	if len(parts) == 1 {
		return parts[0]
	}
	for field, records := range reflect.ValueOf(&joined).Elem().Fields() {
		getRecords := func(index int) reflect.Value { return reflect.ValueOf(&parts[index]).Elem().FieldByIndex(field.Index) }
		recordCount := 0
		for index := range parts {
			recordCount += getRecords(index).Len()
		}
		records.Grow(recordCount)
		for index := range parts {
			records.Set(reflect.AppendSlice(records, getRecords(index)))
		}
	}
	return joined
}
