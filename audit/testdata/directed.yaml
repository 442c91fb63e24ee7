# The cluster of the directed tests: a data center in each of five regions, and nine branches.
# The links have no loss, no jitter and no NAT, so that only a test's faults move a flow, and mpls has the lowest cost.
name: directed
seed: 1
warmup: 0s
duration: 120s
regions:
  - {name: europe, location: [0, 0], branch_count: 5}
  - {name: north, location: [0, 10], branch_count: 1}
  - {name: east, location: [10, 0], branch_count: 1}
  - {name: south, location: [0, -10], branch_count: 1}
  - {name: west, location: [-10, 0], branch_count: 1}
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1.0, trunk_capacity: 300Gbit}
  - {name: isp-a, network: internet, transport: broadband, stretch: 1.5, trunk_capacity: 300Gbit}
profiles:
  - name: site
    weight: 1
    uplinks: [{carrier: mpls, capacity: 1Gbit, delay: 1ms}, {carrier: isp-a, capacity: 1Gbit, delay: 8ms}]
sites:
  - {name: dc-europe, region: europe, profile: site, relay: true}
  - {name: dc-north, region: north, profile: site, relay: true}
  - {name: dc-east, region: east, profile: site, relay: true}
  - {name: dc-south, region: south, profile: site, relay: true}
  - {name: dc-west, region: west, profile: site, relay: true}
replicas: [dc-europe, dc-north, dc-east, dc-south, dc-west]
services:
  - {name: payments, sites: [dc-europe, dc-north]}
policies:
  - {name: payment, priority: 0, sla: {latency: 80ms}, cost: latency_ms, default_path: [private, broadband]}
  - {name: backup, priority: 7, sla: {latency: 400ms}, cost: latency_ms, default_path: [private, broadband]}
peers: {count: 0}
