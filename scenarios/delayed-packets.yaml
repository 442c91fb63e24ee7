# Links hold packets back for over 10 s. Probes and replies keep arriving, but none is a fresh measurement.
name: delayed-packets
extends: veltora.yaml
duration: 90s
events:
  - {at: 5s, for: 30s, action: degrade, trunk: {region: southeast, carrier: mpls}, delay: 12s, direction: in}
  - {at: 5s, for: 30s, action: degrade, uplinks: {region: northwest, profile: warehouse, carrier: mpls, fraction: 50%}, delay: 12s, direction: out}
  # Every uplink of these sites is affected, so they have no fresh measurement at all.
  - {at: 40s, for: 30s, action: degrade, uplinks: {region: plains, profile: office}, delay: 11s, direction: in}
  # Old packets and duplicates arrive between fresh ones.
  - {at: 40s, for: 30s, action: degrade, trunk: {region: mountain, carrier: mpls}, reorder: 20%, reorder_delay: 15s, duplicate: 10%}
