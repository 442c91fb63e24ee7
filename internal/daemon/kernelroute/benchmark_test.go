package kernelroute

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

// BenchmarkPrefixEdit times how long the guard delays an edit that adds one prefix to 100,000. It requires root.
// A summary, or the lack of an address space, puts every remote prefix into the guard.
func BenchmarkPrefixEdit(b *testing.B) {
	inventory := configtest.NewInventory(10_000)
	for index := range 90_000 {
		site := &inventory.Sites[10+index%9990]
		address := netip.AddrFrom4([4]byte{10, byte(128 + index>>11), byte(index >> 3), byte(index << 5)})
		site.Prefixes = append(site.Prefixes, netip.PrefixFrom(address, 28))
	}
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		b.Fatal(err)
	}
	declared := declareAddressSpace(b, genesis)
	for name, initial := range map[string]*config.Config{
		"branch": declared, "no address space": genesis,
		"hub with a default route": setPrefixes(b, declared, "site-6", "10.0.6.0/24,0.0.0.0/0"),
		"hub with a summary":       setPrefixes(b, declared, "site-6", "10.0.0.0/8"),
	} {
		b.Run(name, func(b *testing.B) {
			active, options, startTime := initial, createHost(b), time.Now()
			installer := newTestInstaller(b, options, active)
			installer.GuardVersion(active)
			installationTime := time.Since(startTime)
			installer.SetConfig(active, false)
			installer.Reconcile()
			for index := 0; b.Loop(); index++ {
				b.StopTimer()
				active = setPrefixes(b, active, fmt.Sprint("site-", 1000+index), fmt.Sprintf("%s,10.99.%d.0/25", formatPrefixes(active, 1000+index), index))
				b.StartTimer()
				installer.GuardVersion(active)
				installer.followInput(context.Background())
			}
			b.ReportMetric(installationTime.Seconds()*1000, "install-ms")
		})
	}
}

func formatPrefixes(active *config.Config, siteNumber int) (text string) {
	for _, prefix := range active.SiteByName(fmt.Sprint("site-", siteNumber)).Prefixes {
		text += "," + prefix.String()
	}
	return text[1:]
}
