package exporter

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/announce"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// NewRouteCollector returns the metrics of the announced and learned routes of the gateway that gatewayLoop runs.
func NewRouteCollector(gatewayLoop *loop.Loop) prometheus.Collector {
	return routeCollector{gatewayLoop}
}

type routeCollector struct{ loop *loop.Loop }

// Describe sends nothing, like that of statusCollector.
func (routeCollector) Describe(chan<- *prometheus.Desc) {}

func (c routeCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	var local announce.LocalCounts
	var learned rib.RouteCounts
	var counters announce.Counters
	if c.loop.Call(ctx, func(_ mesh.Time, g *gateway.Gateway) {
		local, learned, counters = g.Speaker().CountLocalRoutes(), g.Routes().CountAllRoutes(), g.Speaker().Counters()
	}) != nil {
		return // statusCollector reports an unresponsive loop.
	}
	sink := metricSink(metrics)
	for state, count := range map[string]int{
		"announced": local.Announced, "not_permitted": local.NotPermitted, "over_limit": local.OverLimit, "damped": local.Damped,
	} {
		sink.addGauge("local_routes", "Routes of routes.import_table.", uint64(count), prometheus.Labels{"state": state})
	}
	for state, count := range map[string]int{"accepted": learned.Accepted, "not_permitted": learned.Refused} {
		sink.addGauge("learned_routes", "Routes that all sites announce.", uint64(count), prometheus.Labels{"state": state})
	}
	sink.addCounter("rejected_announcements_total", "Route announcements that were invalid.", counters.RejectedAnnouncements, nil)
	sink.addCounter("route_sent_bytes_total", "Bytes of route messages sent, without packet headers.", counters.SentBytes, nil)
	sink.addCounter("route_received_bytes_total", "Bytes of route messages received, without packet headers.", counters.ReceivedBytes, nil)
}
