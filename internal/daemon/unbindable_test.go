package daemon_test

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func occupyPort(t *testing.T, gateway *daemontest.Gateway, uplinkIndex int) {
	t.Helper()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(gateway.Site.Uplinks[uplinkIndex].Endpoint))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
}

func TestUnbindablePortOfTheInventoryPreventsNoStart(t *testing.T) {
	gateway := daemontest.StartMesh(t, 6)[5]
	gateway.Stop()
	occupyPort(t, gateway, 1)
	gateway.Start()
	gateway.WaitUntilReady()
	if status := gateway.GetStatus().Uplinks[1].String(); !strings.Contains(status, "address already in use") {
		t.Errorf("uplink status %s, expected the cause of its absence", status)
	}
}

func TestStartFailsIfEveryPortIsInUse(t *testing.T) {
	gateway := daemontest.NewMesh(t, 6)[5]
	for index := range gateway.Site.Uplinks {
		occupyPort(t, gateway, index)
	}
	err := daemon.Run(t.Context(), daemon.Options{
		Settings: gateway.Settings, LogOutput: io.Discard, OnStarted: func() error { return errors.New("started") },
	})
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error %v, expected EADDRINUSE", err)
	}
}
