# No fault at all. Both lines of every branch lose half of what the policies allow, so no move gains anything.
name: equal-paths
extends: two-datacenters.yaml
duration: 20m
events: []
regions:
  - {name: northeast, location: [0, 0], branch_count: 3}
  - {name: midwest, location: [-8, 0], branch_count: 3}
  - {name: europe, location: [38, 5], branch_count: 3}
  - {name: south, location: [-12, -8], branch_count: 3}
  - {name: southwest, location: [-24, -6], branch_count: 3}
profiles:
  - name: branch
    weight: 1
    uplinks:
      - {carrier: mpls, capacity: 50Mbit, delay: 3ms, jitter: 1ms, loss: 0.5%}
      - {carrier: isp-a, capacity: 100Mbit, delay: 3ms, jitter: 1ms, loss: 0.5%}
  - name: datacenter
    weight: 0
    uplinks:
      - {carrier: mpls, capacity: 10Gbit, delay: 0.3ms}
      - {carrier: isp-a, capacity: 10Gbit, delay: 0.3ms}
trunks: []
peers: {count: 2}
filler_policy_count: 0
policies:
  - {name: voice, priority: 1, match: {dscp: [ef]}, sla: {latency: 300ms, loss: 1%}}
  - {name: business, priority: 3, match: {dscp: [af21]}, sla: {latency: 300ms, loss: 1%}}
traffic:
  - {policy: voice, to: {site: dc-midwest}, flows_per_second: 0.005, flow_duration: 10m, flow_rate: 96kbit}
  - {policy: business, to: {site: dc-northeast}, flows_per_second: 0.005, flow_duration: 10m, flow_rate: 96kbit}
