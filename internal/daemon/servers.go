package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/net/netutil"

	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/server/exporter"
	"pathmesh.example/pathmesh/internal/server/web"
)

// maxHTTPConnectionCount keeps unauthenticated clients from exhausting file descriptors.
const maxHTTPConnectionCount = 128

// pageSource implements web.StatusSource.
type pageSource struct {
	*apiserver.StatusService
	*apiserver.FleetService
}

func (d *daemon) startServers() error {
	copies := apiserver.NewCopyAccounting(d.loop, d.forwarderCopies)
	host := apiserver.Host{Uplinks: d.uplinks, Services: d.services, Problems: d.problems, History: d.openHistory(), Copies: copies}
	statusService := apiserver.NewStatusService(d.loop, d.site, d.gateway.Config(), host, d.logger)
	d.addCleanup(statusService.CloseHistory)
	statusService.SetPathMTUs(d.pathMTUs)
	apiListener, err := listenOnAPISocket(d.settings.APISocket)
	if err != nil {
		return fmt.Errorf("api_socket: %w", err)
	}
	fleetService := apiserver.NewFleetService(d.loop, d.site)
	apiServer := apiserver.New(
		apiserver.NewFlowService(d.loop, d.site, d.settings.Forwarder.Enabled, copies),
		apiserver.NewConfigService(d.loop, d.site),
		statusService.NewHandler,
		fleetService.NewHandler,
		apiserver.NewRemoteService(d.loop),
	)
	d.addServer(apiListener, apiServer)
	d.addTask(func(ctx context.Context) error {
		return apiserver.ServeRemoteCalls(ctx, d.loop, apiServer.Handler, d.logger)
	})
	d.addTask(func(ctx context.Context) error { return apiserver.ServePreviews(ctx, d.loop, d.site) })
	if !d.settings.HTTPListen.IsValid() {
		return nil
	}
	httpListener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(d.settings.HTTPListen))
	if err != nil {
		return fmt.Errorf("http_listen: %w", err)
	}
	d.collectors = append(d.collectors, exporter.NewQueueCollector(d.readQueueDrops))
	metrics := exporter.NewHandler(statusService.GetStatus, d.collectors...)
	webServer := web.NewServer(d.settings.HTTPListen.Addr(), pageSource{statusService, fleetService}, metrics)
	d.addServer(netutil.LimitListener(httpListener, maxHTTPConnectionCount), webServer)
	d.logger.Info("serving the web page and metrics", "url", "http://"+httpListener.Addr().String())
	return nil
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
