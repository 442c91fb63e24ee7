# The last branch of north serves the pages. It has peers in its own region, so its mpls stays up when that trunk fails.
name: pages
extends: processes.yaml
regions:
  - {name: east, location: [0, 0], branch_count: 2}
  - {name: west, location: [8, 0], branch_count: 2}
  - {name: north, location: [4, 4], branch_count: 3}
  - {name: south, location: [4, -4]}
  - {name: center, location: [4, 0]}
policies: [{name: payment, priority: 0, sla: {latency: 500ms}}, {name: call, priority: 1, redundancy: always, allow_relay: false}]
traffic:
  - {policy: payment, from: {profile: branch}, to: {service: payments}, flows_per_second: 1, flow_duration: 5s, flow_rate: 64kbit}
  - {policy: payment, from: {region: north}, to: {site: dc-north}, flows_per_second: 1, flow_duration: 5s, flow_rate: 64kbit}
  - {policy: call, from: {region: north}, to: {site: dc-east}, flows_per_second: 0.2, flow_duration: 1m, flow_rate: 96kbit}
events: []
