package daemon

import (
	"context"

	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/server/exporter"
)

// startBreakout returns the controller of Internet breakout, which runs once the tasks do.
func (d *daemon) startBreakout() *breakoutcontrol.Controller {
	controller := breakoutcontrol.New(breakoutcontrol.Options{
		Site: d.site, Logger: d.logger, SetProblem: func(err error) { d.problems.SetProblem(readiness.CauseBreakout, err) },
	})
	d.addTask(func(ctx context.Context) error {
		controller.Run(ctx)
		return nil
	})
	d.collectors = append(d.collectors, exporter.NewBreakoutCollector(d.site, controller.GetStatus))
	return controller
}
