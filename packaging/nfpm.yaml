# Debian package definition. build.sh sets the variables and runs nfpm from the repository root.
name: pathmesh
arch: ${PACKAGE_ARCH}
platform: linux
version: ${PACKAGE_VERSION}
version_schema: none
section: net
priority: optional
maintainer: Pathmesh maintainers <maintainers@pathmesh.example>
description: |-
  controllerless SD-WAN gateway
  Pathmesh gateways measure the paths between sites and keep each flow on
  a path that meets its policy, with no central or regional controller.
  This package holds the gateway, its CLI and the lab.
depends:
  - init-system-helpers
  - passwd
contents:
  - {src: "${BINARY_DIRECTORY}/pathmesh", dst: /usr/bin/pathmesh, expand: true}
  - {src: "${BINARY_DIRECTORY}/pathmesh-lab", dst: /usr/bin/pathmesh-lab, expand: true}
  - {src: packaging/forwarding, dst: /usr/lib/pathmesh/forwarding, file_info: {mode: 0755}}
  - {src: packaging/restart-gateway, dst: /usr/lib/pathmesh/restart-gateway, file_info: {mode: 0755}}
  - {src: packaging/retained-guard, dst: /usr/lib/pathmesh/retained-guard, file_info: {mode: 0755}}
  - {src: packaging/pathmesh.service, dst: /usr/lib/systemd/system/pathmesh.service}
  - {src: packaging/pathmesh-guard.service, dst: /usr/lib/systemd/system/pathmesh-guard.service}
  - {src: ../pathmesh-guard.service, dst: /usr/lib/systemd/system/multi-user.target.wants/pathmesh-guard.service, type: symlink}
  - {src: ../pathmesh-guard.service, dst: /usr/lib/systemd/system/nftables.service.wants/pathmesh-guard.service, type: symlink}
  - {src: packaging/networkd.conf, dst: /usr/lib/systemd/networkd.conf.d/pathmesh.conf}
  - {src: packaging/nftables.conf, dst: /usr/lib/systemd/system/nftables.service.d/pathmesh.conf}
  - {dst: /etc/pathmesh, type: dir}
  - {src: "${STAGING_DIRECTORY}/bash", dst: /usr/share/bash-completion/completions/pathmesh, expand: true}
  - {src: "${STAGING_DIRECTORY}/zsh", dst: /usr/share/zsh/vendor-completions/_pathmesh, expand: true}
  - {src: "${STAGING_DIRECTORY}/fish", dst: /usr/share/fish/vendor_completions.d/pathmesh.fish, expand: true}
  - {src: "${STAGING_DIRECTORY}/doc", dst: /usr/share/doc/pathmesh, type: tree, expand: true}
  - {src: packaging/gateway.yaml, dst: /usr/share/doc/pathmesh/examples/gateway.yaml}
  - {src: packaging/alerts.yaml, dst: /usr/share/doc/pathmesh/examples/alerts.yaml}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
  postremove: packaging/postrm
