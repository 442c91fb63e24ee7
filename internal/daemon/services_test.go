package daemon_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/daemon/healthcheck"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func TestServiceStateFollowsHealthCheckAndDrain(t *testing.T) {
	gateway, server := daemontest.NewMesh(t, 5)[0], httptest.NewServer(nil)
	defer server.Close()
	target, err := healthcheck.ParseURL("tcp://" + server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	gateway.Settings.Services = []settings.Service{
		{Name: "Service-1", HealthCheck: healthcheck.Check{URL: target, Interval: 100 * time.Millisecond}},
	}
	gateway.Start()
	waitForState := func(state, reason string) {
		t.Helper()
		daemontest.WaitUntil(t, "the service is "+state, func() bool {
			service := gateway.GetStatus().Services[0]
			return service.State == state && strings.Contains(service.Reason, reason)
		})
	}
	setDrained := func(name string, isDrained bool) error {
		_, err := gateway.Client.Status.SetServiceDrained(t.Context(), &pathmeshv1.SetServiceDrainedRequest{Service: name, Drained: isDrained})
		return err
	}
	waitForState("available", "")
	server.Close()
	waitForState("unhealthy", "connection refused")

	if err := setDrained("service-2", true); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("drain of an unknown service: error %v, expected not_found", err)
	}
	if err := setDrained("service-1", true); err != nil {
		t.Fatal(err)
	}
	gateway.Stop()
	gateway.Start()
	waitForState("draining", "operator")
	if err := setDrained("service-1", false); err != nil {
		t.Fatal(err)
	}
	waitForState("unhealthy", "connection refused")
}
