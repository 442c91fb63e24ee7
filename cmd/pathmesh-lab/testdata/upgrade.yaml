# The mesh of a rolling upgrade, whose events the test adds.
name: upgrade
extends: processes.yaml
regions:
  - {name: east, location: [0, 0], branch_count: 2}
  - {name: west, location: [8, 0], branch_count: 2}
  - {name: north, location: [4, 4]}
  - {name: south, location: [4, -4]}
  - {name: center, location: [4, 0]}
policies:
  - {name: payment, priority: 0, sla: {latency: 150ms}}
  - {name: call, priority: 1, redundancy: always}
  - {name: inventory, priority: 3}
traffic:
  - {policy: payment, from: {profile: branch}, to: {service: payments}, flows_per_second: 1, flow_duration: 5s, flow_rate: 32kbit}
  - {policy: call, to: {peers: true}, flows_per_second: 0.05, flow_duration: 30s, flow_rate: 32kbit}
  - {policy: inventory, to: {any: true}, flows_per_second: 0.3, flow_duration: 20s, flow_rate: 16kbit}
