# Two regions lose every direct path to each other. Only relays in other regions connect them.
name: region-cut
extends: veltora.yaml
duration: 60s
events:
  - {at: 5s, for: 30s, action: fail, core: {between: [southeast, midwest], network: private}}
  - {at: 5s, for: 30s, action: fail, core: {between: [southeast, midwest], network: internet}}
