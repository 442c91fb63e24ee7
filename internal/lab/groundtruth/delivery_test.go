package groundtruth

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// After a stall, the lab delivers packets with very different delays at one instant, which starts several periods.
func TestLastDeliveryAmongPeriodsWithOneStart(t *testing.T) {
	long := history.DeliveryPeriod{FromSite: 2, Start: 5 * time.Second, End: time.Minute, MinDelay: time.Millisecond}
	single := history.DeliveryPeriod{FromSite: 2, Start: long.Start, End: long.Start, MinDelay: 2 * time.Second}
	tunnel := underlay.Tunnel{From: scenario.UplinkID{Site: 2}, To: scenario.UplinkID{Site: 1}}
	for _, periods := range [][]history.DeliveryPeriod{{single, long}, {long, single}} {
		const instant = 30 * time.Second
		model := &Model{deliveries: [][]history.DeliveryPeriod{periods}}
		if sendTime, arrivalTime := model.FindLastDelivery(tunnel, instant); sendTime != instant-long.MinDelay || arrivalTime != instant {
			t.Errorf("periods %+v: sent at %v and arrived at %v, expected an arrival at %v", periods, sendTime, arrivalTime, instant)
		}
	}
}
