# Gateways freeze for longer than a measurement may be used, while their best path changes.
# When they resume, their newest measurements and the packets in their socket buffers all favor the old path.
name: frozen-gateway
extends: veltora.yaml
duration: 75s
events:
  - {at: 5s, for: 15s, action: pause, sites: {region: southeast, profile: warehouse, fraction: 50%}}
  - {at: 8s, for: 22s, action: degrade, trunk: {region: southeast, carrier: mpls}, delay: 110ms}
  # A freeze just over the limit, and one that ages only the older half of the window.
  - {at: 30s, for: 10500ms, action: pause, sites: {region: plains, profile: large-warehouse}}
  - {at: 35s, for: 5s, action: pause, sites: {region: plains, profile: warehouse}}
  - {at: 36s, for: 14s, action: fail, trunk: {region: plains, carrier: mpls}}
  # A relay, whose reports about its trunks and its onward legs are as old as its own measurements.
  - {at: 52s, for: 14s, action: pause, sites: {name: hub-mountain}}
  - {at: 54s, action: degrade, trunk: {region: mountain, carrier: mpls}, loss: 10%}
