name: second-release
seed: 1
warmup: 3s
duration: 8s
regions:
  - {name: northeast, location: [0, 0], branch_count: 520}
  - {name: southeast, location: [-2, -8], branch_count: 380}
  - {name: midwest, location: [-8, 0], branch_count: 395}
  - {name: britain, location: [33, 8], branch_count: 90}
  - {name: europe, location: [38, 5], branch_count: 110}
  - {name: south, location: [-12, -8], branch_count: 450}
  - {name: plains, location: [-13, 0], branch_count: 200}
  - {name: mountain, location: [-18, -1], branch_count: 165}
  - {name: northwest, location: [-25, 4], branch_count: 230}
  - {name: southwest, location: [-24, -6], branch_count: 450}
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1, trunk_capacity: 3Gbit}
  - {name: isp-a, network: internet, transport: broadband, stretch: 1.1, trunk_capacity: 3Gbit}
  - {name: isp-b, network: internet, transport: broadband, stretch: 1.4, trunk_capacity: 3Gbit}
  - {name: lte, network: internet, transport: cellular, stretch: 1.3, trunk_capacity: 1Gbit}
trunks:
  - {region: midwest, carrier: mpls, capacity: 8Gbit}
  - {region: midwest, carrier: isp-a, capacity: 1.5Gbit}
  - {region: midwest, carrier: isp-b, capacity: 4.4Gbit}
profiles:
  - {name: large-warehouse, weight: 20, uplinks: [{carrier: mpls, capacity: 100Mbit, delay: 1ms, jitter: 200µs}, {carrier: isp-a, capacity: 500Mbit, delay: 3ms, jitter: 1ms, loss: 0.02%}, {carrier: isp-b, capacity: 200Mbit, delay: 4ms, jitter: 1.5ms, loss: 0.05%}, {carrier: lte, capacity: 40Mbit, delay: 18ms, jitter: 6ms, loss: 0.2%, metered: true, nat: true}]}
  - {name: warehouse, weight: 45, uplinks: [{carrier: mpls, capacity: 50Mbit, delay: 1.5ms, jitter: 300µs}, {carrier: isp-a, capacity: 200Mbit, delay: 4ms, jitter: 1.5ms, loss: 0.05%}, {carrier: lte, capacity: 30Mbit, delay: 20ms, jitter: 8ms, loss: 0.2%, metered: true, nat: true}]}
  - {name: office, weight: 20, uplinks: [{carrier: mpls, capacity: 50Mbit, delay: 1.5ms, jitter: 300µs}, {carrier: isp-b, capacity: 100Mbit, delay: 5ms, jitter: 2ms, loss: 0.05%}]}
  - {name: small-office, weight: 15, uplinks: [{carrier: isp-a, capacity: 100Mbit, delay: 5ms, jitter: 2ms, loss: 0.1%, nat: true}, {carrier: lte, capacity: 30Mbit, delay: 20ms, jitter: 8ms, loss: 0.2%, metered: true, nat: true}]}
  - {name: datacenter, weight: 0, uplinks: [{carrier: mpls, capacity: 10Gbit, delay: 300µs}, {carrier: isp-a, capacity: 10Gbit, delay: 500µs, jitter: 100µs}, {carrier: isp-b, capacity: 10Gbit, delay: 3ms, jitter: 100µs}]}
sites:
  - {name: dc-northeast, region: northeast, profile: datacenter, relay: true}
  - {name: dc-midwest, region: midwest, profile: datacenter, relay: true}
  - {name: dc-europe, region: europe, profile: datacenter, relay: true}
  - {name: dc-south, region: south, profile: datacenter, relay: true}
  - {name: dc-southwest, region: southwest, profile: datacenter, relay: true}
  - {name: hub-southeast, region: southeast, profile: datacenter, relay: true}
  - {name: hub-britain, region: britain, profile: datacenter, relay: true}
  - {name: hub-plains, region: plains, profile: datacenter, relay: true}
  - {name: hub-mountain, region: mountain, profile: datacenter, relay: true}
  - {name: hub-northwest, region: northwest, profile: datacenter, relay: true}
replicas: [dc-northeast, dc-midwest, dc-europe, dc-south, dc-southwest]
services:
  - {name: payments, sites: [dc-northeast, dc-midwest, dc-europe, dc-south, dc-southwest]}
  - {name: call-center, sites: [dc-midwest, dc-europe]}
  - {name: terminals, sites: [dc-northeast, dc-south, dc-southwest, dc-europe]}
policies:
  - {name: payment, priority: 0, match: {protocols: [tcp], dst_ports: ["8583"]}, sla: {latency: 80ms, loss: 0.5%}, cost: latency_ms + 2 * latency_stddev_ms + 100 * loss_percent + 50 * metered_count, default_path: [private, broadband, cellular]}
  - {name: voice, priority: 1, match: {dscp: [ef]}, sla: {latency: 200ms, loss: 1%, jitter: 15ms}, cost: latency_ms + 6 * jitter_ms + 40 * loss_percent + 100 * metered_count, default_path: [private, broadband, cellular]}
  - {name: terminal, priority: 1, match: {protocols: [tcp], dst_ports: ["22", "3389"]}, sla: {latency: 120ms, loss: 1%}, default_path: [private, broadband, cellular]}
  - {name: inventory, priority: 3, match: {protocols: [tcp], dst_ports: ["8443"]}, sla: {latency: 200ms, loss: 2%}, default_path: [private, broadband, cellular]}
  - {name: backup, priority: 7, match: {protocols: [tcp], dst_ports: ["873"]}, sla: {latency: 400ms, loss: 3%}, cost: latency_ms + 10 * loss_percent, transports: [private, broadband], default_path: [broadband, private]}
peers: {count: 2}
traffic:
  - {policy: payment, to: {service: payments}, flows_per_second: 0.3, flow_duration: 5s, flow_rate: 64kbit}
  - {policy: backup, to: {peers: true}, flows_per_second: 0.1, flow_duration: 10s, flow_rate: 100kbit, elastic: true}
events:
  - {at: 1s, for: 3s, action: fail, uplinks: {name: dc-midwest, carrier: mpls}}
  - {at: 1s, action: edit, via: dc-midwest, policy: {name: payment, sla: {latency: 70ms}}}
  - {at: 2s, for: 3s, action: degrade, core: {between: [midwest, northeast]}, loss: 10%, loss_burst: 100ms}
  - {at: 5s, for: 1s, action: kill, sites: {name: midwest-1}}
