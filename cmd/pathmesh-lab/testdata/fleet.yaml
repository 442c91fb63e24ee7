# Three regions with enough branches for a shared fault. The replicas are all the relays but one.
name: fleet
extends: processes.yaml
regions:
  - {name: east, location: [0, 0], branch_count: 4}
  - {name: west, location: [8, 0], branch_count: 4}
  - {name: north, location: [4, 4], branch_count: 4}
  - {name: south, location: [4, -4]}
  - {name: center, location: [4, 0]}
sites:
  - {name: dc-east, region: east, profile: hub, relay: true}
  - {name: dc-west, region: west, profile: hub, relay: true}
  - {name: dc-north, region: north, profile: hub}
  - {name: dc-south, region: south, profile: hub}
  - {name: dc-center, region: center, profile: hub}
  - {name: hub-center, region: center, profile: hub, relay: true}
peers: {count: 8, same_region: 25%}
traffic:
  - {policy: payment, from: {profile: branch}, to: {peers: true}, flows_per_second: 5, flow_duration: 5s, flow_rate: 64kbit}
events: []
