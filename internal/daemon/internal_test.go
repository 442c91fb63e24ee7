package daemon

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/net/nettest"

	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func TestResolveBinding(t *testing.T) {
	listen, endpoint := netip.MustParseAddrPort("192.168.1.2:500"), netip.MustParseAddrPort("192.0.2.1:600")
	for name, testCase := range map[string]struct {
		local    settings.Uplink
		endpoint netip.AddrPort
		expected string
	}{
		"inventory only":  {settings.Uplink{}, endpoint, "192.0.2.1:600"},
		"forwarded port":  {settings.Uplink{Listen: listen, Interface: "eth0"}, endpoint, "192.168.1.2:500"},
		"interface":       {settings.Uplink{Interface: "eth0"}, endpoint, "0.0.0.0:600"},
		"IPv6 endpoint":   {settings.Uplink{Interface: "eth0"}, netip.MustParseAddrPort("[2001:db8::1]:600"), "[::]:600"},
		"dynamic address": {settings.Uplink{Interface: "eth0"}, netip.AddrPort{}, "0.0.0.0:7470"},
	} {
		binding := resolveBinding(testCase.local, testCase.endpoint)
		if binding.Address.String() != testCase.expected || binding.Interface != testCase.local.Interface {
			t.Errorf("%s: binding %v, expected address %s", name, binding, testCase.expected)
		}
	}
}

// blockedWriter blocks until unblocked is closed.
type blockedWriter struct {
	unblocked chan struct{}
	written   bytes.Buffer
}

func (w *blockedWriter) Write(data []byte) (int, error) {
	<-w.unblocked
	return w.written.Write(data)
}

func TestLoggerDropsAndReportsLinesInsteadOfBlocking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockedWriter{unblocked: make(chan struct{})}
		var format logFormat
		format.set(slog.LevelInfo, true)
		logger, stop := newLogger(output, &format)
		for range 1 + logQueueLength + 7 {
			logger.Info("event")
			synctest.Wait()
		}
		close(output.unblocked)
		stop()
		if text := output.written.String(); strings.Count(text, `"event"`) != 1+logQueueLength ||
			!strings.Contains(text, `"dropped_line_count":7`) {
			t.Errorf("expected %d lines and a report of 7 drops, but the output is:\n%s", 1+logQueueLength, text)
		}
	})
}

func TestAPIConnection(t *testing.T) {
	listener, err := listenOnAPISocket(filepath.Join(t.TempDir(), "api.sock"))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	nettest.TestConn(t, func() (server, client net.Conn, stop func(), err error) {
		if client, err = net.Dial("unix", listener.Addr().String()); err == nil {
			server, err = listener.Accept()
		}
		return server, client, func() { _, _ = server.Close(), client.Close() }, err
	})
}
