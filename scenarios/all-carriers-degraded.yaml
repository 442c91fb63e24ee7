# Every carrier of one region breaks the SLAs, each by a different amount, so flows must find the least bad path.
name: all-carriers-degraded
extends: veltora.yaml
duration: 70s
events:
  - {at: 5s, action: degrade, trunk: {region: southeast, carrier: mpls}, delay: 40ms, loss: 12%}
  - {at: 5s, action: degrade, trunk: {region: southeast, carrier: isp-a}, delay: 10ms, loss: 6%}
  - {at: 5s, action: degrade, trunk: {region: southeast, carrier: isp-b}, delay: 60ms, loss: 9%}
  - {at: 5s, action: degrade, trunk: {region: southeast, carrier: lte}, delay: 30ms, loss: 15%}
