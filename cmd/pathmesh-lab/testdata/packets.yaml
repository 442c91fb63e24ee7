# Real packets: UDP through faults, and TCP that fills the 2 Mbit/s uplink of site slow.
extends: processes.yaml
name: packets
duration: 8s
profiles:
  - {name: branch, weight: 1, uplinks: [{carrier: mpls, capacity: 50Mbit, delay: 1ms}, {carrier: isp, capacity: 50Mbit, delay: 10ms, nat: true}]}
  - {name: hub, weight: 0, uplinks: [{carrier: mpls, capacity: 1Gbit, delay: 1ms}, {carrier: isp, capacity: 1Gbit, delay: 1ms}]}
  - {name: slow, weight: 0, uplinks: [{carrier: mpls, capacity: 2Mbit, delay: 1ms, priority_queue: true}]}
sites:
  - {name: dc-east, region: east, profile: hub, relay: true}
  - {name: dc-west, region: west, profile: hub, relay: true}
  - {name: dc-north, region: north, profile: hub}
  - {name: dc-south, region: south, profile: hub}
  - {name: dc-center, region: center, profile: hub}
  - {name: slow, region: center, profile: slow}
policies: [{name: payment, priority: 0, sla: {latency: 150ms}}, {name: backup, priority: 7}]
traffic:
  - {policy: payment, from: {profile: branch}, to: {service: payments}, flows_per_second: 1, flow_duration: 5s, flow_rate: 64kbit}
  - {policy: backup, from: {name: slow}, to: {site: dc-center}, flows_per_second: 0.005, flow_duration: 1000s, flow_rate: 10Mbit, elastic: true}
  - {policy: payment, from: {name: dc-north}, to: {site: dc-south}, flows_per_second: 10, flow_duration: 3s, transaction: true, dscp: ef}
  - {policy: payment, from: {name: slow}, to: {site: dc-center}, flows_per_second: 0.005, flow_duration: 1000s, flow_rate: 32kbit, dscp: ef,
     on_off: {burst: 500ms, pause: 500ms}}
events:
  - {at: 0s, action: edit, via: east-1, policy: {name: payment, sla: {latency: 140ms}}}
  - {at: 500ms, action: fail, trunk: {region: east, carrier: mpls}}
  - {at: 1s, for: 1s, action: kill, sites: {name: west-1}}
  - {at: 2s, for: 1s, action: pause, sites: {name: east-2}}
  - {at: 2s, action: rebind, uplinks: {name: east-1}}
