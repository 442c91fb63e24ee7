package history

import (
	"slices"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRecorderMergesPacketsIntoPeriods(t *testing.T) {
	const ms = time.Millisecond
	first := DeliveryPeriod{Start: 1030 * ms, End: 1030 * ms, MinDelay: 30 * ms}
	for name, testCase := range map[string]struct {
		second   Delivery
		expected []DeliveryPeriod
	}{
		"longest gap": {
			Delivery{SendTime: 3510 * ms, ArrivalTime: 3530 * ms}, []DeliveryPeriod{{Start: 1030 * ms, End: 3530 * ms, MinDelay: 20 * ms}},
		},
		"longer gap": {Delivery{SendTime: 3531 * ms, ArrivalTime: 3531 * ms}, []DeliveryPeriod{first, {Start: 3531 * ms, End: 3531 * ms}}},
		"reordered":  {Delivery{SendTime: 900 * ms, ArrivalTime: 2000 * ms}, []DeliveryPeriod{first}},
		"longer delay": {
			Delivery{SendTime: 1001 * ms, ArrivalTime: 3001 * ms}, []DeliveryPeriod{first, {Start: 3001 * ms, End: 3001 * ms, MinDelay: 2000 * ms}},
		},
		"NAT rebind": {Delivery{
			Addresses: PublicAddresses{1: {127, 68, 0, 1}}, SendTime: 1100 * ms, ArrivalTime: 1100 * ms,
		}, []DeliveryPeriod{first, {Start: 1100 * ms, End: 1100 * ms}}},
		"another tunnel": {
			Delivery{To: 1, SendTime: 1100 * ms, ArrivalTime: 1100 * ms}, []DeliveryPeriod{first, {ToUplink: 1, Start: 1100 * ms, End: 1100 * ms}},
		},
	} {
		var recorder Recorder
		recorder.RecordDelivery(Delivery{SendTime: 1000 * ms, ArrivalTime: 1030 * ms})
		recorder.RecordDelivery(testCase.second)
		if periods := recorder.Finish().Deliveries; !slices.Equal(periods, testCase.expected) {
			t.Errorf("%s: periods %+v, expected %+v", name, periods, testCase.expected)
		}
	}
}

func TestRecorderMergesAcrossBatchesAndSortsPeriods(t *testing.T) {
	const lastTime = 2*deliveryBatchSize + 10
	var recorder Recorder
	for now := time.Duration(5); now <= lastTime; now++ {
		recorder.RecordDelivery(Delivery{SendTime: now, ArrivalTime: now})
	}
	recorder.RecordDelivery(Delivery{To: 1, SendTime: 1, ArrivalTime: 1})
	expected := []DeliveryPeriod{{ToUplink: 1, Start: 1, End: 1}, {Start: 5, End: lastTime}}
	if periods := recorder.Finish().Deliveries; !slices.Equal(periods, expected) {
		t.Errorf("periods %+v, expected %+v", periods, expected)
	}
}

func TestRecorderNumbersFlowsAcrossGoroutinesAndDiscards(t *testing.T) {
	var recorder Recorder
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 100 {
				recorder.RecordFlow(Flow{})
				recorder.RecordDelivery(Delivery{})
			}
		})
	}
	group.Wait()
	recorder.Discard()
	recorder.RecordFlow(Flow{})
	if site := recorder.Finish(); !slices.Equal(site.Flows, []Flow{{Number: 400}}) || site.Deliveries != nil {
		t.Errorf("records %+v, expected only flow 400", site)
	}
}

func BenchmarkRecordDelivery(b *testing.B) {
	var recorder Recorder
	b.ReportAllocs()
	for now := time.Duration(0); b.Loop(); now++ {
		recorder.RecordDelivery(Delivery{From: scenario.UplinkID{Site: mesh.SiteID(now % 128)}, SendTime: now, ArrivalTime: now})
	}
}
