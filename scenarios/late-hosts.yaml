# Hosts that are short of CPU time: they stall, and pass packets late. No link fails, so the control traffic must not rise.
name: late-hosts
extends: veltora.yaml
duration: 30s
events:
  - {at: 1s, action: degrade, uplinks: {role: relay}, reorder: 5%, reorder_delay: 80ms}
  - {at: 1s, action: degrade, uplinks: {name: dc-midwest}, delay: 200ms, flap: {down: 400ms, up: 1300ms}}
  - {at: 2s, action: degrade, uplinks: {name: dc-northeast}, delay: 120ms, flap: {down: 300ms, up: 2s}}
  - {at: 2s, action: degrade, uplinks: {regions: [south, plains]}, delay: 150ms, flap: {down: 300ms, up: 2600ms}}
  - {at: 3s, for: 300ms, action: pause, sites: {name: dc-midwest}}
  - {at: 5s, for: 200ms, action: pause, sites: {fraction: 20%}}
  - {at: 7s, for: 450ms, action: pause, sites: {name: dc-south}}
  - {at: 10s, for: 600ms, action: pause, sites: {name: dc-midwest}}
  - {at: 12s, for: 400ms, action: pause, sites: {fraction: 20%}}
  - {at: 15s, for: 450ms, action: pause, sites: {name: dc-south}}
  - {at: 18s, for: 300ms, action: pause, sites: {name: dc-midwest}}
  - {at: 20s, for: 200ms, action: pause, sites: {fraction: 20%}}
  - {at: 23s, for: 450ms, action: pause, sites: {name: dc-south}}
  - {at: 26s, for: 600ms, action: pause, sites: {name: dc-midwest}}
