package daemon

import (
	"errors"
	"net/netip"
	"net/url"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Peers send new flows to the reachable sites with the lowest state.
func TestHealthyBackupPrecedesADrainedMaster(t *testing.T) {
	drains, err := loadDrainFile(t.TempDir(), drainedServices)
	if err != nil {
		t.Fatal(err)
	}
	services := []settings.Service{{Name: "dc", VirtualAddress: netip.MustParseAddr("192.0.2.1")}}
	backup := &serviceManager{drainFile: drains, settings: services, daemon: &daemon{site: 1}, config: configtest.New(t, config.ReplicaCount)}
	service := new(config.Service)
	service.ID, service.Name = 1, "dc"
	if state := backup.decideStatus(service).State; state <= mesh.ServiceAvailable || state >= mesh.ServiceDraining {
		t.Errorf("state %d, expected one between %d and %d", state, mesh.ServiceAvailable, mesh.ServiceDraining)
	}
	services[0].HealthCheck.URL = &url.URL{Scheme: "tcp", Host: "127.0.0.1:1"}
	backup.checks = map[mesh.ServiceID]*runningCheck{service.ID: {settings: services[0], err: errors.New("connection refused")}}
	if state := backup.decideStatus(service).State; state != mesh.ServiceUnhealthy {
		t.Errorf("state %v with a failed health check, expected unhealthy", state)
	}
}
