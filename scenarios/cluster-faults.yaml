# The data centers with the most traffic have three gateways. Two die within one dwell time, and a third loses packets.
name: cluster-faults
extends: veltora.yaml
duration: 50s
sites:
  - {name: dc-northeast, region: northeast, profile: datacenter, relay: true, gateways: [{name: dc-northeast-b}, {name: dc-northeast-c}]}
  - {name: dc-midwest, region: midwest, profile: datacenter, relay: true, gateways: [{name: dc-midwest-b}, {name: dc-midwest-c}]}
  - {name: dc-europe, region: europe, profile: datacenter, relay: true}
  - {name: dc-south, region: south, profile: datacenter, relay: true}
  - {name: dc-southwest, region: southwest, profile: datacenter, relay: true}
  - {name: hub-southeast, region: southeast, profile: datacenter, relay: true}
  - {name: hub-britain, region: britain, profile: datacenter, relay: true}
  - {name: hub-plains, region: plains, profile: datacenter, relay: true}
  - {name: hub-mountain, region: mountain, profile: datacenter, relay: true}
  - {name: hub-northwest, region: northwest, profile: datacenter, relay: true}
events:
  - {at: 3s, for: 20s, action: kill, sites: {name: dc-midwest-b}, reboot: true}
  - {at: 13s, for: 10s, action: kill, sites: {name: dc-midwest-c}}
  - {at: 33s, action: degrade, uplinks: {name: dc-northeast-b}, loss: 5%}
