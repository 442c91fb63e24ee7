# The replicas' leader is killed or frozen again and again, under five edits a second.
name: leader-failover
extends: veltora.yaml
duration: 70s
events:
  - {at: 1s, action: edit, via: plains-1, policy: {name: inventory, priority: 2}, repeat: 320, every: 200ms}
  - {at: 4s, for: 3s, action: kill, sites: {role: leader}}
  - {at: 14s, for: 4s, action: pause, sites: {role: leader}}
  - {at: 24s, for: 3s, action: kill, sites: {role: leader}, disk: empty}
  - {at: 34s, for: 4s, action: pause, sites: {role: leader}}
  - {at: 44s, for: 3s, action: kill, sites: {role: leader}, disk: old}
  - {at: 54s, for: 4s, action: pause, sites: {role: leader}}
