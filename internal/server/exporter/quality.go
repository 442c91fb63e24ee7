package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// addUplinkQuality adds nothing for an uplink without measurements, where 0 would read as perfect.
func (s metricSink) addUplinkQuality(uplink *pathmeshv1.UplinkStatus) {
	quality, labels := uplink.Quality, prometheus.Labels{"uplink": uplink.Name, "carrier": uplink.Carrier}
	if quality == nil {
		return
	}
	s.addRealGauge("uplink_latency_seconds", "The median round-trip time of the uplink's live paths.", quality.LatencyMs/1000, labels)
	s.addRealGauge("uplink_jitter_seconds", "The median jitter of the uplink's live paths.", quality.JitterMs/1000, labels)
	s.addRealGauge("uplink_loss_ratio", "The median loss of the uplink's live paths.", quality.LossPercent/100, labels)
}

func (s metricSink) addHistory(status *pathmeshv1.GetStatusResponse) {
	s.addCounter("history_dropped_intervals_total", "Minutes of history that could not be saved.", status.DroppedHistoryIntervals, nil)
	for _, policy := range status.Policies {
		labels := prometheus.Labels{"policy": policy.Name}
		s.addCounter("flow_seconds_total", "The summed time of the owned flows.", policy.FlowSeconds, labels)
		s.addCounter("out_of_sla_flow_seconds_total",
			"The summed time of the owned flows that were suspended, or on a path that was down or broke their SLA.",
			policy.OutOfSlaFlowSeconds, labels)
	}
}
