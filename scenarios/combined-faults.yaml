# A trunk fault, a dark data center and a split in 50 s, under edits from both sides: one short run for many machines.
# Each fault lasts longer than the 3 s that a failover may take, and the split longer than a measurement's 10 s.
name: combined-faults
extends: veltora.yaml
warmup: 15s
duration: 50s
events:
  - {at: 2s, for: 6s, action: fail, trunk: {region: southeast, carrier: mpls}}
  - {at: 12s, for: 7s, action: kill, sites: {name: dc-south}, reboot: true}
  - {at: 27s, for: 12s, action: partition, side: {regions: [northeast, southeast, midwest, britain, europe]}}
  - {at: 500ms, action: edit, via: northeast-1, policy: {name: payment, sla: {latency: 75ms}}, repeat: 23, every: 2s}
  - {at: 1500ms, action: edit, via: southwest-1, policy: {name: payment, sla: {loss: 0.4%}}, repeat: 23, every: 2s}
