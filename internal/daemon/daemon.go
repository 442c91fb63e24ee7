// Package daemon runs a gateway as a process: it connects the routing core to
// sockets, the clock, the disk, the local API and the HTTP interface.
package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/buildinfo"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/hugepage"
	"pathmesh.example/pathmesh/internal/sys/mappedfile"
)

// Options configures Run.
type Options struct {
	Settings *settings.Settings
	// SettingsPath is the file from which Settings were loaded, or empty.
	SettingsPath string
	// ReloadSignals makes the gateway read that file again. It may be nil.
	ReloadSignals <-chan os.Signal
	Restart       Restart
	LogOutput     io.Writer
	// OwnsProcess lets the gateway tune the Go runtime, which affects the whole process.
	OwnsProcess bool
	// OnStarted is called once the API socket accepts connections.
	OnStarted func() error
}

// daemon holds the parts of a running gateway. Each start step fills in some of them.
type daemon struct {
	// settings is the file as of the start. It serves for the fields that only a start can change, and live for all others.
	settings *settings.Settings
	live     *liveSettings
	logger   *slog.Logger
	// tasks run concurrently, once every step has succeeded, until their context is done.
	tasks []func(ctx context.Context) error
	// cleanups run in reverse order after all tasks have returned.
	cleanups []func()
	// collectors provide the metrics that the status API does not.
	collectors []prometheus.Collector
	// portOptions is zero without a forwarder, until the ports are created.
	portOptions     uplink.Options
	pathMTUs        apiserver.PathMTUs        // nil without a forwarder
	forwarderCopies apiserver.ForwarderCopies // nil without a forwarder

	key         config.PrivateKey
	genesis     *config.Config
	isNewMesh   bool
	site        mesh.SiteID
	storage     *monitoredDisk
	groupMemory *mappedfile.File
	legacyFiles *legacy.Files // nil unless the previous process was one of release 0.3
	loop        *loop.Loop
	shardLoops  []*loop.ShardLoop // empty if the core runs its shard inline
	ports       *uplink.Ports
	gateway     *gateway.Gateway
	uplinks     *uplinkManager
	services    *serviceManager

	problems *readiness.Tracker
	delivery atomic.Pointer[kernelroute.Delivery] // nil without a forwarder

	routeInstaller *kernelroute.Installer // nil without a forwarder
	devices        *tundevice.Set         // likewise
	dataPlane      *forwarder.Forwarder   // likewise
	codec          *datapath.Codec        // likewise
	inherited      *Inheritance
	handover       *handover // nil unless the gateway stops for a restart

	breakout *breakoutcontrol.Controller // nil without a forwarder

	hugePages hugepage.HeapRange // empty unless Options.OwnsProcess is set
}

// Run runs a gateway until ctx is done or a part of it fails. After a signal of options.Restart, it executes the next program.
func Run(ctx context.Context, options Options) error {
	var format logFormat
	format.set(options.Settings.LogLevel, options.Settings.LogJSON)
	logger, stopLogger := newLogger(options.LogOutput, &format)
	d := &daemon{settings: options.Settings, live: newLiveSettings(options, logger, &format), logger: logger, problems: readiness.NewTracker(logger)}
	if d.inherited = options.Restart.Inheritance; d.inherited == nil {
		d.inherited = newInheritance(nil)
	}
	err := d.run(ctx, options)
	var descriptors []int
	if err == nil && d.handover != nil {
		descriptors = d.finishHandover()
	}
	stopLogger()
	if descriptors != nil {
		return handOver(ctx, descriptors, options)
	}
	return err
}

func (d *daemon) run(ctx context.Context, options Options) error {
	defer d.runCleanups()
	if d.inherited.err != nil {
		d.logger.Warn("the handover is incomplete", "error", d.inherited.err)
	}
	if options.OwnsProcess {
		d.tuneHeap()
	}
	for _, start := range []func() error{
		d.loadIdentity, d.openStorage, d.findLegacyFiles, d.openGroupMemory,
		d.createLoop, func() error { return d.startForwarder(options.SettingsPath) }, d.createPorts, d.createGateway,
		func() error { return d.followSettings(options.ReloadSignals) },
		d.bindUplinks, d.manageServices, d.importRoutes, d.exportRoutes, d.monitorReadiness, d.startServers,
	} {
		if err := start(); err != nil {
			return err
		}
	}
	if options.OwnsProcess {
		d.tuneRuntime()
	}
	d.recordGuardFile(options.SettingsPath)
	d.inherited.confirmStart()
	d.logger.Info("gateway started", "site", d.genesis.Site(d.site).Name,
		"software_version", buildinfo.Version(), "api_socket", d.settings.APISocket)
	defer d.logger.Info("gateway stopped")
	group, taskCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	for _, task := range d.tasks {
		group.Go(func() error { return task(taskCtx) })
	}
	group.Go(func() error { return d.awaitStop(ctx, taskCtx, options) })
	group.Go(options.OnStarted)
	if err := group.Wait(); !errors.Is(err, errStopRequested) {
		return err
	}
	return nil
}

func (d *daemon) addTask(task func(ctx context.Context) error) { d.tasks = append(d.tasks, task) }

func (d *daemon) addCleanup(cleanup func()) { d.cleanups = append(d.cleanups, cleanup) }

func (d *daemon) runCleanups() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

func (d *daemon) loadIdentity() (err error) {
	if d.key, err = config.ReadKeyFile(d.settings.KeyFile); err != nil {
		return fmt.Errorf("key_file: %w", err)
	}
	file, err := config.LoadGenesisFile(d.settings.GenesisFile)
	if err != nil {
		return fmt.Errorf("genesis_file: %w", err)
	}
	d.genesis, d.isNewMesh = file.Config, file.IsNewMesh(time.Now())
	site := d.genesis.SiteByPublicKey(d.key.Public())
	if site == nil {
		return fmt.Errorf(
			"no site in %s (version %d) has the key in %s; a site that was added or rekeyed later needs a genesis file exported after that edit",
			d.settings.GenesisFile, d.genesis.Version, d.settings.KeyFile)
	}
	d.site = site.ID
	return nil
}

func (d *daemon) openStorage() error {
	disk, err := store.OpenDisk(d.settings.DataDirectory, d.settings.RuntimeDirectory, d.settings.VersionFile)
	if err != nil {
		return err
	}
	d.storage = &monitoredDisk{Disk: disk}
	d.addCleanup(d.storage.Close)
	for _, path := range []string{d.settings.DataDirectory, d.settings.RuntimeDirectory} {
		lock, err := lockDirectory(path)
		if err != nil {
			return err
		}
		d.addCleanup(func() { _ = lock.Close() })
	}
	if !isInMemory(d.settings.RuntimeDirectory) {
		d.logger.Warn("runtime_directory is not on a tmpfs, so a restored data directory may pass as current",
			"path", d.settings.RuntimeDirectory)
	}
	return nil
}

func (d *daemon) createLoop() (err error) {
	if d.loop, err = loop.New(); err != nil {
		return err
	}
	d.addCleanup(d.loop.Close)
	d.collectors = append(d.collectors, exporter.NewTransportCollector(d.loop))
	return nil
}

func (d *daemon) createGateway() (err error) {
	executor := loop.NewExecutor(d.loop)
	d.addCleanup(executor.Wait) // Disk writes must end before the directories are unlocked.
	options := gateway.Options{
		Site: d.site, Key: d.key, Genesis: d.genesis, ReadWallClock: time.Now,
		Strategy: d.settings.Strategy, TickInterval: d.settings.TickInterval, IdleProbeInterval: d.settings.IdleProbeInterval,
		DisableRateControl: d.settings.DisableRateControl, DisableRedundancy: d.settings.DisableRedundancy, DisableGrants: d.settings.DisableGrants,
		DisableStandby:         d.settings.DisableStandby,
		DisableRepair:          d.settings.DisableRepair,
		MeteredCopyBytesPerDay: d.settings.MeteredCopyBytesPerDay, StartDate: time.Now(),
		Storage: d.storage, Executor: executor, Logger: d.logger, GroupMemory: d.groupMemory, HasLostState: !d.groupMemory.IsRestored(),
		OnFlowEvent: d.loop.PublishFlowEvent, OnEvent: d.loop.PublishEvent,
		Release: buildinfo.Version(), ListProblems: d.listProblemCauses, PrepareVersion: d.guardVersion,
	}
	d.connectThreads(&options)
	rand.Read(options.Seed[:])
	if d.gateway, err = gateway.New(clock.Read(), options); err != nil {
		return err
	}
	d.adoptSessions(clock.Read())
	if d.inherited.hasGuard && d.routeInstaller != nil {
		d.routeInstaller.SetConfig(d.gateway.Config(), true) // The previous program has guarded that version.
	} else {
		d.guardVersion(d.gateway.Config())
	}
	d.addLoopTasks()
	return nil
}

func (d *daemon) listProblemCauses() (causes []string) {
	for _, problem := range d.problems.ListProblems() {
		causes = append(causes, string(problem.Cause))
	}
	return causes
}
