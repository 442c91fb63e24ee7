// Package exporter serves a gateway's Prometheus metrics. Except in those of the fleet, no label
// names a peer or a flow, so the number of series does not grow with the mesh.
package exporter

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/mesh"
)

const statusTimeout = 3 * time.Second

// StatusFunc is the API's GetStatus method.
type StatusFunc func(ctx context.Context, request *pathmeshv1.GetStatusRequest) (*pathmeshv1.GetStatusResponse, error)

// NewHandler returns a handler that calls getStatus once per scrape.
func NewHandler(getStatus StatusFunc, extraCollectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector(getStatus), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(extraCollectors...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

type statusCollector StatusFunc

// Describe sends nothing, which makes the collector unchecked: Collect defines the metrics.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (getStatus statusCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := getStatus(ctx, &pathmeshv1.GetStatusRequest{})
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	sink := metricSink(metrics)
	sink.addGateway(status)
	sink.addReadiness(status)
	sink.addCounters(status.Counters)
	for _, uplink := range status.Uplinks {
		sink.addUplink(uplink)
		sink.addUplinkQuality(uplink)
	}
	sink.addHistory(status)
	sink.addRedundancy(status.Redundancy)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addGateway(status *pathmeshv1.GetStatusResponse) {
	s.addGauge("info", "The gateway's identity.", 1, prometheus.Labels{
		"site": status.Site, "region": status.Region, "version": status.SoftwareVersion,
	})
	s.addGauge("config_version", "The applied configuration version, or 0 while it is unconfirmed.", status.Version, nil)
	s.addGauge("peers", "Sites that the gateway probes.", uint64(status.PeerCount), nil)
	s.addGauge("reachable_peers", "Peers with at least one live path.", uint64(status.ReachablePeerCount), nil)
	s.addGauge("owned_flows", "Flows for which this gateway decides.", uint64(status.OwnedFlowCount), nil)
	s.addGauge("inbound_flows", "Flows for which a peer decides.", uint64(status.InboundFlowCount), nil)
	if status.Replica {
		s.addFlag("replica_leader", "Whether this replica leads the group.", status.Leader, nil)
	}
}

func (s metricSink) addReadiness(status *pathmeshv1.GetStatusResponse) {
	s.addFlag("ready", "Whether no fault keeps the gateway from doing its job.", status.NotReadyReason == "", nil)
	for _, cause := range readiness.Causes {
		isPresent := slices.Contains(status.NotReadyCauses, string(cause))
		s.addFlag("not_ready", "Whether this cause makes the gateway not ready.", isPresent, prometheus.Labels{"cause": string(cause)})
	}
	for _, service := range status.Services {
		for _, state := range []mesh.ServiceState{mesh.ServiceAvailable, mesh.ServiceDraining, mesh.ServiceUnhealthy, mesh.ServiceUnroutable} {
			labels := prometheus.Labels{"service": service.Name, "state": state.String()}
			s.addFlag("service_state", "Whether a service that this site serves is in this state.", service.State == state.String(), labels)
		}
	}
}

func (s metricSink) addCounters(counters *pathmeshv1.EventCounters) {
	s.addCounter("path_failures_total", "Paths declared failed.", counters.GetPathFailures(), nil)
	s.addCounter("stalls_total", "Times that the process was paused or starved of CPU.", counters.GetStalls(), nil)
	for reason, count := range counters.GetFlowDecisions() {
		s.addCounter("flow_decisions_total", "Placements and refusals of new flows.", count, prometheus.Labels{"reason": reason})
	}
	for reason, count := range counters.GetFlowMoves() {
		s.addCounter("flow_moves_total", "Path changes of owned flows.", count, prometheus.Labels{"reason": reason})
	}
}

func (s metricSink) addUplink(uplink *pathmeshv1.UplinkStatus) {
	labels := prometheus.Labels{"uplink": uplink.Name}
	s.addFlag("uplink_up", "Whether the uplink delivers.", uplink.State == "up", labels)
	s.addFlag("uplink_drained", "Whether an operator drained the uplink.", uplink.Drained, labels)
	s.addFlag("uplink_metered", "Whether the uplink is metered.", uplink.Metered, labels)
	s.addGauge("uplink_flows", "Owned and inbound flows on the uplink.", uint64(uplink.FlowCount), labels)
	s.addGauge("uplink_load_bytes_per_second", "The summed rate of the flows on the uplink.", uplink.FlowRateBps/8, labels)
	s.addGauge("uplink_capacity_bytes_per_second", "The uplink's capacity in the inventory.", uplink.CapacityBps/8, labels)
	for direction, counters := range map[string]*pathmeshv1.PacketCounters{"received": uplink.Received, "sent": uplink.Sent} {
		labels := prometheus.Labels{"uplink": uplink.Name, "direction": direction}
		s.addCounter("control_packets_total", "Control packets.", counters.GetPackets(), labels)
		s.addCounter("control_bytes_total", "UDP payload bytes of control packets.", counters.GetBytes(), labels)
		s.addCounter("control_drops_total", "Control packets dropped at the gateway's sockets.", counters.GetDrops(), labels)
	}
}

func (s metricSink) addFlag(name, help string, isSet bool, labels prometheus.Labels) {
	var value uint64
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value, labels)
}

func (s metricSink) addGauge(name, help string, value uint64, labels prometheus.Labels) {
	s.addRealGauge(name, help, float64(value), labels)
}

func (s metricSink) addRealGauge(name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("pathmesh_"+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (s metricSink) addCounter(name, help string, value uint64, labels prometheus.Labels) {
	s.addRealCounter(name, help, float64(value), labels)
}

func (s metricSink) addRealCounter(name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("pathmesh_"+name, help, nil, labels), prometheus.CounterValue, value)
}
