# As herd, but the repaired trunk carries only 2.3 Gbit/s, so a simultaneous return of the flows would overload it.
name: herd-partial-repair
extends: veltora.yaml
duration: 150s
events:
  - {at: 10s, for: 40s, action: degrade, trunk: {region: midwest, carrier: mpls}, delay: 30ms, loss: 5%}
  - {at: 50s, action: degrade, trunk: {region: midwest, carrier: mpls}, capacity: 2300Mbit}
