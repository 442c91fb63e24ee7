# As excess-demand, but the backup policy permits shedding.
name: excess-demand-shedding
extends: veltora.yaml
duration: 100s
events:
  - {at: 1s, action: edit, via: dc-midwest, policy: {name: backup, allow_shed: true}}
  - {at: 5s, action: degrade, trunk: {region: midwest, carrier: isp-b}, capacity: 2400Mbit}
  - {at: 10s, action: fail, trunk: {region: midwest, carrier: mpls}}
