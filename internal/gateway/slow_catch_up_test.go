package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/units"
)

func TestSiteOnSlowLinkCatchesUpWithoutFlood(t *testing.T) {
	const kbit = units.Mbit / 1000
	for _, rate := range []units.Rate{64 * kbit, 128 * kbit, 256 * kbit} {
		t.Run(rate.String(), func(t *testing.T) {
			t.Parallel()
			genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] }), nil)
			if err != nil {
				t.Fatal(err)
			}
			var datagramSize, offeredSize int
			f := startFixture(t, genesis, func(options *gateway.Options) { options.Sender = sizeRecorder{options.Sender, &datagramSize} })
			f.RunFor(5 * time.Second)
			f.target.IsUplinkFailed[mpls] = true
			var labels strings.Builder
			for index := range 400 {
				fmt.Fprintf(&labels, " labels.key-%d=%s", index, strings.Repeat("x", 200))
			}
			for index := range 4 {
				f.expectEdit(fmt.Sprint("set policy padding-", index, labels.String()), replication.OutcomeAcknowledged, "")
			}
			f.RunFor(5 * time.Second)
			limitRate := limitRates(f.Mesh, linkRates{rate, rate}, &datagramSize)
			f.target.IsUplinkFailed[mpls], f.target.Impairments[mpls] = false, func(isOutbound bool) (time.Duration, bool) {
				if !isOutbound {
					offeredSize += datagramSize
				}
				return limitRate(isOutbound)
			}
			size, startTime := len(f.source.Config().EncodeSnapshot()), f.Now
			f.waitUntil(5*time.Second+2*getTransmissionTime(size, rate), "version 5", func() bool { return f.target.Config().Version == 5 })
			t.Logf("%d bytes take %v; the site was offered %d in %v", size, getTransmissionTime(size, rate), offeredSize, f.Now.Sub(startTime))
			if offeredSize > 2*size {
				t.Errorf("%d bytes were sent to the site, expected at most twice the snapshot's %d", offeredSize, size)
			}
		})
	}
}
