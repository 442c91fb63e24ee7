package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
)

// NewBreakoutCollector returns the metrics of the Internet breakout of site.
func NewBreakoutCollector(site mesh.SiteID, getStatus func() *breakoutcontrol.Status) prometheus.Collector {
	return breakoutCollector{site, getStatus}
}

type breakoutCollector struct {
	site      mesh.SiteID
	getStatus func() *breakoutcontrol.Status
}

// Describe sends nothing, like that of statusCollector.
func (breakoutCollector) Describe(chan<- *prometheus.Desc) {}

func (c breakoutCollector) Collect(metrics chan<- prometheus.Metric) {
	status, sink := c.getStatus(), metricSink(metrics)
	for choice, decision := range status.Selection.Decisions {
		sink.addGauge("breakout_selected", "1 for the uplink by which a policy's new connections break out.", 1, prometheus.Labels{
			"policy": status.Config.Policies.ByID(choice.Policy).Name, "family": choice.Family.String(),
			"uplink": status.Config.Site(c.site).Uplinks[decision.Path.Local].Name,
		})
	}
	for link := range breakout.IterateLinks {
		if status.Plan.Uplinks[link.Uplink].HasRoute[link.Family] {
			sink.addGauge("breakout_state", "0 while an uplink reaches the breakout targets, 1 if it is suspect, and 2 if it has failed.",
				uint64(status.Selection.States[link.Uplink][link.Family]),
				prometheus.Labels{"uplink": status.Config.Site(c.site).Uplinks[link.Uplink].Name, "family": link.Family.String()})
		}
	}
}
