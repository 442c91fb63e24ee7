package daemon

import (
	"context"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/server/exporter"
)

// createBreakout creates the controller of Internet breakout, which does nothing until startBreakout.
func (d *daemon) createBreakout(names config.LearnedNames) *breakoutcontrol.Controller {
	d.breakout = breakoutcontrol.New(breakoutcontrol.Options{
		Site: d.site, Names: names, Logger: d.logger, SetProblem: func(err error) { d.problems.SetProblem(readiness.CauseBreakout, err) },
		PublishEvents: func(events []flow.Event) {
			d.loop.Post(func(mesh.Time, *gateway.Gateway) {
				for _, event := range events {
					d.loop.PublishForwarderEvent(event)
				}
			})
		},
	})
	return d.breakout
}

// startBreakout makes the controller run once the tasks do.
func (d *daemon) startBreakout(forwarder breakoutcontrol.Forwarder) {
	d.addTask(func(ctx context.Context) error {
		d.breakout.Run(ctx, forwarder)
		return nil
	})
	d.loop.SubscribeFlush(func(_ mesh.Time, g *gateway.Gateway) {
		d.breakout.SetAppliedVersion(g.Config().Version, g.ConfigPlane().State() == replication.StateProvisional)
	})
	d.collectors = append(d.collectors, exporter.NewBreakoutCollector(d.site, d.breakout.GetStatus))
}
