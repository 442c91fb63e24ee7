# The audit's clients open all flows. The trunks are too large to overflow, so the injected faults alone decide what a link delivers.
name: audit
extends: veltora.yaml
warmup: 0s
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1.0, trunk_capacity: 300Gbit}
  - {name: isp-a, network: internet, transport: broadband, stretch: 1.1, trunk_capacity: 300Gbit}
  - {name: isp-b, network: internet, transport: broadband, stretch: 1.4, trunk_capacity: 300Gbit}
  - {name: lte, network: internet, transport: cellular, stretch: 1.3, trunk_capacity: 300Gbit}
trunks: []
peers: {count: 0}
traffic: []
