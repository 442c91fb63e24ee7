package ratecontrol

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestLimitsEndSoonAfterOtherFlowsHaveLeftTheLink(t *testing.T) {
	const senderCount = 24
	for _, buffer := range []time.Duration{0, usualBuffer} {
		t.Run(fmt.Sprint("buffer ", buffer), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, senderCount, priorityRates{backup: 24 * units.Mbit}, buffer)
			n.capacity = 20 * units.Mbit
			n.runFor(4 * time.Second)
			for index := 0; index < senderCount; index += 2 {
				n.senders[index].demand = priorityRates{}
			}
			if served := n.runFor(100 * time.Millisecond).served[backup]; served > 0.95 {
				t.Fatalf("%.3f of the demand is served on an overloaded link, expected limits", served)
			}
			n.runFor(1500 * time.Millisecond)
			if result := n.runFor(time.Second); result.served[backup] < 0.999 || result.badTime > 0 {
				t.Errorf("outcome %+v from 1.6s after half of the senders left, expected the whole demand and no bad time", result)
			}
		})
	}
}

func TestHeadroomFollowsTheLoadOfAllShards(t *testing.T) {
	now, site := mesh.Time(time.Hour), NewSiteLoad(2)
	var meter headroomMeter
	addStep := func(loads ...linkLoad) {
		now = now.Add(controlInterval)
		var sums byLocalLink[linkLoad]
		for shardIndex, load := range loads {
			var links byLocalLink[linkLoad]
			links[1][localTrunk][inbound] = load
			sums = site.exchangeLoads(now, shardIndex, &links)
		}
		meter.addStep(now, &sums[1][localTrunk][inbound])
	}
	full := linkLoad{rate: 50, congestedRate: 50, congestedCount: 2}
	addStep(full, full)
	addStep(full, linkLoad{rate: 30, congestedRate: 30, congestedCount: 2}) // The signal lags behind the load.
	if meter.share != 0 {
		t.Errorf("share %v during congestion, expected 0", meter.share)
	}
	addStep(linkLoad{rate: 50}, linkLoad{})
	if expected := safeLoadShare*100/50 - 1; meter.share < 0.99*expected || meter.share > 1.01*expected {
		t.Errorf("share %v after the load of the other shard has left, expected %v", meter.share, expected)
	}
	now = now.Add(headroomLifetime)
	if addStep(linkLoad{rate: 50}, linkLoad{}); meter.share != 0 {
		t.Errorf("share %v after %v, expected 0", meter.share, headroomLifetime)
	}
}
