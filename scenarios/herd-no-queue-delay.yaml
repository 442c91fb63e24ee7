# As herd, but no link's delay rises before the link is full.
name: herd-no-queue-delay
extends: veltora.yaml
duration: 100s
queue_delay: 0ms
events:
  - {at: 10s, action: degrade, trunk: {region: midwest, carrier: mpls}, delay: 30ms, loss: 5%}
