package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
)

// NewForwarderCollector returns the metrics of the data plane.
func NewForwarderCollector(readStatistics func() forwarder.Statistics) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		sink, statistics := metricSink(metrics), readStatistics()
		sink.addGauge("forwarder_flows", "Flows that the forwarder tracks.", uint64(statistics.FlowCount), nil)
		for direction, traffic := range map[string]forwarder.Traffic{
			"sent": statistics.Sent, "received": statistics.Received, "relayed": statistics.Relayed,
		} {
			labels := prometheus.Labels{"direction": direction}
			sink.addCounter("forwarder_packets_total", "Data packets.", traffic.Packets, labels)
			sink.addCounter("forwarder_bytes_total", "Bytes of data packets, without this gateway's encapsulation.", traffic.Bytes, labels)
		}
		for uplink, rate := range statistics.ShaperRates {
			sink.addGauge("forwarder_shaper_bytes_per_second", "The rate to which the forwarder shapes an uplink.",
				uint64(rate)/8, prometheus.Labels{"uplink": uplink})
		}
		for cause, count := range statistics.Drops {
			sink.addCounter("forwarder_drops_total", "Data packets that were not forwarded.", count, prometheus.Labels{
				"cause": forwarder.DropCause(cause).String(),
			})
		}
	})
}
