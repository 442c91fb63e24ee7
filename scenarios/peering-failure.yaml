# Peerings between carriers fail or lose packets while every uplink works, so thousands of sites need a relay at once.
name: peering-failure
extends: veltora.yaml
duration: 30s
carriers:
  - {name: isp-a, network: internet, transport: broadband, stretch: 1.1, trunk_capacity: 10Gbit}
  - {name: isp-b, network: internet, transport: broadband, stretch: 1.3, trunk_capacity: 10Gbit}
  - {name: isp-c, network: internet, transport: broadband, stretch: 1.2, trunk_capacity: 10Gbit}
  - {name: lte, network: internet, transport: cellular, stretch: 1.3, trunk_capacity: 2Gbit}
trunks: []
peerings:
  - {between: [isp-a, isp-b], capacity: 100Gbit}
  - {between: [isp-a, isp-c], capacity: 100Gbit}
  - {between: [isp-b, isp-c], capacity: 100Gbit}
  - {between: [isp-a, lte], capacity: 100Gbit}
  - {between: [isp-b, lte], capacity: 100Gbit}
profiles:
  - name: office-a
    weight: 35
    uplinks:
      - {carrier: isp-a, capacity: 200Mbit, delay: 4ms, jitter: 1.5ms, loss: 0.05%}
      - {carrier: lte, capacity: 30Mbit, delay: 20ms, jitter: 8ms, loss: 0.2%, metered: true, nat: true}
  - name: office-b
    weight: 30
    uplinks:
      - {carrier: isp-b, capacity: 100Mbit, delay: 5ms, jitter: 2ms, loss: 0.05%, nat: true}
      - {carrier: lte, capacity: 30Mbit, delay: 20ms, jitter: 8ms, loss: 0.2%, metered: true, nat: true}
  - name: warehouse
    weight: 35
    uplinks:
      - {carrier: isp-b, capacity: 200Mbit, delay: 4ms, jitter: 1.5ms, loss: 0.05%}
      - {carrier: isp-c, capacity: 200Mbit, delay: 4ms, jitter: 1.5ms, loss: 0.05%}
  - name: datacenter
    weight: 0
    uplinks:
      - {carrier: isp-a, capacity: 10Gbit, delay: 0.5ms, jitter: 0.1ms}
      - {carrier: isp-b, capacity: 10Gbit, delay: 0.5ms, jitter: 0.1ms}
      - {carrier: isp-c, capacity: 10Gbit, delay: 0.5ms, jitter: 0.1ms}
events:
  - {at: 2s, for: 14s, action: fail, peering: {between: [isp-a, isp-b]}}
  - {at: 2s, for: 22s, action: degrade, peering: {between: [isp-a, isp-c]}, loss: 10%}
  - {at: 6s, for: 18s, action: degrade, peering: {between: [isp-b, lte]}, loss: 6%}
  - {at: 12s, for: 12s, action: fail, peering: {between: [isp-b, isp-c]}, flap: {down: 2s, up: 3s}}
