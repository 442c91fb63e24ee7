# Example of /etc/pathmesh/gateway.yaml. docs/guide/settings.md describes every field.
# The site's key is site.key and the genesis file is genesis.bin, both beside this file.
lan: [{interface: eth0}]
uplinks:
  - {name: mpls, interface: eth1}
  - {name: isp, interface: eth2}
forwarder: {enabled: true}
