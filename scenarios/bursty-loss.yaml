# Loss comes in outages: on a trunk, then on single uplinks.
name: bursty-loss
extends: veltora.yaml
duration: 70s
events:
  - {at: 5s, for: 30s, action: degrade, trunk: {region: southeast, carrier: mpls}, loss: 5%, loss_burst: 100ms}
  - {at: 35s, for: 30s, action: degrade, uplinks: {region: south, carrier: mpls, fraction: 30%}, loss: 8%, loss_burst: 200ms}
