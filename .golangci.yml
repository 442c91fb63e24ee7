version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - lll
    - misspell
    - nilerr
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    misspell:
      ignore-rules: [ect] # ECN-capable transport
    lll:
      line-length: 150
    depguard:
      rules:
        product:
          files:
            - "$all"
            - "!**/internal/lab/**"
            - "!**/cmd/pathmesh-lab/**"
            - "!$test"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal/lab, desc: a gateway never sees the lab}
        audit:
          files:
            - "**/audit/**"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: the audit uses only public interfaces}
        base:
          list-mode: lax
          files:
            - "**/internal/mesh/**"
            - "**/internal/units/**"
            - "**/internal/wire/**"
            - "**/internal/encoding/**"
            - "**/internal/sys/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/encoding
        config:
          list-mode: lax
          files:
            - "**/internal/config/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/sys/durable
        transport:
          list-mode: lax
          files:
            - "**/internal/transport/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
        routing:
          list-mode: lax
          files:
            - "**/internal/routing/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/routing
        replication:
          list-mode: lax
          files:
            - "**/internal/replication/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/replication
            - pathmesh.example/pathmesh/internal/sys/durable
        query:
          list-mode: lax
          files:
            - "**/internal/query/**"
            - "!$test"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/query
        gateway:
          list-mode: lax
          files:
            - "**/internal/gateway/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/enrollment$
            - pathmesh.example/pathmesh/internal/gateway
            - pathmesh.example/pathmesh/internal/legacy
            - pathmesh.example/pathmesh/internal/query
            - pathmesh.example/pathmesh/internal/replication
            - pathmesh.example/pathmesh/internal/routing
            - pathmesh.example/pathmesh/internal/transport
        dataplane:
          list-mode: lax
          files:
            - "**/internal/dataplane/**"
            - "!$test"
            - "!**/*test/*.go"
          deny:
            - {pkg: pathmesh.example/pathmesh/internal, desc: see the layers in CONTRIBUTING.md}
          allow:
            - pathmesh.example/pathmesh/internal/mesh
            - pathmesh.example/pathmesh/internal/units
            - pathmesh.example/pathmesh/internal/wire
            - pathmesh.example/pathmesh/internal/encoding
            - pathmesh.example/pathmesh/internal/config
            - pathmesh.example/pathmesh/internal/dataplane
            - pathmesh.example/pathmesh/internal/routing/flow
            - pathmesh.example/pathmesh/internal/routing/rib
            - pathmesh.example/pathmesh/internal/routing/pathgroup
            - pathmesh.example/pathmesh/internal/sys
            - pathmesh.example/pathmesh/internal/transport
  exclusions:
    rules:
      - {path: audit/mutant_test.go, linters: [lll]} # It quotes whole lines of source.
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
