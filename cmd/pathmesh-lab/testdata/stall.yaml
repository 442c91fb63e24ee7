# The test stops the host after the first event, with edits in flight and a trunk about to fail.
name: stall
extends: upgrade.yaml
duration: 12s
events:
  - {at: 0s, action: rebind, uplinks: {name: west-1}}
  - {at: 0s, action: edit, via: east-1, policy: {name: payment, sla: {latency: 140ms}}, repeat: 200, every: 10ms}
  - {at: 2s, action: fail, trunk: {region: east, carrier: mpls}}
