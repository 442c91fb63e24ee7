package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// The sender runs again from 11.2 s, and packets arrive until 11.5 s.
func TestOnlyAPacketOfTheRunningProcessShowsAnOpenNAT(t *testing.T) {
	tunnel := underlay.Tunnel{
		From: scenario.UplinkID{Site: fixture.DCWest, Index: fixture.ISP}, To: scenario.UplinkID{Site: fixture.EastBranch, Index: fixture.LTE},
	}
	for periodStart, isExpectedOpen := range map[float64]bool{5: false, 11.3: true} {
		b := fixture.NewBuilder(t, "{at: 11s, for: 200ms, action: kill, sites: {name: dc-west}}")
		b.Site(fixture.EastBranch).Deliveries = []history.DeliveryPeriod{
			{FromSite: fixture.DCWest, FromUplink: fixture.ISP, ToUplink: fixture.LTE, Start: fixture.At(periodStart), End: fixture.At(11.5)},
		}
		model, err := groundtruth.NewModel(b.History)
		if err != nil {
			t.Fatal(err)
		}
		c, instant := &checker{model: model}, fixture.At(14)
		if isOpen := c.findTunnelOpenTime(tunnel, instant) == instant; isOpen != isExpectedOpen {
			t.Errorf("deliveries from %v s: open %t, expected %t", periodStart, isOpen, isExpectedOpen)
		}
	}
}
