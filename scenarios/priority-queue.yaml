# Backups fill the busiest trunk, whose carrier serves EF first. Calls suppress silence, and payments are TCP transactions.
name: priority-queue
extends: veltora.yaml
duration: 60s
trunks:
  - {region: midwest, carrier: mpls, capacity: 8Gbit, priority_queue: true}
  - {region: midwest, carrier: isp-a, capacity: 1500Mbit}
  - {region: midwest, carrier: isp-b, capacity: 4400Mbit}
traffic:
  - {policy: payment, to: {service: payments}, flows_per_second: 0.5, source_zipf: 0.5, flow_duration: 4s, transaction: true}
  - {policy: voice, to: {site: dc-midwest}, flows_per_second: 0.03, flow_duration: 120s, flow_rate: 40kbit, dscp: ef,
     on_off: {burst: 1s, pause: 1400ms}}
  - {policy: backup, to: {site: dc-midwest}, flows_per_second: 0.04, source_zipf: 0.3, flow_duration: 60s, flow_rate: 500kbit, elastic: true}
events:
  - {at: 10s, action: degrade, trunk: {region: midwest, carrier: mpls}, capacity: 1Gbit}
