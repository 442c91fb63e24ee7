# Routes change across a split and a restart, and one is not permitted.
extends: processes.yaml
warmup: 1s
duration: 6s
traffic: []
events:
  - {action: announce, sites: {names: [dc-north, west-1]}, prefixes: [100.64.0.0/24, 100.0.0.0/24], prefix_count: 200}
  - {at: 1500ms, for: 1s, action: partition, side: {name: west-1}}
  - {at: 2s, action: withdraw, sites: {name: west-1}, prefixes: [100.64.0.0/24]}
  - {at: 3s, for: 500ms, action: kill, sites: {name: east-1}, disk: empty}
