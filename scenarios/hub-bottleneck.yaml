# The busiest site's own private uplink loses capacity, and its gateway is not told.
name: hub-bottleneck
extends: veltora.yaml
duration: 80s
events:
  - {at: 10s, action: degrade, uplinks: {name: dc-midwest, carrier: mpls}, capacity: 2500Mbit}
