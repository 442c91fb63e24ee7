package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/server/web"
)

// pageSource implements web.StatusSource.
type pageSource struct {
	*apiserver.StatusService
	*apiserver.FleetService
}

func (d *daemon) startServers() error {
	copies := apiserver.NewCopyAccounting(d.loop, d.forwarderCopies)
	host := apiserver.Host{Uplinks: d.uplinks, Services: d.services, Problems: d.problems, History: d.openHistory(), Copies: copies}
	host.Settings, host.Traffic, host.Breakout = d.live, d.reportUsage(), d.breakout
	statusService := apiserver.NewStatusService(d.loop, d.site, d.gateway.Config(), host, d.logger)
	d.addCleanup(statusService.CloseHistory)
	statusService.SetPathMTUs(d.pathMTUs)
	apiListener, err := listenOnAPISocket(d.settings.APISocket)
	if err != nil {
		return fmt.Errorf("api_socket: %w", err)
	}
	fleetService := apiserver.NewFleetService(d.loop, d.site)
	apiServer := apiserver.New(
		apiserver.NewFlowService(d.loop, d.site, d.breakout, copies),
		apiserver.NewConfigService(d.loop, d.site, d.breakout),
		statusService.NewHandler,
		fleetService.NewHandler,
		apiserver.NewRemoteService(d.loop),
	)
	d.addServer(apiListener, apiServer)
	d.addTask(func(ctx context.Context) error {
		return apiserver.ServeRemoteCalls(ctx, d.loop, apiServer.Handler, d.logger)
	})
	d.addTask(func(ctx context.Context) error { return apiserver.ServePreviews(ctx, d.loop, d.site) })
	d.addTask(statusService.ServeSiteHistory)
	d.collectors = append(d.collectors, exporter.NewQueueCollector(d.readQueueDrops))
	newMetrics := sync.OnceValue(func() http.Handler { return exporter.NewHandler(statusService.GetStatus, d.collectors...) })
	return d.startWebListener(func(listenAddress netip.Addr) *http.Server {
		return web.NewServer(listenAddress, pageSource{statusService, fleetService}, newMetrics())
	})
}

func (d *daemon) addServer(listener net.Listener, server *http.Server) {
	server.ErrorLog = slog.NewLogLogger(d.logger.Handler(), slog.LevelWarn)
	d.addCleanup(func() { _ = listener.Close() })
	d.addTask(func(ctx context.Context) error {
		// Streams never end by themselves, so a graceful shutdown would only wait.
		context.AfterFunc(ctx, func() { _ = server.Close() })
		if err := server.Serve(retryingListener{listener}); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve %s: %w", listener.Addr(), err)
		}
		return nil
	})
}
