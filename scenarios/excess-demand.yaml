# The busiest trunk fails and the two alternatives together carry only 80% of the demand.
name: excess-demand
extends: veltora.yaml
duration: 100s
events:
  - {at: 5s, action: degrade, trunk: {region: midwest, carrier: isp-b}, capacity: 2400Mbit}
  - {at: 10s, action: fail, trunk: {region: midwest, carrier: mpls}}
