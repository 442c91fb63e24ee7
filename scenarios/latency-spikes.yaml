# Brief 100 ms latency spikes on a trunk and on uplinks. They must cause no failover and hardly any move.
name: latency-spikes
extends: veltora.yaml
duration: 60s
events:
  - {at: 5s, action: degrade, trunk: {region: southeast, carrier: mpls}, delay: 100ms, flap: {down: 100ms, up: 7s}}
  - {at: 8s, action: degrade, uplinks: {region: south, carrier: mpls, fraction: 50%}, delay: 100ms, flap: {down: 100ms, up: 5s}}
