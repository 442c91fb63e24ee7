# Round trips from east-1 to dc-west: 22 ms over mpls, 30 ms over isp, 50 ms over lte. No link has loss or jitter.
name: fixture
seed: 1
warmup: 10s
duration: 100s
regions:
  - {name: east, location: [0, 0], branch_count: 1}
  - {name: west, location: [10, 0], branch_count: 1}
  - {name: north, location: [0, 15], branch_count: 0}
  - {name: south, location: [0, -20], branch_count: 0}
  - {name: far, location: [100, 0], branch_count: 0}
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1, trunk_capacity: 1Gbit}
  - {name: isp, network: internet, transport: broadband, stretch: 1, trunk_capacity: 1Gbit}
  - {name: lte, network: internet, transport: cellular, stretch: 1, trunk_capacity: 1Gbit}
profiles:
  - name: branch
    weight: 1
    uplinks:
      - {carrier: mpls, capacity: 100Mbit, delay: 1ms}
      - {carrier: isp, capacity: 100Mbit, delay: 5ms}
      - {carrier: lte, capacity: 100Mbit, delay: 15ms, metered: true, nat: true}
  - name: datacenter
    weight: 0
    uplinks: [{carrier: mpls, capacity: 1Gbit}, {carrier: isp, capacity: 1Gbit}]
sites:
  - {name: dc-east, region: east, profile: datacenter}
  - {name: dc-west, region: west, profile: datacenter}
  - {name: dc-north, region: north, profile: datacenter, relay: true}
  - {name: dc-south, region: south, profile: datacenter}
  - {name: dc-far, region: far, profile: datacenter}
replicas: [dc-east, dc-west, dc-north, dc-south, dc-far]
services:
  - {name: payments, sites: [dc-west, dc-south, dc-far]}
policies:
  - name: payment
    priority: 0
    sla: {latency: 80ms, loss: 0.5%, jitter: 10ms}
    cost: latency_ms + 100 * metered_count
  - name: backup
    priority: 7
    sla: {latency: 400ms}
    transports: [private]
    allow_relay: false
