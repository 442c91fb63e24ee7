package daemon

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"pathmesh.example/pathmesh/internal/daemon/dnswatch"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/dnsnames"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// learnedNamesFileName is in the runtime directory.
const learnedNamesFileName = "learned-names.json"

// startNameLearning gives the routing core and the forwarder the addresses of the applications' domains.
func (d *daemon) startNameLearning() (*dnswatch.Watcher, *dnsnames.Table) {
	names := dnsnames.NewTable(clock.Read)
	watcher := dnswatch.New(dnswatch.Options{
		Names: names, Path: filepath.Join(d.settings.RuntimeDirectory, learnedNamesFileName), Logger: d.logger,
		SetProblem: func(err error) { d.problems.SetProblem(readiness.CauseApplications, err) },
	})
	// The kernel takes tens of milliseconds to delete the table, so that must precede the cleanups, during which a restart pauses traffic.
	closeWatcher := sync.OnceFunc(watcher.Close)
	d.addCleanup(closeWatcher)
	d.addTask(func(ctx context.Context) error {
		defer closeWatcher()
		watcher.Run(ctx)
		return nil
	})
	d.loop.Post(func(_ mesh.Time, g *gateway.Gateway) { g.Routes().SetLearnedNames(names) })
	d.collectors = append(d.collectors, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "pathmesh_learned_addresses", Help: "Addresses of the applications' domains, learned from DNS answers."},
		func() float64 { return float64(names.CountEntries()) }))
	return watcher, names
}
