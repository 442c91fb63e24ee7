# Edits through a near, a far and an overseas branch on a healthy network, for commit and propagation times.
name: steady-edits
extends: veltora.yaml
duration: 45s
events:
  - {at: 1s, action: edit, via: midwest-1, policy: {name: inventory, priority: 2}, repeat: 40, every: 1s}
  - {at: 1300ms, action: edit, via: northwest-1, policy: {name: backup, priority: 6}, repeat: 40, every: 1s}
  - {at: 1600ms, action: edit, via: britain-1, policy: {name: terminal, sla: {loss: 1%}}, repeat: 40, every: 1s}
