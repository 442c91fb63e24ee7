# The busiest trunk loses most of its capacity, so it looks healthy whenever flows have left it.
name: trunk-capacity-loss
extends: veltora.yaml
duration: 100s
events:
  - {at: 10s, action: degrade, trunk: {region: midwest, carrier: mpls}, capacity: 1Gbit}
