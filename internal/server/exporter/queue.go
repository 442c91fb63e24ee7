package exporter

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

type queueCollector func(ctx context.Context) (map[string]uint64, error)

// NewQueueCollector returns the drop counts of the uplinks' interface queues. readDrops returns them by uplink name.
func NewQueueCollector(readDrops func(ctx context.Context) (map[string]uint64, error)) prometheus.Collector {
	return queueCollector(readDrops)
}

// Describe sends nothing, which makes the collector unchecked: Collect defines the metrics.
func (queueCollector) Describe(chan<- *prometheus.Desc) {}

func (readDrops queueCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	dropCounts, _ := readDrops(ctx) // After an error this scrape lacks the series, and keeps all others.
	for uplink, count := range dropCounts {
		metricSink(metrics).addCounter("uplink_queue_drops_total", "Packets of any program that the interface's queue dropped.",
			count, prometheus.Labels{"uplink": uplink})
	}
}
