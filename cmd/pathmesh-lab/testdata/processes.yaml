# A small cluster that meets every action within a few seconds.
name: processes
warmup: 2s
duration: 9s
regions:
  - {name: east, location: [0, 0], branch_count: 2}
  - {name: west, location: [8, 0], branch_count: 1}
  - {name: north, location: [4, 4]}
  - {name: south, location: [4, -4]}
  - {name: center, location: [4, 0]}
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1, trunk_capacity: 100Mbit}
  - {name: isp, network: internet, transport: broadband, stretch: 1.5, trunk_capacity: 100Mbit}
profiles:
  - {name: branch, weight: 1, uplinks: [{carrier: mpls, capacity: 50Mbit, delay: 1ms}, {carrier: isp, capacity: 50Mbit, delay: 10ms, nat: true}]}
  - {name: hub, weight: 0, uplinks: [{carrier: mpls, capacity: 1Gbit, delay: 1ms}, {carrier: isp, capacity: 1Gbit, delay: 1ms}]}
sites:
  - {name: dc-east, region: east, profile: hub, relay: true}
  - {name: dc-west, region: west, profile: hub, relay: true}
  - {name: dc-north, region: north, profile: hub}
  - {name: dc-south, region: south, profile: hub}
  - {name: dc-center, region: center, profile: hub}
replicas: [dc-east, dc-west, dc-north, dc-south, dc-center]
services: [{name: payments, sites: [dc-north, dc-south]}]
policies: [{name: payment, priority: 0, sla: {latency: 150ms}}]
peers: {count: 3}
traffic:
  - {policy: payment, from: {profile: branch}, to: {service: payments}, flows_per_second: 3, flow_duration: 5s, flow_rate: 500kbit}
events:
  - {at: 0s, action: edit, via: east-1, policy: {name: payment, sla: {latency: 140ms}}, repeat: 8, every: 1s}
  - {at: 500ms, for: 4s, action: fail, trunk: {region: east, carrier: mpls}}
  - {at: 2s, for: 1s, action: kill, sites: {name: west-1}, disk: old}
  - {at: 3s, for: 2s, action: kill, sites: {role: leader}}
  - {at: 5s, for: 1s, action: pause, sites: {name: east-2}}
  # Scheduling delays can make isp the faster carrier, so only the failure of both is certain to move a flow.
  - {at: 5500ms, for: 3500ms, action: fail, trunk: {region: east, carrier: isp}}
  - {at: 6s, action: rebind, uplinks: {name: west-1}}
