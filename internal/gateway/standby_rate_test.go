package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// The buffer that a transfer fills at once looks like a silence. Its copies then fill the line to which calls have their second path.
func TestTransferIsExpectedToGetAStandbyFarBelowItsRate(t *testing.T) {
	const site = 2
	f := newStandbyFixture(t)
	capacity := f.source.Site.Uplinks[isp].Capacity
	if capacity == 0 {
		t.Fatal("the uplink has no stated capacity, expected one")
	}
	f.openStreams(streamSites[:1], capacity/1000, "backup")
	for id := range f.decisions {
		if err := f.source.Flows().SetRate(f.Now, id, 5*capacity); err != nil {
			t.Fatal(err)
		}
	}
	failUplinks(f.source, mpls)
	var violation error
	for endTime := f.Now.Add(time.Second); f.Now < endTime && violation == nil; f.RunFor(10 * time.Millisecond) {
		if standby := f.findStandbys(site, "backup")[0].Path; standby.Site != 0 {
			violation = fmt.Errorf("a flow of %v has the standby %+v on an uplink of %v, expected none", 5*capacity, standby, capacity)
		}
	}
	knownbug.ExpectFailure(t, 1040, violation)
}
