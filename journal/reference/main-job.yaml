# The scenario of journal/where-the-time-goes.md: a trunk fails, a data center loses power, and the busiest trunk fails, under edits.
name: main-job
extends: veltora.yaml
duration: 50s
events:
  - {at: 3s, for: 8s, action: fail, trunk: {region: southeast, carrier: mpls}}
  - {at: 16s, for: 12s, action: kill, sites: {name: dc-south}, reboot: true}
  - {at: 38s, action: fail, trunk: {region: midwest, carrier: mpls}}
  - {at: 500ms, action: edit, via: northwest-1, policy: {name: backup, priority: 6}, repeat: 45, every: 1s}
