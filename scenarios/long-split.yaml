# A ten-minute split with no traffic. The cut-off regions have no replica, so only the mesh's own messages can rejoin them.
name: long-split
extends: veltora.yaml
duration: 620s
peers: {count: 0}
traffic: []
events:
  - {at: 5s, for: 600s, action: partition, side: {regions: [southeast, plains, mountain, northwest, britain]}}
  - {at: 10s, action: edit, via: northeast-1, policy: {name: payment, sla: {latency: 75ms}}, repeat: 58, every: 10s}
