# Branches have two peers and no traffic to the data centers, so they have few samples to pool.
name: two-peers
extends: veltora.yaml
duration: 50s
services: []
peers: {count: 2, same_region: 70%, zipf: 0.5}
traffic:
  - {policy: voice, to: {peers: true}, flows_per_second: 0.02, flow_duration: 120s, flow_rate: 96kbit}
  - {policy: "filler-*", to: {peers: true}, flows_per_second: 0.2, flow_duration: 20s, flow_rate: 16kbit}
events:
  - {at: 5s, for: 15s, action: fail, uplinks: {profile: warehouse, carrier: mpls, fraction: 30%}}
  - {at: 25s, for: 20s, action: degrade, uplinks: {profile: office, carrier: mpls, fraction: 30%}, loss: 10%}
