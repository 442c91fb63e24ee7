# Only the traffic between branches, so that no hub has every site as a peer. It compares a branch's cost across mesh sizes.
name: branch-traffic
extends: veltora.yaml
warmup: 50s
duration: 20s
services: []
traffic:
  - {policy: voice, to: {peers: true}, flows_per_second: 0.02, flow_duration: 120s, flow_rate: 96kbit}
  - {policy: "filler-*", to: {peers: true}, flows_per_second: 0.5, source_zipf: 0.3, flow_duration: 20s, flow_rate: 16kbit}
events:
  - {at: 5s, for: 10s, action: fail, uplinks: {profile: warehouse, carrier: mpls, fraction: 3%}}
