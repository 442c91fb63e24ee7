# The busiest trunk fails outright, so its flows cannot leave it slowly.
name: busy-trunk-failure
extends: veltora.yaml
duration: 70s
events:
  - {at: 10s, action: fail, trunk: {region: midwest, carrier: mpls}}
