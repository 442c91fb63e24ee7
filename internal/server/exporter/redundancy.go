package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func (s metricSink) addRedundancy(status *pathmeshv1.RedundancyStatus) {
	for state, count := range map[string]uint32{"active": status.GetActiveFlowCount(), "paused": status.GetPausedFlowCount()} {
		s.addGauge("second_path_flows", "Owned and inbound flows with a second path.", uint64(count), prometheus.Labels{"state": state})
	}
	copies := status.GetCopies()
	s.addCopyTraffic("sent", copies.GetSentPackets(), copies.GetSentBytes())
	s.addCopyTraffic("received", copies.GetReceivedPackets(), copies.GetReceivedBytes())
	s.addCounter("copy_saved_packets_total", "Packets that arrived only as a copy.", copies.GetSavedPackets(), nil)
	s.addCounter("copy_skipped_packets_total", "Packets sent without a copy despite an active second path.", copies.GetSkippedPackets(), nil)
	s.addRepair(status.GetRepair())
}

func (s metricSink) addRepair(status *pathmeshv1.RepairStatus) {
	s.addGauge("repair_paths", "Paths on which this gateway repairs the loss of what it sends.", uint64(status.GetPathCount()), nil)
	s.addCounter("repair_sent_packets_total", "Parity packets, markers and retransmissions.", status.GetSentPackets(), nil)
	s.addCounter("repair_sent_bytes_total", "Bytes of parity packets, markers and retransmissions.", status.GetSentBytes(), nil)
	for outcome, count := range map[string]uint64{
		"parity": status.GetParityPackets(), "retransmission": status.GetRetransmittedPackets(), "lost": status.GetLostPackets(),
	} {
		s.addCounter("repair_missing_packets_total", "Missing inbound packets, by what restored them.", count, prometheus.Labels{"outcome": outcome})
	}
}

func (s metricSink) addCopyTraffic(direction string, packetCount, byteCount uint64) {
	labels := prometheus.Labels{"direction": direction}
	s.addCounter("copy_packets_total", "Copies on second paths.", packetCount, labels)
	s.addCounter("copy_bytes_total", "Bytes of copies on second paths.", byteCount, labels)
}
