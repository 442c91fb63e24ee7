# All five replicas lose power under a stream of edits. Later three do, while a region's branches return with empty disks.
name: replica-power-loss
extends: veltora.yaml
duration: 50s
events:
  - {at: 1s, action: edit, via: plains-1, policy: {name: inventory, priority: 2}, repeat: 88, every: 500ms}
  - {at: 5s, for: 5s, action: kill, sites: {role: replica}, reboot: true}
  - {at: 25s, for: 5s, action: kill, sites: {role: replica, count: 3}, reboot: true}
  - {at: 24s, for: 2s, action: kill, sites: {region: southeast, profile: warehouse}, disk: empty}
