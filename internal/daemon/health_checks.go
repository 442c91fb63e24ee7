package daemon

import (
	"context"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// runningCheck is the health check of one service. Its fields belong to the loop's goroutine.
type runningCheck struct {
	settings settings.Service
	stop     context.CancelFunc
	err      error
}

func (c *runningCheck) isSame(other settings.Service) bool {
	return c.settings.HealthCheck.URL.String() == other.HealthCheck.URL.String() && c.settings.HealthCheck.Interval == other.HealthCheck.Interval
}

// checkHealth runs the check that the settings give a service of this site, and returns its verdict.
// A check that the settings still have keeps running, so that an unrelated change does not restore an unhealthy site.
func (m *serviceManager) checkHealth(id mesh.ServiceID, entry settings.Service) error {
	check := m.checks[id]
	if check != nil && (entry.HealthCheck.URL == nil || !check.isSame(entry)) {
		m.stopCheck(id)
		check = nil
	}
	if check != nil {
		return check.err
	}
	if entry.HealthCheck.URL != nil {
		m.checks[id] = m.startCheck(entry)
	}
	return nil
}

func (m *serviceManager) startCheck(entry settings.Service) *runningCheck {
	ctx, stop := context.WithCancel(context.Background())
	check := &runningCheck{settings: entry, stop: stop}
	go entry.HealthCheck.Run(ctx, func(err error) {
		m.daemon.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
			check.err = err
			m.Reconcile(now, g)
		})
	})
	return check
}

func (m *serviceManager) stopCheck(id mesh.ServiceID) {
	if check := m.checks[id]; check != nil {
		check.stop()
		delete(m.checks, id)
	}
}

func (m *serviceManager) stopChecks() {
	for id := range m.checks {
		m.stopCheck(id)
	}
}
