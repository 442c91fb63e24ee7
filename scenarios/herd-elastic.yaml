# As herd, but the backups behave like TCP: they fill a bottleneck's queue and then back off.
name: herd-elastic
extends: veltora.yaml
duration: 100s
traffic:
  - {policy: payment, to: {service: payments}, flows_per_second: 0.5, source_zipf: 0.5, flow_duration: 2s, flow_rate: 64kbit}
  - {policy: voice, to: {peers: true}, flows_per_second: 0.02, flow_duration: 120s, flow_rate: 96kbit}
  - {policy: voice, to: {service: call-center}, flows_per_second: 0.01, source_zipf: 0.3, flow_duration: 120s, flow_rate: 96kbit}
  - {policy: terminal, to: {service: terminals}, flows_per_second: 0.02, source_zipf: 0.3, flow_duration: 100s, flow_rate: 32kbit}
  - {policy: inventory, to: {site: dc-midwest}, flows_per_second: 0.1, source_zipf: 0.3, flow_duration: 40s, flow_rate: 100kbit}
  - {policy: inventory, to: {any: true}, flows_per_second: 0.005, flow_duration: 10s, flow_rate: 100kbit}
  - {policy: backup, to: {site: dc-midwest}, flows_per_second: 0.04, source_zipf: 0.3, flow_duration: 60s, flow_rate: 500kbit, elastic: true}
  - {policy: "filler-*", to: {peers: true}, flows_per_second: 0.5, source_zipf: 0.3, flow_duration: 20s, flow_rate: 16kbit}
events:
  - {at: 10s, action: degrade, trunk: {region: midwest, carrier: mpls}, delay: 30ms, loss: 5%}
