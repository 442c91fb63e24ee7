package history

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFirstPacketOfANewProcessBeginsAPeriod(t *testing.T) {
	const restartedSite, otherSite, delay = 1, 2, 200 * time.Millisecond
	var log deliveryLog
	log.addRestart(restartedSite, 1100*time.Millisecond)
	for _, sendTime := range []time.Duration{900 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second} {
		for _, sender := range []mesh.SiteID{restartedSite, otherSite} {
			log.addDelivery(Delivery{From: scenario.UplinkID{Site: sender}, SendTime: sendTime, ArrivalTime: sendTime + delay})
		}
	}
	periods := log.drainPeriods()
	if len(periods) != 3 || periods[0].End != time.Second+delay || periods[2].FromSite != restartedSite || periods[2].Start != 2*time.Second+delay {
		t.Errorf("periods %+v, expected one for each process", periods)
	}
}
