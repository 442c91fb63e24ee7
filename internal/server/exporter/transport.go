package exporter

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// NewTransportCollector returns the metrics of the transport that gatewayLoop runs.
func NewTransportCollector(gatewayLoop *loop.Loop) prometheus.Collector {
	return transportCollector{gatewayLoop}
}

type transportCollector struct{ loop *loop.Loop }

// Describe sends nothing, like that of statusCollector.
func (transportCollector) Describe(chan<- *prometheus.Desc) {}

func (c transportCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	var counters transport.Counters
	if c.loop.Call(ctx, func(_ mesh.Time, g *gateway.Gateway) { counters = g.Transport().Counters() }) != nil {
		return // statusCollector reports an unresponsive loop.
	}
	sink := metricSink(metrics)
	sink.addCounter("transport_handshakes_total", "Sessions established, including key rotations.", counters.Handshakes, nil)
	sink.addCounter("transport_signals_total", "Hole punching requests and answers sent.", counters.Signals, nil)
	sink.addCounter("transport_relayed_packets_total", "Control packets forwarded for other sites.", counters.RelayedPackets, nil)
	sink.addCounter("transport_retransmissions_total", "Fragments of reliable messages sent again.", counters.Retransmissions, nil)
	sink.addCounter("transport_abandoned_messages_total", "Reliable messages that were never acknowledged.", counters.AbandonedMessages, nil)
	sink.addCounter("transport_refused_messages_total", "Messages not sent, because their receiver was busy or silent.", counters.RefusedMessages, nil)
	for kind := range wire.KindCount {
		sink.addCounter("transport_received_packets_total", "Control packets read.", counters.Received[kind], prometheus.Labels{"kind": kind.String()})
	}
	sink.addCounter("transport_urgent_packets_total", "Urgent control packets read.", counters.UrgentCount, nil)
	sink.addRealCounter("transport_urgent_wait_seconds_total", "Time for which those waited to be read.", counters.UrgentWaitTime.Seconds(), nil)
	for cause := range transport.RejectCauseCount {
		sink.addCounter("transport_rejected_packets_total", "Control packets that were rejected.",
			counters.Rejected[cause], prometheus.Labels{"cause": cause.String()})
	}
}
