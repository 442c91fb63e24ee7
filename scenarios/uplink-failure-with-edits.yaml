# The faults of uplink-failure, while edits keep changing the regions, uplinks and prefixes of sites, and so redefine paths in use.
name: uplink-failure-with-edits
extends: uplink-failure.yaml
events:
  - {at: 5s, for: 20s, action: fail, uplinks: {profile: warehouse, carrier: mpls, fraction: 10%}}
  - {at: 30s, for: 15s, action: fail, uplinks: {profile: large-warehouse, carrier: mpls, fraction: 20%}, direction: out}
  - {at: 50s, for: 15s, action: fail, uplinks: {profile: office, carrier: mpls, fraction: 20%}, direction: in}
  - {at: 1s, action: edit, via: south-1, inventory: {sites: {profile: warehouse, fraction: 20%}, set: [region=plains]}, repeat: 16, every: 4s}
  - at: 3s
    action: edit
    via: south-1
    inventory: {sites: {profile: office, fraction: 20%}, set: [uplinks.mpls.metered=true, uplinks.mpls.capacity=10Mbit]}
    repeat: 12
    every: 5s
  - at: 2s
    action: edit
    via: midwest-1
    inventory: {sites: {name: dc-midwest}, set: [region=mountain, prefixes=192.0.2.0/24]}
    repeat: 22
    every: 3s
