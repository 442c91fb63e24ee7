# As herd, but the next best trunk is the large one and the slowest is the small one.
name: herd-reversed
extends: veltora.yaml
duration: 70s
trunks:
  - {region: midwest, carrier: mpls, capacity: 8Gbit}
  - {region: midwest, carrier: isp-a, capacity: 5Gbit}
  - {region: midwest, carrier: isp-b, capacity: 900Mbit}
events:
  - {at: 10s, action: degrade, trunk: {region: midwest, carrier: mpls}, delay: 30ms, loss: 5%}
