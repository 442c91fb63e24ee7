package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// maxHTTPConnectionCount keeps unauthenticated clients from exhausting file descriptors.
	maxHTTPConnectionCount = 128
	httpListenSetting      = "http_listen"
	// listenRetryInterval is long, because an attempt on the port in use interrupts the present listener.
	listenRetryInterval = 5 * time.Second
)

// webListener serves the pages and the metrics at the address of the setting http_listen.
type webListener struct {
	live      *liveSettings
	logger    *slog.Logger
	newServer func(listenAddress netip.Addr) *http.Server

	address netip.AddrPort // invalid without a listener
	stop    func()
}

// startWebListener fails only for an address of the settings file. A gateway must run to receive the edit that corrects any other.
func (d *daemon) startWebListener(newServer func(listenAddress netip.Addr) *http.Server) error {
	w := &webListener{live: d.live, logger: d.logger, newServer: newServer, stop: func() {}}
	d.addCleanup(func() { w.stop() })
	if err := w.moveTo(d.live.get().HTTPListen); err != nil && !d.live.isCentral(httpListenSetting) {
		return fmt.Errorf("%s: %w", httpListenSetting, err)
	}
	changes := make(chan struct{}, 1)
	d.live.subscribe(func(*settings.Settings) { wakeup.Send(changes) })
	d.addTask(func(ctx context.Context) error {
		for ctx.Err() == nil {
			var retry <-chan time.Time
			err := w.moveTo(d.live.get().HTTPListen)
			if d.live.setError(httpListenSetting, err); err != nil {
				retry = time.After(listenRetryInterval)
			}
			select {
			case <-ctx.Done():
			case <-changes:
			case <-retry:
			}
		}
		w.stop()
		return nil
	})
	return nil
}

// moveTo keeps the present address if it cannot listen at address. An invalid one stops the server.
func (w *webListener) moveTo(address netip.AddrPort) error {
	previous := w.address
	if address == previous {
		return nil
	}
	err := w.listen(address)
	if errors.Is(err, unix.EADDRINUSE) && previous.Port() == address.Port() { // One of the two may be a wildcard.
		_ = w.listen(netip.AddrPort{})
		if err = w.listen(address); err != nil {
			return errors.Join(err, w.listen(previous))
		}
	}
	return err
}

// listen replaces the server, or changes nothing if it fails.
func (w *webListener) listen(address netip.AddrPort) error {
	if !address.IsValid() {
		w.stop()
		w.address = address
		return nil
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	w.stop()
	server := w.newServer(address.Addr())
	server.ErrorLog = slog.NewLogLogger(w.logger.Handler(), slog.LevelWarn)
	w.address, w.stop = address, func() { _, _ = server.Close(), listener.Close() }
	// The listener retries every error but its closing.
	go func() { _ = server.Serve(retryingListener{netutil.LimitListener(listener, maxHTTPConnectionCount)}) }()
	w.logger.Info("serving the web page and metrics", "url", "http://"+listener.Addr().String())
	return nil
}
