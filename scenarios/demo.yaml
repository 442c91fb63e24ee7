# What "pathmesh-lab demo" plays: a region's private trunk fails silently while an operator edits a policy.
name: demo
extends: veltora.yaml
warmup: 12s
duration: 18s
events:
  - {at: 2s, for: 12s, action: fail, trunk: {region: southeast, carrier: mpls}}
  - {at: 6s, action: edit, via: southeast-1, policy: {name: payment, sla: {latency: 90ms}}}
